# known-F117: other nodes refuse the tokens of a node that cannot write (narrowed, and open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F117-a-token-that-others-refuse.md) has the earlier attempts.

**Cause.** Only the log told the others of a node's signing key. To refuse the sign-in was tried, and stopped readers in an outage.

**A wrong guess.** This page said that for nodes to tell each other their keys would change the protocol. But each process already proves to every peer that it has an Ed25519 key, which never leaves its memory.

**Fix.** A member signs tokens with that key, and a node also takes the key of any peer whose stream is open. No format changes. That trusts nobody further, since a peer can have any key logged.
A token begins with the byte 1, and nothing that TLS 1.3 or X.509 signs does, so no signature serves for both.

With three real voters, chunks were refused until writes stopped, and a follower was restarted. Before the fix its token was refused for over a minute in one run of two.
With it both other nodes took the token in five runs of five. Two of those also checked that writes were still stopped.

**Weighed.** To go by the keys in the nodes' records would let whoever can put one record sign tokens, with no certificate from the peers' CA. To remember a key after its stream has ended would go on trusting a node that had been shut out.

**Cost.** A token with an unknown key takes the transport's lock for a look at each peer. A sign-in at such a node still waits 2 s for its key to be logged.

**Still open.** A node that has not seen the token refuses it while its signer is down or cut off from it, if the signer never wrote. So do read-only nodes, which have no peers. Both nodes need this build.

**Tests.** `TestOnlyItsPeersTakeTheTokensOfANodeThatCannotWrite` in internal/server/etcdapi failed before. `TestAKeyIsAPeersOnlyWhileItsProcessIsLetIn` is in internal/replication/transport.
`TestATokenIsGoodOnEveryNodeThoughItsOwnCannotWrite`, whose nodes are not connected, is still marked.
