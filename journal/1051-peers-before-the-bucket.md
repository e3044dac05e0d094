# Peers before the bucket

Decision: a value that a node lacks is asked of the full nodes first, on connections that are kept, and of the bucket last. 2027-01-10.

## The problem

A value from the bucket takes three rounds of requests and a block of 1 MB. With room for half of the values, the median to the last watcher was 16 s. Peers were asked only for what the bucket had lost, four at a time, with a handshake for each question.

## The design

| part | why |
|---|---|
| Connections are kept for 30 s | A handshake costs more than a question. The limit bounds how long a withdrawn key or certificate goes on working. |
| Turns at the answering node are per peer | With one pool, a paused caller's unread answers would hold up every other node for a minute. |
| Small loads share questions, four in flight | A key with a thousand watchers makes a thousand loads of one value. A timer would add to each; this gathers only under load. |
| Bulk loads have eight turns of their own | A fill must not delay an event. |
| A peer is late after four times the usual, and at least 10 ms | A fixed limit would send every answer three times over a slow link. A late peer goes last for 5 s, so it costs its 10 ms once. |
| Bulk work goes in the order of revisions, and is left to the bucket below 32 MB/s | In the order of keys it is a random read for each value, which a disk of 3,000 operations a second turns into 6 MB/s, beside the voter's syncs. This was reasoned, and not measured on such a disk. |
| If the bucket fails, the peers are asked again without a limit | They may have been slow, or have the last copy. |

It costs one thing: an empty node's fill no longer reads the bucket's values, so it no longer finds damage there by the way. The leader's audit still does.

## When every voter's disk is too small

Peers did not help there at first. All three fill at the same write and refuse the same values. Three ways out:

| option | |
|---|---|
| Refuse new values at random | The old ones stay on all three, so a bulk load still leaves its second half on none. |
| A share of any size, steered by the free space | It needs a controller, beside the cleaner's. |
| **Thirds by a hash of the value's name, from the voter's seat on** | A voter that stays full for 5 s drops to as many thirds as it held, and takes one back when that fits with a third to spare. All is covered down to a disk with room for a third. |

A voter gives up no part while it has values that it cannot read from the bucket. It still reads from the bucket each value that it does not keep, to see that it is sound, as a full disk did before.

## Measured

These runs shared a machine whose load average was 100 to 380, so their counts mean more than their times. Each of three voters had a disk of 440 MB for 1 GB of values, with room for about half of them packed.

At 1,500 writes a second, with a list of every key, the last watcher took 19 ms at the median and 138 ms at p99, in one run. Each voter dropped to one third, 10 to 15 s after its disk had filled.
Until then it had read 550 to 700 values from the bucket. In the next 35 s the voters took 30,000 to 40,000 each from their peers, and 0, 0 and 280 from the bucket.
The build before, in the next run, had 29,000 events undelivered after two minutes, and more each second. That run was stopped.

At 2,000 a second and a load average of over 300, this build and the one before it both fell behind for good. There is no quiet run of either, and no timing of an empty node's fill against the bare download.
