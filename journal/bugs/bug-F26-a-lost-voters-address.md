# F26. A stock client that synced moved to another cluster, which had a lost voter's address

**Found** by a tester of [F14](bug-F14-stranded-by-a-sync.md)'s first fix, which caused it. A follower was stopped for good, and 20 s later a node of another cluster had its address.
etcd's own client, with `AutoSyncInterval`, took all its endpoints from that node, and the other cluster confirmed its writes.

**The cause.** `MemberList` kept a former voter for as long as its seat was empty. etcd does too, but has `member remove`.

**The fix.** That part of F14's fix is undone. `TestAVoterThatWasStoppedLeavesTheMemberList` in test/e2e failed before.

**Its cost.** F14 is open again for etcd's own client. That is a stall, where this lost writes.

**Turned down:** keeping a seat for some minutes, or only while one voter is left. Either makes the case rarer, and neither ends it.

**Run again** by a tester: neither etcd's client nor ours strayed. A second reader found that the one test which was deleted covered only the code that went, and that F14's is unchanged but for its mark.
