# known-N29: Under a flood over slow links, a leader drops its voters

**Open.** Found by tests of overloads. No fix has been tried.

**How it shows.** With 2,000 small writes a second over links of 80 kB a second, the voters change within about 15 s. The 17 s without a leader, which were seen once, were not reproduced.

**Cause.** Not traced.

**Test.** `TestALeaderKeepsItsVotersUnderAFloodOverSlowLinks` in test/sim is marked, and runs with `-known`.
