# Floods, and Go's run queue

Keep few goroutines runnable: a busy reader waits until the calls before it have started, and nothing wakes thousands at once. 2027-01-05. Stands.

[Page 111](111-work-before-authentication.md) left a takeover unexplained: one run in eleven, as 80,000 streams were opened without users. Two more floods made it common. One sends small calls
without users. The other sends forged tokens after one good call, which is enough to escape the strangers' rate.

    go test ./test/abuse -v -full -run CostMuch [-binary OLDER]

With `GODEBUG=schedtrace=250,gctrace=1` on the nodes, a stalled leader had 400 to 1,100 goroutines in Go's global queue, and no empty local one. A processor that has
local work takes from the global queue once in 61 turns. At about 3,000 turns a second on each, that is a second's wait. Goroutines that the network wakes go to that queue
when no processor is idle, and so the leader's did. The collector's pauses, my first guess, were under 80 ms.

I traced those two floods, and not the 80,000 streams. Those have two more ways to fill the queue, and I changed both: one commit woke up to 16,384 renewals together, and a connection that closed woke all its calls.

**My second wrong guess** was that it is enough to let only four readers yield at a time. Both new floods still deposed the leader. Go gives a reader its next turn after 61 others, and its 32 calls
need more turns than that, so the queues still grew. A busy reader now also waits until all but 32 of the calls that were opened before it have started. It waits for no later ones, so a storm of
new connections cannot starve a proxy's. A connection is busy if it opens 16 calls in a second. Every call pays two atomic additions.

At a load average of 22 to 25 on 32 cores:

| flood | before | after |
|---|---|---|
| forged tokens after a good one | the bystander's median 35 ms, p99 503 ms | 3 ms; 18 to 22 ms |
| small calls without users | 28 ms; 85 ms | 1.6 ms; 14 to 17 ms |
| 80,000 streams | deposed, after a stall of 588 ms | p99 3 to 7 ms |

That is one run before and three after. With six more of each, by turns, the 80,000 streams deposed the leader in two runs of seven before, and in none of nine after.
That is too few to be sure of. At a load of 60 to 125, and before the attacker batched its writes, the first two floods deposed the older build in five runs of six. The new one has not had as many runs at such a load.

**Left open.** Thousands of connections that each stay under 16 calls a second pass no gate. The flood of forged tokens still takes over 20 cores, as a user's flood of any small call may.
