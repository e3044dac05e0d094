# What bounds the rate of small writes

Decision: the step stays serial and whole, and waits less for memory. 2027-01-08. Stands.

## The problem

On a quiet 32-core machine `bench heartbeats` confirmed 127,000 writes a second with 4,096 in flight, and 129,000 with 16,384. So neither the closed loop nor a window was the limit.
The leader's step was running all the time, at 8.1 µs a write, and each follower's for 82% of it, at 6.4. The collector's assists took nothing, and more processors for the generator gained nothing.
In a trace on a busy machine, the step waited for locks for 9 ms in 3 s.

The profile is flat, and most of it is cache misses. A write is decoded on one core, decided on another, and published a round trip later, perhaps on a third.

## What each change gains

    go run ./bench heartbeats --duration 22s --cairn-flag=--enable-pprof

These are single profiles of 10 s, on a machine whose load was 110 to 180. The rates differed, from 47,000 to 74,000 a second, so each figure is given
as a multiple of work that did not change. At the leader that is `entry.Next` with `State.Apply`, about 2.3 µs. The changes were made together, and are told apart only by the profile.

| at the leader | before | after |
|---|---|---|
| publishing: its records are prefetched, and an id that the node made leads to its call without a second map | 0.45 | 0.22 |
| deciding, with the prefetch, which also reads the requests a level at a time | 0.61 | 0.50 |
| `Route`, which stops once it knows that the leader accepts writes | 0.14 | 0.02 |
| sending: a step that has taken 0.3 ms leaves that to the streams' goroutines | 0.13 | 0.12 |
| the whole step | 2.95 | 2.29, 2.31, 2.36 |

A follower prefetched up to 1,024 entries' keys at once, and now 32, with the entries' own bytes. As a multiple of the watch hub's time, the two followers' steps took
2.3 and 2.2 before, 2.0 and 2.5 with the changes above, and 1.8, 1.7, 1.6 and 1.7 with this one too.

## Wrong guesses, and what is left

- **The first write to a page of slots** seemed to miss the cache on the generation's flags. As a bit set they cost the same. Probably the atomic operation before it waits for the entry's stores to fresh memory.
- **Prefetching a transaction's other branch** gained too little to tell from the noise. Neither was kept.
- **Sending from another goroutine** showed no gain here, where writes were nearly always waiting and the step did so already. It is for steps that are long but keep up, and was not timed by itself.
- **The prefetch crashed a node** that had no state yet and got writes meant for its last process. Seeds 7002170 and 7002970 found that, where 1,000 others had not.
- Over two fifths of the leader's step is encoding and applying, which write 1.4 KB of fresh memory. A smaller `State`, and an entry that is not read back, might save 0.3 µs.
- Publishing could have a goroutine of its own. That is a tenth of the step, and would part a call's answer from the step that finished it. It was not built.
- **The tail was not explained.** `perf` at 50,000 a second, with a compaction every 8 s, showed no long stretch of our own code in a step, the hub or a reader. It showed assists of up to 16 ms,
  which the quiet machine does not have. Latencies on the busy machine meant nothing.
