# known-N41: checks of health misled

**Found by** earlier tests of what an operator meets.

| case | cause | fix | test, in test/e2e |
|---|---|---|---|
| Only the followers lost the bucket. The leader stayed ready, though nobody could take over. | Trouble was told only by the leader to the others. | They tell it theirs, by the same message. It is not ready while every live one is in trouble. | `TestALeaderIsNotReadyWhileNoOtherNodeReachesTheBucket` |
| A proxy stayed ready with a damaged certificate file. | Its `/readyz` looked only at the nodes. | It checks its files as a node does. `/health` does not, since the proxy still works. | `TestAProxyIsNotReadyWhileItCouldNotStartWithItsCertificates` |
| `etcdctl endpoint health` passed while writes had stopped. | It makes a read, and lists the alarms. And a leader without voters said that writes would stop only with its lease. | The list fails with the cause where it would be empty. Such a leader says that writes have stopped once its puts fail. | `TestEtcdctlsCheckOfHealthFailsWhileWritesHaveStopped` |

**Turned down.** To list `NOSPACE` or `CORRUPT`. Operators and their tools act on those.

**Cost.** A balancer that goes by proxies' `/readyz` takes them all out if they share a damaged file. A liveness probe that runs `etcdctl endpoint health` restarts nodes while writes have stopped. The manual advised against both.

The advice to a single node whose bucket was put back is mended too: the refusal says to keep the directory.
