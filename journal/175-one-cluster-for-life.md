Decision: a client or a proxy serves one cluster id for all its life, and knows a node by its member id. 2027-01-05. Stands.

# One cluster for life

## The problem

An outside check let another cluster's node hold one of a proxy's addresses for four seconds. The proxy trusted any address that it had been
given, took that node's member list, and kept the whole cluster: 100 of 240 confirmed puts went there. The same trust in addresses had a
second effect. A member that had once been seen at a given address was never looked for elsewhere, so after three nodes had been replaced
one by one, with the same names and new addresses, the proxy reached none.

## The options

None of these was built but the last, and speed played no part.

| option | why not, or why |
|---|---|
| Check the cluster id in each response | The write has been applied by then. |
| Send the cluster id with each call, for the node to check | It is a new field on every call, and a server that is not Cairn would ignore it. |
| Move to the cluster that most endpoints lead to, and end every caller's connection | A restored cluster and a stranger look the same from here. Whoever could hold two addresses for a while would get the writes. |
| **Take no call on a connection until its node has named the cluster, and never move** | A move is a restart, which ends every caller's connection without any code for it. |

The first cluster is the one that most endpoints lead to, or the one that `--cluster-id` names. When most endpoints later lead elsewhere, calls and
watches end with an error after which etcd's clients do not resume. Otherwise a watch would wait for the restart, and go on in another history.

A member is now looked for at the address that it announces whenever no given address leads to it at present.

## What it took

gRPC reconnects a `SubConn` by itself, so a call that had picked one could be sent on its next connection, before that was checked. The pool
now makes a new `SubConn` for each connection. etcd's client also makes further connections, for calls about one node, so the cluster's id is
kept beside the interceptors that all of them share.

A server that reports no view is no longer used at all. That replaced the call with which the first write asked whether the server was Cairn,
and lets the proxy say "this is not Cairn" at its start. A proxy therefore reports a view too.

    go test ./internal/failover -run 'AnotherCluster|ClusterToServe|NewAddresses'
