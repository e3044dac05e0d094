# known-F117: other nodes refuse the tokens of a node that cannot write (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F117-a-token-that-others-refuse.md) has the attempts. Nothing more has been tried since.

**Why it is open.** Only the log tells the others of a node's signing key. To refuse the sign-in was tried, and stopped readers in an outage. What is left is for nodes to tell each other their keys, which changes the protocol.

**Test.** `TestATokenIsGoodOnEveryNodeThoughItsOwnCannotWrite` in internal/server/etcdapi is marked.
