# tally-4, tally-5: A follower that stood still kept its watchers in silence

**Found by** an independent check of the core. In an outage, a follower with a nearly full disk stopped at revision 140 while the others confirmed 252. Its watcher had no event and no error, `/serving` passed, and nothing named the cause. A follower that needed a restore and could not reach the bucket kept its watchers too.

**Cause.** A node counted as left behind only if it had no leader, and the head had passed its log. These nodes heard their leader.

**Fix.** A follower also counts as left behind once it has shown nothing new for 5 s while its leader has committed more. That is the effect of every such cause. It then sends its watchers away, fails `/serving`, and says what it waits for. A pause of its own process, its start and a takeover do not count.

**What failed.** At first it also said that it had no leader. An independent test (wears-3) showed that it then refused the renewals of etcd's Go client, which require one, and a held lease ended.

**Cost.** A running node whose restore takes over 5 s sends its watchers away, though it would have served them later.

**Left.** A follower that moves, but more slowly than the cluster, is not caught by this.

**Tests.** `TestAFollowerThatCannotStoreTheBacklogSendsItsWatchersAway` in test/recovery, and `TestOnlyAFollowerThatStandsStillBehindItsLeaderHasStalled` in internal/node.
