Decision: a learner gets no vote while the data would not fit its quota, and every node reports the quota that is in force. 2027-01-05. Stands, and since [page 195](195-attacking-the-fixes.md) such a node does not take the lease either.

# A spare that is too small

The quota is that of the smallest voter. During a restart of voters of 2 GiB, a spare of 512 MiB was promoted, so the quota fell below the
live data and every write that added data got `NOSPACE`. The restarted node came back as a learner, so this lasted. The gauges and the
log compared the data with each node's own quota, and `cairn status` showed none, so the large nodes said that all was well.

| option | why not, or why |
|---|---|
| Keep the quota where it was | The small voter would be killed for lack of memory, which is what the smallest voter's quota prevents. |
| Refuse to start a node that is smaller than the voters | No cluster could be moved to smaller machines one node at a time. |
| Swap a small voter for a larger learner | It is a new reason to change voters, and writes are still refused until the larger node is back. |
| **Give no vote to a node that the data does not fit** | It is one more condition on a promotion. The cluster has two voters meanwhile, as it would with no spare. |

Only the last was built. A voter never loses its vote for its size, since the quota keeps the data within it. A node passes if the data
also takes at least four fifths as large a share of the quota in force, or else a machine with a few pages less could not rejoin a full store.

A small node still lowers the quota if it is promoted while the data fits, or takes the lease when nobody leads. That case is reported and not
prevented: each node works out the quota from the head's holder and voters, the gauges and the warnings use that, and `cairn status` names the node.

`TestASpareThatIsTooSmallForTheDataDoesNotVoteAndSaysWhy` in `test/e2e` got `database space exceeded` without the condition.
