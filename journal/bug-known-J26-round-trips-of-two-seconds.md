# known-J26: Nodes with a round trip of over two seconds never connect

**Open.** Found by reading. No fix has been tried.

**How it shows.** A peer whose first answer takes 2.5 s is never reached.

**Cause.** Each step of the handshake has a limit of two seconds.

**Test.** `TestPeersConnectThoughARoundTripTakesOverTwoSeconds` in internal/replication/transport is marked, and runs with `-known`.
