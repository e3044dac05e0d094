# guards-S4: a token that had ended worked again

**Found by** an independent test of the guards, with real processes.

**How it showed.** An administrator changed a password, or deleted its user, and then set the first `hashedPassword` again. The old tokens worked.

**Cause.** A token is tied to the stored hash. bcrypt's own salt makes that new each time, but not when the hash is given.

**Fix.** A hash that is given is stored with a random stamp behind it. Signing in and a snapshot for etcd leave the stamp out.

**Turned down.** A count of each user's changes would need a new format, and would have to outlive the user's deletion. With the stamp no format changes: bcrypt reads 60 bytes, so an older node accepts the same password.

**Cost.** To set the same hash again ends that user's tokens, as to set the same password does. A tool that does so at every run makes its users sign in again.

**Test.** `TestATokenStaysEndedThoughItsUserGetsTheSameHashAgain` in internal/server/etcdapi failed before, in each round.
