# fringe-8: an idle `Observe`, or a waiting `Lock`, outlived its user's access

**Found by** an independent test of the clients, with real processes. 13136ef0 does the same.

**How it showed.** Six seconds after a user's deletion, new password or loss of a role, all 12 such calls were open. No data got out, but a standby learnt that it was shut out only when it should have taken over.

**Cause.** These calls checked their caller only at an event.

**Fix.** They also do so every 2 s.

**Cost.** A waiter whose right is taken away for a moment can lose its place, as a watch can end.

**Test.** `TestAQuietElectionKeepsNoCallerWhoseAccessHasEnded` in internal/server/etcdapi failed before.
