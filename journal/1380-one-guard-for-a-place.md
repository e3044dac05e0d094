# 1380. One guard for a place in a queue

**The problem.** A `Lock` or `Campaign` that was given up can land after its caller has asked again, proclaimed or resigned. A node guarded against that by reading a revision, pinging the caller,
and putting the key only if it had not changed since. A proxy or a balancer answers that ping itself, so behind one the revision proved nothing
([clients-E5](bugs/bug-clients-E5-a-late-campaign-through-a-proxy.md), K113). Calls with and without a request id had two loops, with different guards.

**Decision.** Every put of a place has an id, and the id's revision is from a time when the caller still waited. The leader refuses the put if the key has changed since, or come and gone.
One loop, `join`, does that for all routes.

| who made the id | why its revision precedes the caller's next step | after a refusal |
|---|---|---|
| the node | it read the revision, and then pinged the caller | it reads and pings again |
| a proxy or package `client` | it made the id, and then made sure of its caller | `too old to know`, on which those since v0.4.0 already read a revision and do so again |
| the caller | it made the id before it sent the call | the call is refused, and says to use a newer revision |

So the fix is all in the nodes, and older proxies gain it too.

| option | verdict |
|---|---|
| The proxy passes the node's ping on | It needs a new message, and does nothing for a balancer. |
| Refuse a late call only if a later id had a higher revision | It breaks no program, but a caller whose first call got no answer has seen no newer revision, which is the usual case. |
| Refuse a caller's id after any change to the key | To call again after an unknown outcome must work. So a key that is there may be put again with the same value. |

The leader forgets deletions when it loads a snapshot, and after 65,536 of them. A node therefore first moves the revision up to the key's next change, as far as its index knows.

**What it costs.** A program that locks twice with one lease, under ids whose revision is older than its own `Unlock`, is now refused. The node cannot tell it from the late call: [known-E3](bugs/bug-known-E3-a-late-lock-without-an-id.md) has the two runs.
A proxy whose revision is stale spends two more round trips, as does the copy that follows a failover.

## Withdrawals

A withdrawal was tried once, for three seconds, among the clients' writes ([stress-X2](bugs/bug-stress-X2-callers-that-gave-up-kept-a-lock.md)). It now goes on until the cluster has decided it, outside the gate.
If the put's own outcome is unknown, its id is first called off, which gives the revision to withdraw or shows that there is none.
A late withdrawal compares the key's revision, and every later call puts the key again, so it deletes no newer place.

## What is left

- A call with no id that is delayed before a balancer, or over HTTP/1 (K52, known issue 52), as with etcd.
- A node that stops or dies before writes resume leaves the key until its lease ends.
- A key that two calls of one lease have put stays if it is the first when the withdrawal lands, since the other call may have been told so.
- etcd's `concurrency.Mutex` adopts a key without putting it. A program that gives up the `Lock` service, and then uses that with the same lease and name, can lose the key to the withdrawal.

## Tests that changed

`TestALockUnderAnIDJoinsThoughItsKeyChangesWhileItsPutIsOnTheWay` had another call lock and unlock meanwhile, and expected a place, which is K113. The other call now only locks.
`TestAJSONLockThatWasHeldUpTakesNoSecondPlaceUnderItsID` and `TestAJSONCampaignThatWasHeldUpChangesNoValueUnderItsID` gave every id revision 1. Their later calls now have the present revision, and each also requires that a stale one is refused.
