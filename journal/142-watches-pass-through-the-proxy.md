# Watches pass through the proxy, and what else we tried for its speed

Decided on 2027-01-05: each caller's watch stream is one stream to a node, and equal watches are not merged. Stands.

## Passed through, or merged

A write in the fleet reaches about ten watchers, which have only four distinct watches among them, and 3,000 watchers share the settings key.
A proxy that carries them all could ask a node for each distinct watch once. We built that far enough to measure it (9d5a517, removed in 635160a).
It had no tokens, progress requests, cancellation or fragments, so its figures flatter it.

    CAIRN_MERGE_WATCHES=true go run ./bench dead --tasks 2 --clients proxy --rounds 0 --duration 6s    # at 1d210b1

One proxy carried 50,000 watchers and 3,000 writes a second, on a 32-core machine with a load of 7 to 14. The three were run in turn, three times.

| | p50, ms | p99, ms | nodes' cores | proxy's cores | proxy's MB |
|---|---|---|---|---|---|
| no proxy | 1.84, 1.83, 1.46 | 8.0, 8.4, 4.9 | 5.3, 5.4, 4.8 | | |
| passed through | 2.11, 2.22, 2.23 | 34, 15, 16 | 3.8, 4.1, 3.7 | 4.5, 5.1, 4.2 | 409, 399, 398 |
| merged | 1.99, 2.13, 4.09 | 9.8, 11, 50 | 3.8, 4.0, 3.4 | 3.9, 4.2, 3.6 | 374, 369, 369 |

We expected merging to relieve the nodes, and it hardly does. A node already encodes an event once, and sends many watchers' copies to a proxy in
one write, which is why the nodes take less CPU behind either kind. What is left is a write to each caller's socket, and merging cannot save that.
It saves the proxy a seventh of its CPU, and only a proxy that many clients share. One on each machine has next to nothing to merge.

Against that, a merged watch has to be checked for each caller's token, one caller's lagging watch holds up everyone's progress notices, and a
caller that stops reading needs a queue in the proxy, where now flow control just passes its slowness on to the node. So watches pass through.

## The proxy's own cost

Its profile is flat: a quarter in system calls, a sixth in the scheduler, a sixth in the collector, and 7% in decoding. We did not build forwarding
without decoding, since that last figure is all that it could gain.

**Fewer processors.** The collector scans 12,000 stacks about once a second, and with 32 processors it does so on every idle one. Two runs each,
in turn, at a load of about 20:

| | p50, ms | p99, ms | proxy's cores | MB |
|---|---|---|---|---|
| 32 processors | 2.74, 2.16 | 23, 41 | 5.0, 4.9 | 384, 406 |
| 32, and `GOGC=1000` | 2.49, 2.30 | 16, 10 | 3.7, 4.1 | 1,914, 1,823 |
| **8 processors** | 2.28, 1.91 | 17, 11 | 3.4, 3.1 | 320, 322 |

So the command now takes eight at most.

**Writes straight to the leader** (2f0e29c, removed in 7a65487). We timed single puts until three watchers had them, by each way in turn, on a busy machine.
The proxy added 0.63 and 0.71 ms to the median, and 0.54 and 0.56 with its puts sent to the leader. That tenth of a millisecond does not pay for
[what a client would lose](140-one-failover-with-two-faces.md#one-node-at-a-time). Package `client` added 0.03 ms.

**Idle memory** is 29 to 32 MB, against an aim of 30. About 22 MB of that is pages of the program's file, most of them touched while the
packages of the server and the cloud SDK initialise. Unmapping those would improve the figure and save nothing, so we left it.
