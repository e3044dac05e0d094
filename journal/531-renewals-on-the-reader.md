# Renewals of key leases wake none of their stream's goroutines

A renewal woke the goroutine that reads its stream, then the one that renews, twice, and had a socket write of its own.
The goal is twice etcd's rate with 96 callers that each wait for their answer.

The connection's reader puts it in the node's next batch, and whoever has that batch's results answers all its streams. Anything short of
a whole TTL is handed to the stream's goroutine, with the results, and takes the same course as before.

Three alternating runs with 96 stock callers:

| | goroutines | on the reader | a node that answers with no trip to the leader |
|---|---|---|---|
| the nodes' µs for each (busy machine, three connections) | 54, 53, 44 | 28, 23, 22 | 10 |
| thousands a second there | 79, 50, 43 | 81, 80, 98 | 183, 218, 182 |
| thousands a second on a quiet machine (`bench calls`; etcd: 58-62) | 72, 78, 79 | 75, 81, 81 | |

So it halves the cost, and **the goal is still missed**. The last column shows that the generator is not the limit. Nor are the nodes, at about two cores.
The loop is closed, and each turn waits for a trip on which a quorum vouches for the leader. etcd's leader answers alone.

**Several batches at once** should have spared a renewal the wait for the batch before it. It gained nothing that we could measure, and is kept as
[a patch](531-several-batches-at-once.patch). On the quiet machine, in thousands a second: 72, 73 and 74 as it is; 72, 76 and 77 without the goroutine that
starts batches; 71, 75 and 82 with three in flight too.

Not tried: a batch with no goroutine at all, which would save two more hand-offs on each trip.
