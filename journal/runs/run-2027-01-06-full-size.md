# The three failures at full size, 6 January 2027

**No run lost a confirmed write, gave a wrong answer or had a watcher miss a change, and replay never stopped the writes.** They were slow, on a machine that was short of CPU.
Every run is here, and none was repeated to make it pass.

Each had 600,000 keys, 4 GB, 3,000 writes a second and 50,000 watchers, on three nodes, with [the benchmark's checks](../../bench/README.md#what-is-checked) of every answer and event.
The emulator had its defaults: 50 to 300 ms a request, and 1% failed. The nodes, the emulator and all the clients were held to **10 of the machine's 32 cores**, which other work used too.
"Load" is the whole machine's load average. So the times say little about Cairn, and cannot be compared with [those of a quiet machine](run-2027-01-06-what-the-fixes-cost.md#the-storm).

## A paused leader, and 2 s a put

One run at 2b1ef41, at a load of 174 to 293, with three rounds of each fault and 2.3 million writes. Each fault caused one takeover, and there was no other.

It was `go run ./bench failover --rounds 3 --calm 20s`, with a patch to the benchmark that is not kept. That held each pause for 20 s, made puts slow for 15 s more before and after a fault,
added the emptied disk, and listed the old leader's requests from the emulator's log.

| the leader is | the longest gap between confirmed writes, s | the slowest write, s |
|---|---|---|
| paused for 20 s | 0.98, 0.83, 0.94 | 12.1, 11.8, 10.2 |
| paused for 20 s, at 2 s a put | 5.8, 5.6, 5.6 | 16.3, 16.6, 17.8 |
| killed, at 2 s a put | 3.8, 4.4, 3.8 | 5.2, 5.9, 5.8 |
| killed and its disk emptied, at 2 s a put | 4.5, 4.7, 4.5 | 6.8, 11.2, 6.2 |

- **In the 15 s after it woke, no paused leader put or deleted anything but its own record.** In four of the six pauses, puts that had reached the bucket before the pause took effect during it.
- The generator goes on sending to a paused node, and waits 2 s each time. Watchers on that node wait until it wakes, or until their ping fails. The last had a change after 27 s.

## The storm

    go run ./bench storm --parts storm --warm-up 2s --no-disk-check --cairn-flag=--snapshot-bytes=20000000000

The history is an hour's 10.8 million writes, made in a quarter of an hour or less. The leader is killed, and 50,000 watchers resume from all over it, beside 7,143 that are current.
The bucket's first 23 GB of chunks were moved to memory, for want of disk. The nodes' logs were on the disk. The second storm followed [the one below](#all-three-at-once), on the same cluster.

| | first | second | third |
|---|---|---|---|
| commit | 2b1ef41 | 2b1ef41 | ff68d02 |
| load during the storm | 213 to 282 | 25 to 166 | 186 to 400 |
| replayed, GB | 271 | 322 | 285 |
| all caught up, s | 294 | 252 | 381 |
| writes a second meanwhile | 3,001 | 3,000 | 2,998 |
| the longest gap between confirmed writes, with the failover, s | 0.66 | 0.74 | 0.60 |
| confirm p50 and p99, calm, ms | 10.6, 82.8 | 2.9, 11.7 | 5.9, 26.3 |
| confirm p50 and p99, storm, ms | 13.9, 211 | 6.8, 139 | 36.9, 447 |
| the slowest write in the storm, s | 3.3 | 1.4 | 3.2 |
| watchers 5 s behind, current in, s | 0.37 | 0.04 | 0.37 |
| further takeovers | 0 | 0 | 0 |
| a node's peak memory, GB | 3.22 | 3.47 | 3.21 |

After the failover, no five seconds had under 2,890 writes a second. But **the p99 was 2.6, 12 and 17 times the calm one, where [the aim](run-2027-01-05-history.md#the-storm) is three.**
These runs cannot tell replay's share of that from the other work's. So they do not show whether the slowest write on a quiet machine is still 44 ms, as at 24aec65.

## All three at once

One run at 2b1ef41, at a load of 66 to 122, with another such patch. Puts took 2 s throughout. The leader was paused for 20 s, and at its successor's first confirmation 50,000 watchers resumed from all over the hour.
Then, 25 s after the first had woken, the successor was killed in the middle of the replay, and restarted.

Every watcher got every change: 233 GB in 290 s. Each of the two takeovers stopped the writes for under 6 s. After the second, the longest gap was 0.32 s, at 2,997 writes a second and a confirm p99 of 221 ms.
The woken leader put and deleted nothing in those 25 s.

**Watchers that the pause had left 20 s behind took about 40 s more to be current,** with the second failover in between. The bucket's log suggests that they waited for a pass that was some minutes behind.
[That is allowed](../../internal/watch/replay.go) for one up to 16 times as far behind. It was seen once, and not looked into further.

## Not run

A quiet machine, separate machines, a real bucket, an hour written in real time, the default `--snapshot-bytes` in a storm, and a storm of gRPC's stock clients.
