# known-F94: with npm's etcd3, a new watch with a stale token ends the client's others

**Found by** a test of the clients, with real processes. [Its first page](bug-F94-a-refusal-ends-healthy-watches.md) has the attempts.

**Cause.** After a refusal that client asks for no other watch until its stream breaks, so the stream is ended. It resumes with its old token, and never signs in again. To keep the stream leaves its later watches silent, which is worse.

**Fix.** The token no longer goes stale. That client's open stream counts as a use of it, as a proxy's streams already did. Any caller could ask for that before, and a new password still ends the token.
With the real client and tokens of 3 s, a watch that was asked for after 12 s had been refused, and had ended the first. Both now run.

**Cost.** Such a token lasts for as long as its stream.

**Test.** `TestNpmsStreamTakesANewWatchLongAfterItsTokenWasLastSent` in internal/server/proxy failed before.

**Still open.** A node counts that use every half TTL, so a clock that jumps past the token's end still shows the bug.
`TestNpmsRunningWatchesOutliveARefusalForAnExpiredToken` in internal/server/proxy moves it by ten TTLs in one step, and is marked as expected to fail.
