# S8: leases for those who are shut out

**How it showed.** A user without roles, or the certificate of a deleted one, filled the quota with leases of 285 years in 30 s. Everyone's writes then stopped.

**Cause.** As in etcd, a grant and a `Resolve` took only a name, and a certificate may name anyone.

**Fix.** Both are refused to a name that is no user's, and a grant also to a user without roles. Such a user may still resolve ids, within their
share, so that they can learn what became of a write that was in flight as they lost their rights.

**Test.** `TestSomeoneWhoIsShutOutIsGrantedNoLease` in `internal/kv/store` failed before. The original reproductions pass unchanged.
The differential test now requires `permission denied` of Cairn for a grant by someone whom etcd knows to have no roles.

**Cost.** A difference from etcd. Anyone with a role can still fill the quota with leases, as a writer can with keys.

**Attacked.** The diff was read, with the change to the differential test, which requires the exact refusal and passes on all three routes. The test fails with the check taken out. Nothing broke.
