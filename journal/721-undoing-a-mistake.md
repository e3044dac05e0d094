# Undoing a mistake from the bucket

To get some keys back took a restore of the whole cluster, a read-only node and a script. Nothing here was timed.

| where the past comes from | |
|---|---|
| A range at the old revision, from the nodes | Needs no access to the bucket. But Kubernetes compacts every five minutes, so "10m ago" would be gone, and the API cannot turn a time into a revision. |
| That, and the bucket if it fails | Two paths, of which the one that matters is the less used. |
| **The bucket** | Chosen. It is the code of `cairn restore`, and works on a backup too. It loads every key for the sake of a prefix, but only the values that it needs. |

One transaction for all would be atomic, but 128 operations and 1.5 MB are too few. One compare for a whole batch would let a busy key hold back its neighbours.
So each key has a nested transaction that compares its revision, and package `client` applies each batch once through a failover.

A key whose lease has ended could come back without a lease, with a new one, or not at all. The first holds a lock for ever, and the second shows a holder that is dead. It is left out and named.
