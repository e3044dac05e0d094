# known-J16: etcd's Go client closed a watch's channel with no error

**Found by** reading, and reproduced with that client. [Its first page](bug-J16-a-channel-that-is-only-closed.md) has the earlier attempts.

**Cause.** The client drops the reason of every cancellation but a compaction. A watch is canceled if it loses its right, or needs a damaged object.

**Fix.** That client shows why a watch was refused, and resumes a stream that ends as `Unavailable`. So where one watch would be canceled, its stream is ended, after the notices that the others need. The watch is refused as it resumes.
The client is known by the version that it sends, which a proxy and package `client` pass on, so they need no code of their own.

A lost right is refused anyway. For damage, the node remembers the watch for a minute, where a stream remembered it for one attempt. The client may resume at another node, which then learns the same, until it comes back to one that knows.

**Cost.** The client's other watches are resumed: once for a lost right, and for damage once a minute for each node, while the program keeps trying. They need a token that is still good, or a password.
A watch that met damage is refused for a minute even if the object is put back. A bare stream on that client's connection ends too.

**Tests.** In internal/server/proxy, `TestTheStockClientIsToldOfDamageAndKeepsItsOtherWatches` and `TestTheStockClientIsToldOfALostRightAndKeepsItsOtherWatches` failed before, at nodes, through a proxy and with package `client`.
They replace the marked test, and two that asked only for an error at the second attempt. One of those also demanded that a mended chunk be read at once.
`TestAWatchThatDamageHasEndedIsRefusedOnAnyStreamForAWhile` in internal/watch has the minute, and the watch from beyond the damage.
