# K8: a bad token in a failover

**How it showed.** Through the proxy, a write with a token that was never good got `request timed out` if its first copy was lost. etcd's
clients sign in again only on `invalid auth token`, so the call failed.

**Cause.** Any caller with a token got an id from the revision that other callers had seen. Once its write was in doubt, it could not resolve that id.

**Fix.** The proxy remembers hashes of the tokens that the cluster has accepted in the last minute or two. A caller with another token gets its id by
asking a node, which refuses a bad one before any write is sent. A token that went bad within that time may still get `request timed out` once, which is true:
its lost copy may have been applied.

**Test.** The original reproduction, `TestAWriteWithATokenThatWasNeverGoodIsToldSoInAFailover`, is now in `internal/server/proxy`. It failed before.

**Cost.** A round trip to a node for a write whose token the proxy has not seen used for a minute or two, and a few megabytes at most.

**Attacked.** The diff was read. The test fails with the check taken out, and the differential test of users passes through the proxy and the package. Nothing broke.
