# 1550. Adopting a place calls off its withdrawal

**The problem.** etcd's `concurrency.Mutex` and `Election` take over a key that their lease already has by reading it. That left no trace, so the withdrawal of a `Lock` that the lease had given up could still delete the key,
and the lock had two holders ([withdrawal-2](bugs/bug-withdrawal-2-a-late-withdrawal-frees-a-mutex.md)).

It was thought to need a stall. It does not. We ran three nodes as processes on one core, with the `Lock` service at one follower and the `Mutex` at the other.
In the first run, 50 waiters give up while their node is paused, and then take their locks with a `Mutex`. In the second, eight programs give up a `Lock` after up to 20 ms and then take a `Mutex`, for eight seconds.

| one run each | etcd 3.7.4 | before | after |
|---|---|---|---|
| A pause: locks with two holders, of 50 | 50 | 50 | 0 |
| The same with no `Mutex`: waiters that left, of 50 | 50 | 50 | 50 |
| No fault: holders that lost their key | 105 of 1,180 | 48 of 2,100 | 0 of 2,218 |
| No fault: calls of `Mutex.Lock` that failed | 181 | 572 | 0 |
| Median `Mutex.Lock` | 0.54 ms | 0.45 ms | 0.43 ms |
| Median `Mutex.Lock` by its holder | 0.54 ms | 0.24 ms | 0.51 ms |

etcd's server deletes the key with no condition at all, so it has the bug too.

**Decision.** The store already has a trace that is replicated, is in snapshots, and moves no revision: the record of a request id. A withdrawal's id is now a hash of its key and the revision of its put.
A node that sees the recipes' transaction find its key calls that id off before it answers. The leader so decides between the two, by the rule that it has for any id. If the withdrawal came first, the transaction is run again, and makes a new key.
No format, message or answer changes, and a leader of v0.5.0 does its part. A node of v0.5.0 does not, so the fix is whole once the last is upgraded.

| option | verdict |
|---|---|
| A late withdrawal spares the first key | Every waiter whose turn comes as it gives up would keep the lock. And an `Election` does not look at its key after it has waited, so it would still win without one. |
| The adopting transaction puts the key again | It is the shortest, and forgets nothing. But a transaction that only reads would write, and the watchers of programs that never use the `Lock` service would see that. |
| The leader notes adoptions in its memory | Most stalls end with another leader, which would have to spare every key. |
| A new kind of guard on the withdrawal | An older leader takes a guard that it does not know to hold. |

## What the first design missed

- **Ids are forgotten,** after ten minutes or a million writes, and candidates wait for days. So a waiter looks every two seconds, with its check of rights, and moves its id's revision up while nobody has called it off.
- **The put can be late too.** It can land on a key that an earlier copy made, after that was adopted. So a withdrawal also looks at the id of the put before its own, and the adopter goes on until the key's present put is the one called off.
- **Anybody who can list a queue can work the id out.** So it has an owner that is no user. The fence has none at first, since those with one share a budget with the users.
- **A node is slow to answer the first of two calls with one id.** Adopters of one key therefore share a fence.

## What it costs

- A `Mutex` or an `Election` that finds its key waits for one commit, once for each put.
- A node that has been cut off for longer than ids are remembered cannot know whether a key was adopted, and now leaves it. That widens known issue 82. etcd leaves the key after any cut that outlasts its one attempt.
- If such a transaction is recorded under a request id, and its key has gone by the time of an answer, it gets `mutex: session is expired` and not its first response. So does a repeated `Lock`.

A program that takes a key for its own after a plain `Range`, as with `ResumeElection`, adopts nothing that a node can see.
