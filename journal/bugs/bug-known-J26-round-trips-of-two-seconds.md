# known-J26: Nodes with a round trip of over two seconds never connected

Found by reading.

**Cause.** Connecting and each step of the handshake had a limit of two seconds, at both ends. So had a stream's first byte, which comes a round trip after the welcome.

**Fix.** Each may take five seconds. A longer limit alone would notice a healed partition later. So until TLS is set up, another try begins every two seconds beside the slow one (`transport/reach.go`).
Only one of them says hello, since a second hello would replace the first one's stream.

**Cost.** A cut between the hello and the welcome is noticed three seconds later. A stranger's silent connection is kept that much longer, within the same bound on their number. A round trip of over five seconds still fails.

**Test.** `TestPeersConnectThoughARoundTripTakesOverTwoSeconds` in internal/replication/transport. It delayed only the listener's first answer, which hid the listener's own limits. It now delays every byte.
