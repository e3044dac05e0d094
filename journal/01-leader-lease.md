# The leader lease: sealing first, one put in doubt, and a permit that expires by itself

## The problem

The bucket is the only arbiter, and a request to it takes 50-300 ms, sometimes fails, and sometimes takes effect after
reporting failure. A lease on it must therefore be long: 15 s, renewed every 5 s, which also keeps an idle cluster at
about $2.60 a month in puts. But a leader's death has to cost well under a second, and a leader that was paused must
not upload or delete anything when it wakes.

## Taking over

| option | cost of a dead leader | |
|---|---|---|
| wait for the lease to end | 16.5 s | Kept only for bucket mode, where nobody else holds anything. |
| a short lease | still over a second, at 15 times the cost in puts, and one 2 s put loses it | Not built. |
| followers seal the epoch, then one put | one put | Chosen. |

A quorum's seals stop the old leader from confirming, whatever its clock says, so the lease can change hands at once.
The leader streams each head to its followers, with its ETag, so a candidate does not even read before it puts. It
reads *beside* the put, which is how it learns soonest that its copy was stale.

## A put whose outcome is unknown

A timeout, a 500, a 409, and a 412 on a retry all say nothing. We considered sorting errors into those that prove a
loss and those that do not, and dropped the idea: the only rule is that a put is settled by *seeing a later head*,
from a reply, a read or a peer. Each head's counter is its predecessor's plus one, so one comparison says whether it is
ours. That left a single function, `learnHead`, through which wins, renewals, depositions and slow stale answers all
pass.

## The paused leader

Checking "is my lease still running?" below the retries is not enough. A leader paused for 5 s of its 15 has been
deposed by seals, and wakes with a lease that looks good. Its head put would fail, but its chunk uploads and its
*deletes* would not.

So the check is against a permit that the state machine renews at each step, never more than 500 ms ahead: the silence
after which followers may depose it. Whichever goroutine wakes first, the permit has already run out, and the state
machine, seeing the gap in its own clock, issues no new one until it has read the head. The price is one read after any
stall of 500 ms.

## Where we departed from the rules as first written

- **A leader that meets a seal always moves to the next epoch.** The first rule was to drop that voter if a quorum
  remains. But a node that has sealed an epoch can never follow it again, so it would stay out for as long as the leader
  lived. With a quorum left, the leader waits three seconds for the other's takeover, and then bids for the next epoch
  itself.
- **A candidate seals itself last**, and only if its seal completes the set. Otherwise a node that wrongly believed that
  others agreed would force that needless change of epoch.
- **The node that asks for a read counts as having answered the probe.** Its request left after the read began, while it
  had not sealed, which is all that an answer to a probe shows. With three voters that makes a follower's read one round
  trip rather than two.
- **The voters are emptied only after three seconds without a quorum.** Writes confirm through the bucket either way.
  Emptying at once would turn "cut off from its followers" into a case that only a release, or 16.5 s, can end.
