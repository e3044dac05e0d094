# known-N41: checks of health mislead

**Open.** **Found by** earlier tests of what an operator meets. Each case was run again, and no fix was tried.

| case | cause | the test that is expected to fail, with `-known` |
|---|---|---|
| Only the followers lose the bucket. The leader stays ready, though nobody could take over. | A node's readiness goes by its own requests to the bucket. | `TestALeaderIsNotReadyWhileNoOtherNodeReachesTheBucket` |
| A proxy stays ready with a damaged certificate file, with which it could not start again. | Its `/readyz` looks only at the nodes. | `TestAProxyIsNotReadyWhileItCouldNotStartWithItsCertificates` |
| `etcdctl endpoint health` passes while writes have stopped. | It makes a read, and lists the alarms. | `TestEtcdctlsCheckOfHealthFailsWhileWritesHaveStopped` |

The advice to a single node whose bucket was put back is mended: the refusal says to keep the directory.
