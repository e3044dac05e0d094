# known-N52: a deleted user's certificate can still use leases

**Open.** **Found by** a review of the journal's leftovers. The certificate of a user who has been deleted can renew and revoke a lease that holds no keys, if it knows the id.

**Cause.** Rights to a lease are those to its keys, and a certificate is not checked against the list of users. No fix was tried.

The same entry said that a proxy without TLS sends tokens to any discovered address that gives the right ids. Without TLS the network is trusted, and a token can be read on its way. That case was not run, and has no test.

**Test.** `TestADeletedUsersCertificateCannotUseALease` is expected to fail.
