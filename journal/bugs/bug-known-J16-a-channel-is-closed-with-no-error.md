# known-J16: etcd's Go client closes a watch's channel with no error (open)

**Found by** reading, and reproduced with that client. [Its first page](bug-J16-a-channel-that-is-only-closed.md) has the earlier attempts.

**Cause.** The client drops the reason of every cancellation but a compaction. A watch is canceled if it loses its right, or needs a damaged object.

**An attempt that failed.** That client shows why a watch was refused, and resumes a stream that ends as `Unavailable`. So where one watch would be canceled, its stream was ended, and the watch was refused as it resumed.
For damage, each node remembered the watch for a minute. That told the reason, but [ended or hung other watches in five ways](bug-streams-1-one-watch-ends-the-others.md), and is undone for both causes.

**Still open.** A server can give that client's running watch an error only by a compaction, which is false, or by the end of its stream, which all its watches share. The fix belongs in the client.
No event is skipped, the channel is closed, and the next attempt has the reason.

**Tests.** `TestAStockClientWithOtherWatchesIsToldWhyDamageHasEndedOne` in internal/server/etcdapi and `TestAStockClientWithOtherWatchesIsToldThatOneHasLostItsRight` in internal/server/proxy are marked.

## It is the client's own bug

`TestTheGoClientDropsTheReasonForWhichAWatchIsCanceled` in test/compat/clients gives that client a cancellation with a reason, on a stream from etcd 3.7.4. The channel is closed with no error.
etcd itself never sends one, since it lets a watch outlive its permission, so the test has to alter a response.

The client's code (v3.7.4, `watch.go`) leaves a server no way round. A response reaches a running watch with an error only if it has `canceled` or a compact revision. One that has `canceled` alone closes the channel, and is not passed on.
One with a compact revision is reported as a compaction, whatever its reason says. One with `created` goes to the watch that is next to be created. Fragments merge only their events, so they cannot mix these cases.

## Second reading

**It is the client's bug, but it does not happen with etcd.** The test alters etcd's response, and so shows only what the client does with a reason. etcd never cancels a running watch for these causes, so a user meets this with Cairn alone.
It must not be listed as happening with etcd too.

The argument from the client's code stands, with one case that it misses. A response with both `created` and `canceled` is passed to the running watch whose id it has, with its reason. But that happens only while another watch is waiting to be created,
and it ends that one, so it is no way round.
