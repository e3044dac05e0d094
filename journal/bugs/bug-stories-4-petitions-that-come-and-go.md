# stories-4: a leader neither changed its voters nor gave way, while petitions came and went

**Found by** fresh seed 2710049967 of `TestSeeds`, which fails on 7e9f140d too. No write was confirmed for 5 s, though the leader lived and every node reached the bucket. Nothing was lost.

**How it shows.** Three of five nodes hear the leader, which does not hear them. The fourth is a voter that has just restarted. For as long as the run lasted, the old voters stood, and every commit waited for the bucket.
The seed's backlog of 4 KiB made a stall of that. With the default one, writes go on at the bucket's pace on the smaller side, and the larger side serves nothing.

**Cause.** The three restore from the bucket after each head that they hear of, and a node that is restoring says in its petition that it could lead nobody. So about twice a second the leader changed its mind.
Without a petitioner it wanted the two nodes that it heard as voters, and began its wait anew. With one it wanted the voters to stand, or none. Each change of mind dropped the rehearsal or the change that was under way.

**Fix.** While most nodes stay silent, a leader goes by a petition for three seconds after it last saw one. It then empties the voters, and gives way when it next sees a petitioner that is ready.
In the seed the larger side serves 5.6 s after the cut. None of this bears on safety.

**Option.** A node could go on petitioning while it restores. But the leader would then give way to nodes that are not ready, which is [seeds-4](bug-seeds-4-two-stalls-in-60000-seeds.md).

**Wrong guess.** That it was [queue-1](bug-queue-1-a-backlog-of-one-write.md) again, which has the same backlog and the same message.

**Test.** `TestALeaderGivesWayThoughThePetitionersKeepRestoring`, and a planted mistake.

**Cost.** If the petitioners die, the leader names new voters up to three seconds later, and writes wait for the bucket until then.
