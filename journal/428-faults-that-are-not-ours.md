# 428. Faults of the clients, and a fault of two machines

**The problem.** F91, F92, F100 and J14 were listed as Cairn's wrong answers. Their pages argued that no server could mend them, and six places in the code went by a user agent in trying to.

## The clients

`TestPythonClientsAreToldTheSameByEtcdAndCairn` runs the real libraries against etcd 3.7.4 and Cairn, in eight cases. All eight come out the same on both, so the faults moved to the compatibility page.
A case that expects silence first has a sound watch get the event. It replaces these marked tests:

| deleted | its cases now |
|---|---|
| `TestPythonGatewayClientIsToldThatItsWatchHasEnded` (F91) | `gateway_*` |
| `TestPythonGetsNoEventOfAWatchThatItGaveUpWhileTheAnswerWasOnItsWay` (F92) | `grpc_late_answer` |
| `TestPythonIsToldThatItsTokenIsStaleThoughItHasAnotherWatch` (F100) | `grpc_stale_token`, `grpc_missing_right` |

One part of F91 is not the same. python3-etcd3gw is silent when its watch loses its right, where etcd goes on sending it events. No bytes reach its caller but events, so that is listed as a difference.

J16 and the rest of F94 stay known issues. etcd never cancels a watch for damage, so J16 cannot show there. F94 is the cost of our own workaround, without which npm's later watches are silent.

The workarounds are now in `etcdapi/workarounds.go`, behind `WorkaroundsFor`. Deleting them would save about 270 lines, but would turn errors back into silence, so they stay, and no more are added.

## A machine that is put back with its memory

J14 takes two failed machines of three. To confirm only at every voter, or at the bucket, would close it, but one slow follower would then hold up each write. So it is an assumption in the guarantees.
[Its page](bugs/bug-J14-put-back-with-its-memory.md) has the proof that the survivors cannot tell. The marked `TestAWriteSurvivesItsLeaderThoughTheFollowerThatHadItIsPutBackWithItsMemory` is replaced by three stories:

| story | failures | the write |
|---|---|---|
| `TestAWriteSurvivesThoughTheFollowerThatHadItIsPutBackWithItsMemory` | the follower | is kept |
| `TestAWriteSurvivesItsLeaderThoughOnlyOneFollowerHadIt` | the leader | is kept |
| `TestAWriteIsLostIfItsLeaderDiesAndItsOnlyFollowerIsPutBackWithItsMemory` | both | is lost, and the simulation notices |

The stories undo one acknowledgement of a follower. They do not put back an image that is minutes old, or a leader.
Our first wording of the assumption said that any one machine could be put back. By reading, a leader could then give one index to two entries of its epoch, so the guarantees exclude that.
