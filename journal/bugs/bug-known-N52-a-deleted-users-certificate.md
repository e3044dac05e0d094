# known-N52: a deleted user's certificate could use leases

**Found by** a review of the journal's leftovers. The certificate of a user who has been deleted could renew and revoke a lease that holds no keys, if it knows the id.

**Cause.** Rights to a lease are those to its keys, and a certificate was not checked against the list of users.

**Fix.** Every use of a lease takes a user who exists, as a grant did.

**Cost.** etcd lets such a certificate through.

The same entry said that a proxy without TLS sends tokens to any discovered address that gives the right ids. Without TLS the network is trusted, and a token can be read on its way. That case was not run, and has no test.

**Test.** `TestADeletedUsersCertificateCannotUseALease` in test/e2e failed before.
