*From a branch that never landed. Not ported.*

# A small spare that starts while nobody leads

Decision: a node that has met none of the processes that the head names compares itself with the largest that runs on their nodes. 2027-01-05. Stands.

A node learns another's size when they meet. After every node had crashed, a small spare met only new processes, of which the head names none. So it took its own quota for the
cluster's, and since voters can seal while they are still restoring, it could win the lease and lower the quota. The last part of
`TestASpareThatIsTooSmallForTheDataDoesNotVoteAndSaysWhy` slows the voters' restores, and failed with "the spare has taken the lease".

| option | why not, or why |
|---|---|
| Keep the quota in the head, or read it from the dead processes' records | A cluster that was moved to smaller machines could never start, and so never delete keys. |
| Always go by a voter's node rather than its process | A voter that came back smaller would lower the quota at once, and so pass as large enough. |
| **Go by the largest process on those nodes, only if none of the named ones is known** | The takeover needs those very nodes to answer, so they have been met by then. The largest always bids. |

One case is left, and [the guide](../docs/operate/sizing.md#the-quota) says so. After a clean stop there are no voters, and a small node that starts first takes the lease.
