# J16: A watch's channel is closed with no error (open)

**Found by** reading, and reproduced by a developer with etcd's Go client.

**How it shows.** A program has two watches, and one needs a chunk that is lost. Its channel is closed with no error, and so is that of each attempt to go on. No event is skipped.

**Cause.** The node [cancels that watch](../49-damage-and-watches.md) with a reason, and the client drops the reason of every cancellation but a compaction.

**Narrowed.** The client does pass on why a watch was refused. So a stream remembers for a minute the last 16 watches that damage has ended, and refuses the first attempt to start each again, with the object's name.
`TestAStockClientWithOtherWatchesIsToldOfDamageWhenItTriesAgain` in internal/server/etcdapi failed before. The cost is that this one attempt fails even if the object was put back meanwhile. Watches with over 1 KiB of keys are not remembered.

**Still open.** The first closing is silent: `TestAStockClientWithOtherWatchesIsToldWhyDamageHasEndedOne`. By the client's code (v3.7.4), a server can give a running watch an error in two ways alone, and both were tried before.
A compaction is false. The end of the stream takes all the program's other watches with it. Ending it as `Unavailable`, and refusing the watch as it resumes, would restart them all for as long as the program tries again.
Holding back the answer to every new watch until its history has been read would hold up all those that the client has queued behind it.

**Attacked.** With real processes, directly and through a proxy, the second attempt named the object. Forty damaged watches that were retried at once disturbed none of forty sound ones on their stream, and the race detector found nothing.
One more cost showed. The client keeps a refusal's reason, and gives it to each watch of that stream that the server ends later. So a compacted watch of another key got its own error, and then this one.

**Attacked again** at f85151f, with other clients, directly and through a proxy. python3-etcd3 and `etcdctl` were told the object's name at once. So was npm's if it had another watch, which missed nothing though the first was tried again without end.
But if the damaged watch is its only one, npm's client emits `disconnected` and never `error`, and resumes it over ten times a second for as long as it runs.
