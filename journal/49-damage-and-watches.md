# Which watches a damaged chunk ends

A watch that needs a lost chunk cannot go on, and must not skip it. At first it was told that history was compacted,
which was false. Then its whole stream ended with `DataLoss`, because etcd's Go client drops the reason why a single
watch was canceled: it just closes the channel. But that client puts all of a program's watches on one stream, so one
watcher of old history took down every current one beside it.

Now the watch alone is canceled, with the object's name as the reason. If that leaves the stream with no watch, the stream
ends with `DataLoss` as before, so the commonest case, one watch from `etcdctl`, still says why. The price: a Go program
with other watches sees a closed channel and no error, though [it gets one when it tries again](bugs/bug-J16-a-channel-that-is-only-closed.md). The node logs each attempt, and
[alerts](../docs/operate/alerts.md#cairndamage).

A second fault was beneath that one. A pass ended every member whose cursor was at the damage, though most watch a few
keys that the chunk never touched. A scan now says how far the damage reaches, and the index says whose keys changed
there; the rest go on after it. A node that loaded its index after the chunk was lost may not know, and then ends them all.

`TestALostChunkEndsOnlyTheWatchesThatNeedIt` and `TestDamageEndsOneWatchOrElseTheStreamThatHasNoOther` check both.
