# 1152. A huge deletion, puts of 1 MB, and the calls that are slower than etcd's

Decision: a huge entry is weighed once, beside the steps. The rest is diagnosed and left. 2027-01-10. **All three goals are missed.**

## Deleting 500,000 keys

Other writes wait for the whole of it, and the goal is 250 ms. This is one deletion's timeline, from `perf` on a busy machine.

| where | stage | ms |
|---|---|---|
| leader | finding the keys | 135 |
| | encoding the entry | 130 |
| | applying it | 160 |
| | weighing it for the log, in a step | 60 |
| follower | receiving and decoding | 180 |
| | applying | 330 |
| | weighing, in a step, and the log's write | 60 |
| leader, and then the follower | weighing it twice more to publish it, in a step | 120 each |

A weighing visited each replaced version, which is a wait for memory, in six passes on each node. `Record.Weighed` makes one. The longest other write went from 911, 810 and 861 ms to 702, 816 and 853, which those runs do not resolve. It is kept because the passes that it drops were about 150 ms of each node's steps in that profile, where they held up reads and heartbeats too.

In `test/abuse`, on eight quiet cores, the modest client's p99 was 1,056, 792 and 816 ms, by turns with 970 and 1,216 before. Other changes lie between those builds.

No stage is over a quarter, and the goal leaves 0.5 µs for a key through all of them. That needs an entry that names the range, a tree that drops a range whole, and a history and watchers that find its keys later. It is a change of format, and was not built.

## Puts of 1 MB

Sixteen callers put fresh text over 64 keys for 8 s, on eight cores for everything.

| `--memory-bytes` | build | puts a second | median, ms | p99, ms |
|---|---|---|---|---|
| 3 GiB | v0.4.0 | 112 to 183 | 89 to 147 | 176, 204, 234, 260 |
| | today | 142 to 174 | 73 to 96 | 292 to 587, in nine runs |
| 16 GiB | v0.4.0 | 136, 151 | 106, 123 | 208, 244 |
| | today | 148 | 104 | 222 |

**The slow puts wait for a full backlog,** which at 3 GiB holds 1.2 s of them. Room then comes only as a head lands, about every 300 ms, and a put may miss two of those. With 16 GiB it did not show.

It fills because a chunk costs more than it did. A previous value is stored as [a difference](1010-the-order-apart-from-the-values.md), so the builder unpacks both values, finds that they share nothing, and compresses the old one again: 17 ms for each put, of which 11 are zstd's. A value that is only edited costs little of that.

| tried | p99, ms | without it |
|---|---|---|
| [a window of uploads that opens twice as fast](1152-a-window-that-opens-faster.patch) | 748, 383, 300 | 440, 471, 461 |
| a window that starts fully open, as a bound | 377, 502 | 587, 427 |

So the window, our first guess, is not the cause. The remedy is to store such a previous value in the packed form that it has. But two attempts at a chunk must agree byte for byte, and that form depends on where the value was loaded from. It would have to be part of the chunk's name, as omissions are.

## Other calls

The rows that [771](771-four-calls-slower-than-etcds.md) left are slower for the promises that they keep, and nothing was changed for them. A whole run on 32 cores had 25 of 156 rows slower than etcd's, 19 of them by over a tenth.

A lock could try its write without the linearizable read. That is under a tenth of a lock and its unlock, and a node that lags would then refuse a caller who has just unlocked elsewhere. Not built.
