# J13: serializable reads went back with no failover

**Found by** reading, and then reproduced.

**How it showed.** A connection through the proxy or package `client` wrote a key. One call then failed as `Unavailable`, at a node that went on working. The next serializable read lacked the key.
docs/guide/clients.md promised that it would show, "except across a failover", and had since been weakened to count any such call as one.

**Cause.** The repeat of a call goes to another node, and takes the connection along. That node may be a moment behind.

**Fix.** A connection remembers the latest revision that it has been shown, by any call or stream, and by which node. While that node is ready, a read that another answers
with an earlier revision is sent again. Once it is not, that is a failover, and the answer is taken, so serializable reads still need no leader.

**Turned down.** Moving only the call that failed: if it was a write, the first node may lack it. Making the next read linearizable: that needs a leader.

**Tests.** In internal/failover, `TestASerializableReadShowsAnEarlierWriteThoughACallHasFailedInBetween` failed before, for a get, a transaction and a streamed list.
`TestASerializableReadIsAnsweredByANodeThatIsBehindAfterAFailover` guards the exception.

**Cost.** After such a move a read may be sent more than once. Each call has one more small allocation.
