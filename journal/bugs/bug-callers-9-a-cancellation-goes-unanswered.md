# callers-9: through a proxy, the cancellation of a watch that had lost its right went unanswered

**Found by** the promise checker, twice, under its rule `one-created`.

**Cause.** A watch that a node has canceled keeps its id until its caller cancels it too. When the stream moved, the proxy asked the next node for that watch like any other, and was refused.
That node then knew no such id, and a cancellation of an unknown id gets no answer.

**Fix.** The request says that the watch has ended. The node takes its id, asks for no right to its keys, and sends it nothing. An older node treats it as before.

**Cost.** None is known.

**Tests.** In internal/server/proxy, the last step of `TestAStreamMovesToAnotherNodeThoughOneOfItsWatchesHasLostItsRight` failed before. `TestAWatchThatIsSaidToHaveEndedGetsNoEvents` shows that the mark is no way round a permission.

**Another lead, which was no bug.** Once, python3-etcd3 saw a denied write as `ConnectionFailedError`. All of 12,000 such writes got `permission denied`, at three nodes and a proxy.
With the other two nodes paused they got `request timed out`, which that client shows as this error. A node asks the leader before it denies, since it may not have heard of a right.
