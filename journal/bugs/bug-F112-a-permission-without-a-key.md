# F112: An imported permission that granted nothing in etcd granted every key

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** etcd 3.4 takes a permission with an empty key, which grants nothing there, nor in 3.7. After `cairn import` its user read and wrote every key below the range's end. That breaks promises 51 and 63.

**Cause.** To etcd an empty key lies past all others, and we took it for the lowest. Our own API refuses such a permission, so only an import brought one.

**Fix.** It is kept, so that it can be listed, and it grants nothing.

**Test.** `TestAnImportedPermissionWithoutAKeyGrantsNothing` in internal/kv/auth failed before. The tester's case passes.

**Cost.** None.

**Attacked** at b89f418 with the finder's import from etcd 3.4, beside etcd 3.7. A get, a put and a get of all keys are refused by both. A sound permission that is added to the role works, and the empty one can be revoked.
It also grants nothing after a start from the bucket alone. Nothing was found. The test failed 5 of 5 runs without the fix, and passed 10 of 10 with it.
