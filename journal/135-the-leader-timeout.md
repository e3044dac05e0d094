# The leader timeout: a fixed 250 ms without a sign of life, and 500 ms for a leader that is only busy. 2027-01-05; stands

## The problem

Once clients leave a dead node promptly, the cluster's own gap is most of what they wait for. It was 0.61 to 0.64 s: a timeout of 500 ms and one
put. The aim was 0.4 s, with no needless takeover in 30 minutes at peak on a busy machine.

## Two timeouts, not one

Halving `Silence` would have halved a dozen other waits, and deposed any leader whose step took a quarter of a second. But a dead machine and a slow step
can be told apart. The transport already sent a heartbeat against the direction of each stream, from a goroutine of its own, behind no entries. It now
comes every 40 ms. A node that has sent neither that nor a message for `--leader-timeout` is silent, and everything else keeps its 500 ms. Every node
judges every other, so any survivor can tell clients who is gone.

## Fixed or adaptive

Both were built. The adaptive one (a0b5452) waits three times a peer's worst recent gap, from 150 to 500 ms. That commit also logs every gap of 70 ms
or more, so one run with a timeout of 10 s judges any rule. It ran beside a second cluster with the fixed 250 ms, on 32 cores whose load average went
from 43 to 174, with a median of 95:

    go run ./bench failover --scale 0.1 --rate 3000 --calm 30m --faults kill --rounds 1

| in 30 minutes | gaps of 70 ms or more | longest |
|---|---|---|
| the leader's signs of life | 0 | |
| the leader's appends | 3 | 81 ms |
| a follower's signs of life | 13 | 108 ms |

Neither cluster had a takeover. The adaptive rule was judged from these gaps, and never ran in charge. It would have waited between 150 and 210 ms for
this leader, and 324 ms for a node that had just had the worst gap. It cannot go below 200 ms in any case, because of
[the permit](102-the-permits-length.md). So it could gain 50 ms, and it learns of a stall only after the first, which is the one that deposes a leader. We kept the
fixed one. 200 ms would have passed too, but it is no longer than TCP's shortest retransmission timeout.

## What it gave

With the leader unplugged at full size, the median gap was 0.38 to 0.40 s for plain clients, HAProxy and the proxy. It was 0.51 s with 3,000 users of
package `client`, and 0.44 s on separate machines, where there was no needless takeover either
([the record](runs/run-2027-01-05-dead-machines.md)). No soak of 30 minutes was run with all 4 GB.

## What went wrong

- We first applied the short timeout to learners too. `TestALearnerOutlastsAllItsRelays` failed: a learner whose relays had died lost the leader, and so
  stopped telling it that it was starved. The rule now applies to voters alone, and the test is unchanged.
- We expected gaps of hundreds of milliseconds at such a load. Writes did stop for up to 240 ms, but heartbeats did not.
- The kill at the end of each soak cost 1.0 and 1.2 s on that machine, most of it in slow puts and the first commit.
