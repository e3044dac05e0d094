# E2: the differential test took a renewal's header for linearizable

**How it showed.** On a busy machine, `TestCairnAnswersAsEtcdDoes` found revision 61 in the answer to a keep-alive, where etcd had 62.

**Cause.** The test is wrong. A node answers a renewal without waiting for its own copy ([page 190](../190-renewals-through-a-lagging-follower.md)), and the header
has its own revision, as a follower of etcd's does. The test sent keep-alives to any node, and then took that node to have every write.

**Fix.** Keep-alives go, like serializable reads, to the node that answered last. That is still each node in turn, and the whole answer is still compared.

**Turned down.** The leader's revision in the header. The same node's next serializable read could then go back.

**Cost.** None.

**Second reading.** The comparison is as strict. Keep-alives no longer reach a node that lags, which `TestAFollowerThatIsFarBehindRenewsKeyLeases` covers.
