# moving-H7: the import exited when a member of etcd failed during the copy

**Found by** an independent test of imports and encryption, which killed etcd's leader while the snapshot was saved.

**Cause.** Signing in, checking etcd and copying came before the loop that tries again.

**Fix.** One loop serves every stage. etcd's failures are tried again. A wrong address, missing rights, a bad snapshot and the bucket's errors still end the command.

**Cost.** None.

**Test.** `TestTheCopyGoesOnWhenEtcdFailsInTheMiddleOfItsSnapshot`.
