# A fleet that signed in at once was refused

S13

**How it showed.** Of 12,000 sign-ins by 50 users through a proxy, up to 4,847 got `ResourceExhausted`. Large lists were refused too: see [V3](bug-V3-values-in-no-account.md).

**Cause.** A sign-in is an anonymous call, and a node takes all of a proxy's for one stranger's. They piled up behind bcrypt, past that share.

**Fix.** Those that find no room wait at the proxy, within its own limit on streams, for as long as their callers do. Only 64 try again at a time, so the wait is no flood.

**Test.** `TestSignInsThatANodeHasNoRoomForWaitTheirTurn` in internal/server/proxy. The original reproduction passes.

**Cost.** None. Behind another balancer that puts many clients on one connection, such sign-ins are still refused.
