# known-N23: one user can fill the quota for everyone

**Open.** **Found by** a review of what earlier pages had left, here [S8](bug-S8-leases-for-those-who-are-shut-out.md).

**How it shows.** One user writes under its own prefix until it is refused. Another's put of 2 KiB then gets `database space exceeded`, as with etcd.

**Cause.** There is one quota, and a key does not record who wrote it. The same goes for the backlog, and nothing limits the rate of small calls. Those two were not run.

**Left to try.** A quota for each role's ranges. That is a new feature with a stored setting, and was not tried.

**Test.** `TestOneUserCannotFillTheQuotaForAnother` in `test/e2e`.
