# Reading ahead: how far, and into what

## The window was one limit

Fifteen minutes of history, 6.28 GB, took 16.2 s to replay. That is
390 MB/s, where we had reckoned on 600 from 192 MB of read-ahead and the emulator's 300 ms. But chunks are used in order,
and one request in a hundred fails: there is nearly always one in the window, and all wait for its second attempt. A
model of only that (chunks of 2.3 MB, 50 to 300 ms, a pause of 50 to 150 ms after a failure, a reader of 1,200 MB/s) gave:

| window, MB | 128 | 192 | 256 | 384 |
|---|---|---|---|---|
| MB/s | 370 | 536 | 658 | 845 |
| if a retry did not pause | 411 | 590 | 749 | 974 |
| if nothing failed | 450 | 660 | 863 | 1,183 |

A reader now has up to 376 MB. Retries still pause, since a failure may be the store asking for less. Asking for bodies
early but leaving them unread would only move the memory into the kernel, and was not built.

**A wrong guess** was that this alone would speed things up. Ten minutes still took 12 s: the benchmark's own clients were
the next limit, queueing for a place at every message. With a place taken for each read of the socket, and the slabs below, it was 9.8 s.

## Garbage

Replay had been made to use its buffers again, and a node still collected every 4 s, for 100 ms or more, which is more
than 1% of the time. A profile of allocations showed why:

- A download's buffer was kept only if the next chunk was of about its size. Buffers are now cut from slabs, in order.
- A block's buffer grew to exactly what was needed, and so grew again and again.
- gRPC's pool would not keep events under 1 KB, which are 40% of them, and cleared the rest. Events now have their own.

## Slabs outside the heap

In the hour that left a collection every 6 s. Worse, many storms had a quarter second near their start with a p99 of 50 to
200 ms. The window opens within a second, and takes 450 MB from a heap whose collector has left itself about 150 MB of room;
`gctrace` showed cycles that ended over their goal, with long assists. We believe that writers then queue for the
collector behind the reader's large debt, but did not trace it.

Slabs are now mapped from the system, and unmapped when the scan ends. The governor takes them out of the garbage's
allowance, but only just after a collection, or that would cause the same rush. In four storms of five minutes' history
there was a collection every 9 to 16 s. In one pair of runs, peak memory went from 7.35 to 7.14 GB.
