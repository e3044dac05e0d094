# L0: what the later work had found

Commit 58e2cc4 holds later work that CI refused. We read its journal, its changelog and the names of its tests for bugs that this tree has too. Its features, speed work and layout were left.

| candidate | verdict |
|---|---|
| A renewal's header has too late a revision | Fixed: [L1](bug-L1-a-renewals-revision.md). |
| A refused watch uses up an id after a move | Fixed, unless more requests are already on their way: [L2](bug-L2-a-refused-watchs-id.md). |
| A `RangeStream` or snapshot of the present ends as compacted | Fixed: [L3](bug-L3-an-overtaken-stream.md). |
| A leader that is cut off with a learner keeps the majority out | Fixed: [L4](bug-L4-cut-off-with-a-learner.md). |
| An old request for a seal closes an epoch in an outage | Fixed, if anything was flushed since: [L5](bug-L5-an-old-request-for-a-seal.md). |
| Old news of a trial of the bucket does the same | Does not apply. Here no node goes by another's trial. |
| A petition outlives its process | Was fixed with K1. It now has a story and a planted mistake. |
| A new leader's record waits behind a put that hangs | Was fixed. It now has a story and a planted mistake. |
| `LeaseTimeToLive` hangs in an outage | Fixed: [L6](bug-L6-time-to-live-in-an-outage.md). |
| A leader that is cut off from everything, and its follower, hold their watches | Fixed: [L7](bug-L7-a-leader-adrift.md). |
| The status page says "healthy" in an outage | Fixed: [L8](bug-L8-healthy-in-an-outage.md). |
| A healthy voter ends its watch streams | One cause is fixed: [L9](bug-L9-a-winner-that-has-yet-to-speak.md). The run that showed it was not repeated. |
| A wrong `--peer-advertise` or a duplicate `--name` gets misleading advice | Fixed: [L10](bug-L10-a-wrong-address-or-name.md). |
| A watch stream starves behind thousands of calls | Fixed: [L11](bug-L11-a-stream-behind-thousands-of-calls.md). |
| Damage to a log's last batch loses a write unnoticed | Fixed: [L12](bug-L12-the-last-batch.md). |
| A watch that arrives without a leader is refused | Does not apply. Its test is our `TestAWatchThatNoLeaderVouchesForIsAskedForAgain`, renamed. |
| Without TLS, a token goes to an address that the proxy discovered | True, and left. By the code, calls go there only once it has given the ids of the cluster and the member, which stops a mistake. Only TLS stops an impostor, at a configured address too. |
| The certificate of a deleted user can use leases | Grants and `Resolve` were closed by [S8](bug-S8-leases-for-those-who-are-shut-out.md). The rest is as in etcd, and was left. |
| A leader that stays cut off goes on from a head that is put back | Covered by [R1](bug-R1-a-head-that-is-put-back.md) and its stories. |
| One nonce that is used at every revision slows the search for other ids | True by the code, and left as speed work. It costs at most 8,192 probes for each segment searched, and changes no answer. |
| A late put damages a snapshot whose values were packed since | Does not apply. Values are not packed here. |
| Writes that reach a node before its first restore crash it | Does not apply. That was in prefetching, which is not here. |

Tests that it found to fail by chance:

| test | verdict |
|---|---|
| `TestOneClientCannotFillTheLineOfWrites` | It has the race, though it passed three times on one core. Its 26,000 calls now start a thousand at a time. |
| `TestANodeWhoseDataIsStaleIsLeftUntilItCatchesUp` | It has the race. It now also waits for the node to be out of use. |
| `TestGuessesAtAPasswordDoNotHoldUpItsOwner` | Does not apply. Here one connection's guesses are 250 ms apart, so its limit is two minutes away. |
| `TestAMessageMustKeepArrivingButAStreamMayIdle` | Left. It passed 2,500 runs, 500 of them under the race detector. |
| `TestNodesHaltWhileTheHeadIsLostAndGoOnWhenItIsBack` | Does not apply. It is deterministic, and the change was for a sole voter. |
