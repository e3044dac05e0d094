# Q1: A halted node saved a snapshot for a caller who had lost the right to one

**Found by** a review of the changes to the API and the proxy.

**How it showed.** By reading the fix of [O6](bug-O6-the-last-copy.md), and then in a test. If the change that turned authentication on, changed root's password, or took the root role from a user was
in the part of a halted node's log that it had not shown, a stranger, the old password or the former root got the whole store. Root's new password was refused.

**Cause.** The file is made from the state at the end of the log, but its caller was judged by the state that the node had shown. That can lack confirmed writes: after a restart, all that the bucket lacked.

**Fix.** A halted node judges a sign-in and a snapshot by the state that it would save.

**Test.** `TestAHaltedNodeGoesByTheUsersThatItHasNotShown` in internal/server/etcdapi, whose three cases failed before.

**Cost.** A change of users whose outcome was unknown counts there, if it is in the log. Root may then have to try both passwords.

**Attacked** with real processes at 710dbe3. Nodes halted after a crash, with all their users and a change of root's password unflushed. They refused a stranger, the old password, an old token and another user, and saved 64 MiB for root.
But a stranger's call took the lock on snapshots before it was judged. While strangers kept asking, 11 of root's 200 calls got `already saving a snapshot`. None did before this fix.
