# seeds-4, seeds-5: two stalls in 60,200 fresh seeds (open)

The seeds ran with the protocol of ad5b8398: 40,000 of `TestSeeds`, and the other ten searches in their usual proportions.

    go test ./test/sim -run '^Test(Alone|Cut|Guest|PutBack|Outage|Succession|TrustedDisk|UnclaimedHeir|Zoned)?Seeds(WithCheckpoints)?$' -first 990000001 -seeds 40000 -failures 20

Two failed. Neither lost a write or gave a wrong answer, and no fix was tried.

**seeds-4, seed 990026337.** Seven nodes are cut into sides of two, one and four. The leader empties the voters, and releases the head for a node of the largest side.
But the nodes of that side must first restore what the leader confirmed through the bucket, which takes them longer than the `BucketTimeout` for which the others hold back.
So the leader's neighbour wins, is petitioned in turn, and gives way again. No write is confirmed for 5 s. The model of petitions assumes that this wait is long enough.
The leader could wait for a petitioner that holds the tip, or the others could hold back for as long as its record says that it restores.

**seeds-5, seed 990000941 of `TestOutageSeeds`.** A node that restarts without a checkpoint draws two reads at a time, for 398 chunks at 150 ms each. It is at 360 when the script's 30 s are over.
Seed 7101205 in [946](../946-giving-way-only-to-a-successor.md) is the same. The restore never stops, so the script's allowance may be what is wrong. It is unchanged.

## Later seeds

The marked tests' seeds had stopped showing these, though nothing was mended, so two have new ones.

**seeds-4, seed 3300002351 of `TestCutSeeds`.** Seven nodes are cut into sides of three, two and two. Two voters of a small side seal and win, empty the voters, and give way. The larger side serves after 4.9 s, and has confirmed no write at 5 s.

**seeds-5, seeds 3100000928 of `TestOutageSeeds` and 3300001083 of `TestGuestSeeds`.** A node draws two reads at a time, and replays over 600 chunks at 13 a second. With eight reads or more, as a diagnosis, the first seed passes.
A real node limits its reads by their bytes, and would read 256 such chunks at once, so the draw stands for chunks that are huge. It is unchanged.
In both seeds a snapshot is taken in the middle of the replay. A restore that went over to it would end sooner, but might also keep beginning again. That was not tried.
