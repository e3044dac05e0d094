# seeds-1: of two voters, one that is cut off could depose a live leader

**Found by** the simulation, in 2 of 50,000 fresh seeds from 640000001. The others passed.

**How it shows.** The link from the leader to its only other voter is cut for good. That voter takes over within about two seconds, and serves. The old leader's clients then get no service. Nothing is lost.

**Cause.** The follower counts on being dropped after a second of silence, whatever the leader's `--leader-timeout` is. But `onlyLinksLag`, which keeps voters behind slow links, took a voter to be answering for the whole of the leader's own timeout.
So it took a leader with a longer timeout than its follower.

**A wrong guess.** [The rehearsal](bug-replication-B4-a-pause-early-in-an-outage.md) was the first suspect. A trace of the leader's requests showed that it made none in the time that it lost.

**Fix.** A voter that has been silent for long enough to lose its vote is not one whose link lags. With that change alone, both seeds (640022795 and 640025302) meet the same cut and pass.

**Cost.** None.

**Test.** `TestTheLeaderOfTwoVotersOutlastsACutFromTheOther` in test/sim, with a planted mistake. It replayed the two seeds, which any change reshuffles. It is now a story with those timeouts, and fails at its first telling without the fix.
