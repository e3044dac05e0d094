*From a branch that never landed. Not ported. It made the code longer, and would have to follow the memory monitor.*

# One admission queue

Decision: every costly piece of work waits for a seat at one of six levels, in one fair queue, and a large request or response waits for memory. 2027-01-05. Stands.

Each guard on CPU and fairness had been added for one attack, and each review found a way between them. Seven new tests in `test/abuse` failed on the old code, and an
eighth on the first form of the new. The runs have the figures, and the guide has the result.

    go test ./test/abuse -v -full -run 'DoNotFit|AFleet|Behind|ManySmall|Collide|HeadersThat' [-binary OLDER]

## What was chosen

**One queue, as a tree.** Waiters hang under their client, their address and their connection, and each node of the tree shares its turns by cost, with a virtual
clock. That one rule replaced the per-client semaphores of seven queues, the cap on a client's cheap writes, and the locks on sign-ins by connection and by
address. A level with room costs one compare-and-swap to enter and one addition to leave, with no lock, allocation or hand-off.

**Six levels, where the design asked for four.** I did not build four, for these reasons. A costly write holds its seat while there is no leader, and would stop
the lists that a node can serve alone. Decoding a 40 KB put would wait behind its own client's lists. And a proxy's connection that has only carried sign-ins
would be read at the pace of bcrypt, if anonymous connections took their turns at the level of passwords.

**Cheap writes now take seats too.** Before, one client could have 44,000 under way, and the leader refuses whatever has waited 1.5 s, whoever sent it. Now about
3,000 are under way from each node, and the rest wait where it is known whose they are. The leader's line serves both ends when it is crowded, so that
compare-and-sets do not all go stale, and the queue does the same. I kept that on the strength of the leader's measurements, and did not measure it again.

**Runnable goroutines size two things.** A connection gets its next turn only while Go's run queue is short, which replaced the rests, the count of
unstarted calls and the yielders of `rpc/pacing.go`. A costly read gets an extra seat while cores are idle, which replaced the queue for reads of the past.

**A proxy's claim is not trusted, and need not be.** The options were a certificate or a list of addresses that marks a proxy, or a claim that anyone may make.
The first needs a flag and fails open or shut when it is wrong. In a tree a claim only divides the share of the address that made it, so the second is safe.

**Anonymous calls are evicted, and never refused.** They had a ledger of their own and a spare one for each connection, and a proxy is one connection. Now the oldest
call of the busiest method and address makes way, as connections already did. Idle watch streams then push out each other, and not a sign-in.

**Bytes wait by HTTP/2's own flow control.** A call's window fell from 4 MiB to 64 KiB, and opens when the whole message has its memory. The price is one round trip
for a request of over 64 KiB. Blocking the connection's reader instead would deadlock, since clients interleave their messages. A response that finds no memory is
dropped and built again after the wait, so nobody waits while holding part of one.

**Request ids are chained, as well as hashed with a key.** A key is not enough: one nonce may be used again at each later revision, and with open addressing those
copies make a run that every other search may fall into.

## What went wrong

- I removed the shared rate for anonymous connections, expecting fair turns to be enough. The bystander then made 3 writes in a flood of forged tokens, in one run on a busy
  machine, and nothing bounded the cores that such a flood took. The rate is back, as one limiter inside `Pace`. With it the bystander made 403, on quieter cores, so that is no clean comparison.
- Without a cap for each client, one client had twice as many costly writes at the leader as before. The level now has the seats that one client had.
- I charged the unfinished headers of HTTP/2 and forgot those of HTTP/1, where 2,000 connections took 800 MiB.
- **The product did not get smaller.** It grew by about 260 lines. The fair queue and the waits for memory cost more lines than the guards that they
  replaced, because most of those only refused. What fell is the number of rules that an operator has to add up.

## What stayed

The bound on the refusals of an anonymous watch stream, the eviction of pending connections, the sparing last quarter of each counted limit, and a crowded connection's
lock that the watch hub only tries. I did not try the attacks without them.
