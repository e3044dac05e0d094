# shelves-4: the following run left with 0 while etcd still ran

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A run of `cairn import --follow` first reached a node after another run had switched. It checked etcd once and exited with 0. A user whom etcd then deleted stayed in the cluster, and nothing said so.

**Cause.** Only a run that had seen the cluster importing stayed until etcd had stopped (K20).

**Fix.** Every run without `--switch` stays. One that comes late still makes its single check first, so it fails as before if etcd takes writes or does not answer.

**Test.** `TestARunThatReachesTheNodesOnlyAfterTheSwitchStillWatchesEtcd` in test/compat/migration. Before, the late run exited at once.

**Cost.** To check a finished switch and exit, give `--switch`.
