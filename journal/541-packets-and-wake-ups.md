# Packets, wake-ups and stalls in replication

Decision: entries are compressed once, a caller steps and sends for longer before it hands over, and the log in memory is paged. Entries do not wait for rounds. 2027-01-08. Stands.

## The problem

The goal was half the CPU at the fleet's load. It is missed: what we kept saves 5%, and [twins](540-one-sync-for-a-small-batch.md) spend most of that on latency. `perf` on three nodes at 3,000 writes a second, in thousandths of a core:

| scheduler and `sysmon` | calls | local log | bucket | step | to peers | from peers | watches | value cache | other | all |
|---|---|---|---|---|---|---|---|---|---|---|
| 985 | 720 | 586 | 519 | 479 | 425 | 397 | 392 | 391 | 274 | 5,172 |

A third of the log's share was compression, of what the leader had compressed already. Two thirds of the sending, and nearly half of the steps, ran on a goroutine that had to be woken for it.

## What each change gains by itself

The machine and the method are those of [540](540-one-sync-for-a-small-batch.md#what-it-gains). These are medians of six runs, before twins. Single runs of one setting differ by about 0.3 cores.

| at 3,000 a second | cores | p50 to the last watcher, ms | p99 | kept |
|---|---|---|---|---|
| before | 5.23 | 3.10 | 6.8 | |
| step for up to 0.3 ms; write to a peer for a fifth of the time, in bursts | 5.01 | 3.06 | 6.7 | yes |
| the logs take the leader's compressed block | 5.25 | 2.90 | 6.4 | yes |
| `O_DIRECT` | 5.04 | 2.93 | 6.1 | yes |
| [one round in flight](541-one-round-in-flight.patch) | 4.86 | 3.65 | 7.7 | no |
| all four | 4.67 | 3.33 | 7.2 | |
| all four, and rounds at least 1 ms apart | 4.62 | 3.35 | 7.2 | no |
| all four, and one follower syncs only every 4 ms | 4.61 | 3.46 | 7.5 | no |
| all four, and three processors in place of eight | 4.23 | 3.34 | 7.8 | no |

- **Compressing once** saves 2% of the CPU at 15,000 a second (10.8 cores against 11.0, in four runs of six), where we had expected 10%. s2's blocks can be joined, so the log's format did not change for it.
  The peers' streams carry blocks in place of s2's framing, which hid them from the receiver.
- **One round in flight** holds entries until the round before commits, so that they share a message with its notice. It saves 7% of the CPU and adds 18% to the latency, which is the main job.
- **[Paced rounds](541-paced-rounds.patch)** held entries for at most 250 µs, and only while eight were on their way. At 3,000, 15,000 and 100,000 writes a second that changed nothing that we could measure: 119 µs a write against 120.
  Under load the steps and the disk make batches by themselves.
- **A lazy follower** saves a third of the syncs and half of the acknowledgements, and that does not show.
- **Fewer processors** gain the most, because Go wakes an idle thread to look for work at each hand-off. It was not tried with all of the fleet's watchers, whose broadcasts need them.
- **A follower that commits by itself** was [built before](265-what-a-write-costs-in-wake-ups.md), and costs a promise.

## Why it is not half

The three nodes still switch threads 55,000 times a second, or 18 for each write, and make 18 `write` calls for it. One round in flight removed 8,000 of those calls a second, which we reckon is two fifths of the peers' packets, for 7%.
So all of the peers' traffic is under a fifth of the cost, and the log about a tenth. The rest is the clients' packets, the threads that they wake, and the values' bytes.
Every way that we found to save a wake-up makes a write wait for the next one.

## Stalls

At 100,000 small writes a second the p99 was 51 to 87 ms in five runs of six, with a median of 6.

**The log in memory was a slice**, appended to and cut at its front, so it was copied whole every second or two, inside a step, on every node. It is now in pages, as are the local log's positions.

    go test ./internal/replication/protocol -run xx -bench Log -benchtime 2000000x

| three runs each, on a busy machine | longest append, ms | bytes allocated for each |
|---|---|---|
| a slice | 57, 50, 91 | 289 |
| pages | 0.6, 8.7, 1.1 | 64 |

After that, the longest stalls in a profile of the steps and the streams were all first touches of a huge page. One takes 6 to 9 ms on a virtual machine whose host backs its memory lazily. They last until the heap has reached its size.
