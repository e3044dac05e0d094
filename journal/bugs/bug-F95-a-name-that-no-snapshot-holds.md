# F95: A role with a very long name made `etcdctl snapshot save` fail

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** Root added a role whose name had 40,000 bytes. No snapshot could be saved until it was deleted.

**Cause.** etcd's file keeps users and roles by name, and its keys end at 32 KiB.

**Fix.** A longer name is refused as too large.

**Test.** `TestNoUserOrRoleGetsANameThatASnapshotCannotHold` in internal/server/etcdapi failed before.

**Cost.** None.

**Attacked** at a real node and through a proxy. Names of 32,769 bytes were refused. With a user and a role of 32,768, and a key of 100,000, `etcdctl` saved and restored a snapshot.
