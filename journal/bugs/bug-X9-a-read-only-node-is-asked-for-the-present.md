# X9: a read-only node was asked for the present, and answered with the past

**Found by** the outside checks of de2a8f9.

**How it showed.** A plain etcd client of a `--read-only` node got stale answers to linearizable reads. By the same cause a confirmed revision was called future, a watch from
the present began too early, and a key lease that had been granted was said to have expired.

**Cause.** The node's `Sync`, on which all of those wait, did nothing and reported success.

**Fix.** It fails, so every call that relies on it is refused, with an error that says what to ask instead. A learner of etcd does much the same. Three things go on with the state
that the node has: judging a caller, signing in, and `Snapshot`, which is how data leaves a cluster that is down, and which etcd does not make linearizable either.

**Turned down.** Waiting for the bucket: a head that stands still may belong to a cluster whose voters confirm writes without it. Asking the leader: nodes trust only those
that have put a record in the bucket, and this one may put nothing.

**Tests.** In test/e2e, `TestAReadOnlyNodeGivesNoStaleAnswerToALinearizableRead` and `TestAReadOnlyNodeAnswersOnlyWhatMayBeBehind`. Both fail without the fix.
Three tests and the promise checker read such a node as the guides then said to. They now ask for serializable reads, or name the revision, and demand the same answers.

**Cost.** Reads there need `--consistency=s`, and watches a revision. Key leases, users and roles cannot be listed there, since those calls have no serializable form: start
an ordinary node on a restored prefix for that. `etcdctl endpoint health` and a plain `/health` call the node unhealthy. `/readyz` is as it was.

**Attacked** with real processes: 32 kinds of JSON request, at a node that lacked a confirmed write. Only serializable reads, the plain list of members, `Status`, `HashKV` and the list of alarms were answered.
`Resolve` there gets `request timed out`, which does not say why.
