# weakened-37: a watch outlived its user's password

**Found by** a review of the promises that had been weakened. v0.2.0 delivered no event from after a new password. [425](../425-a-watch-goes-by-its-rights.md) gave that up, so a thief's watches went on.

**Fix.** A stream goes by the caller who opened it, password included, as `Observe` and `Lock` do. It ends as `Unavailable`, after the notices that quiet watches need, so a client that signs in again loses no event.
That deletes the stream's own idea of its owner, and the table that told a user from an earlier one of that name: [the fingerprint](bug-guards-S4-a-dead-token-works-again.md) does.

**Cost.** A client that has only the old password loses its watches, where etcd keeps them. python3-etcd3gw then falls silent, as it does whenever its stream ends.

**Tests.** In internal/server/proxy, `TestANewPasswordEndsTheStreamsOfTheOldOne` failed before. It replaces the test that demanded the opposite. The case "a password set again" of `TestAQuietWatchOutlivesAChangeOfRights...` shows the honest client.
`TestAWatchWhoseTokenHasEndedDoesNotMoveToAPreferredNode` ends its token by expiry, since a new password would end the watch.
Two cases of the Python clients' comparison with etcd had a watch outlive its password. They are `TestPythonClientsGetNoEventAfterANewPassword` in test/compat/clients.
