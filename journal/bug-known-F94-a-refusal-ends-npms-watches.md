# known-F94: with npm's etcd3, a new watch with a stale token ends the client's others (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F94-a-refusal-ends-healthy-watches.md) has the attempts. Nothing more has been tried since.

**Why it is open.** After a refusal that client asks for no other watch until its stream breaks, so the stream is ended. It resumes with its old token, and never signs in again. To keep the stream leaves its later watches silent, which is worse.

**Test.** `TestNpmsRunningWatchesOutliveARefusalForAnExpiredToken` in internal/server/proxy is marked.
