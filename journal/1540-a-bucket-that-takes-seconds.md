# A bucket that takes seconds for each put

Decision: behind a slow bucket the backlog counts by its memory, the window opens in two round trips, and deputies are judged against the bucket's own latency. 2027-01-10.

## The problem

At 30,000 writes a second, with puts of 2 s, the backlog was full after 17 s, and after a kill the writes waited 22 s ([1231](1231-the-last-run-at-full-size.md)). Five limits turned the latency into throughput.

| limit | at that load |
|---|---|
| `--backlog-bytes` counts each value plain, with the one that it replaced | That is 430 MB a second, so 1.5 GiB is 3.7 s. Naming a chunk takes 5 to 7. **Those entries hold only 100 MB a second of memory.** |
| so everything was spilled ([1030](1030-only-the-link-limits-the-uploads.md)) | Every node packs every chunk, in batches of 0.3 s of writes. By arithmetic a batch takes 0.2 to 0.45 s. Light nodes copy the files from the leader. |
| the window at most doubled in a round trip, and mostly grew by less | It took 8 s to open as the bucket turned slow, and 12 s for a new leader, which begins with two chunks. |
| a deputy had six orders, and rested once one took 2 s; a peer answers 16 calls at once | The load needs 27 in flight. So nearly every chunk went back to the leader, whose link was 70% full. |
| only the leader uploaded spilled chunks, at eight times the write rate | That asks 560 MB a second of a link of 360. |

The head is no limit: each put names all the chunks that have landed. Nor is the chunks' size.

## The options

| option | |
|---|---|
| Raise the backlog's limit, or always count memory | Either lets a narrow link put more confirmed writes at risk than the flag says. |
| Make the spill faster | Nine nodes would still pack each chunk, to save memory that they have. |
| **Count memory only while the bucket is slow** | Chosen. The entries in the log then count for at least an eighth of their size. What does not fit is spilled, as before. |
| Larger chunks for a slow bucket | They need fewer orders, but every later reader pays. |

A bucket is slow if the head takes half a second, and a chunk less than 1.5 s longer than the head. An upload that lands then opens the window to four times what was in flight with it.
An order's put must still be sent within 3 s, and now has until 5 s to land. It no longer takes one of the peer's 16 turns, and the deputy itself builds only six at once.
A drain slows from eight times the write rate to three, as it passes 256 MiB a second. That begins at about four times the fleet's load.

## What each gives

The simulation ran a hundredth of the load and of the sizes, with puts of 1 to 3 s, and no deputies. The figures are the seconds for which no write was accepted, in three seeds. A takeover itself accounts for 1.2 to 1.9.

| | in the 10 s after the bucket turns slow | in the 30 s after a kill | in the 10 s after it recovers | the bucket's lag at worst, s |
|---|---|---|---|---|
| before, with a spill that is twice as fast as the writes | 3.8, 0, 4.3 | 28, 28, 29 | 2.8, 2.4, 1.2 | 15, with the writes held back |
| counting memory, with a spill that is slower than the writes | 0 | 12, 4.2, 7.7 | 0 | 18 |
| and the quicker window | 0 | 1.9, 1.2, 1.3 | 0 | 15 |

The leader then holds about 0.85 GB while the bucket is slow, and 1.8 GB after a kill, with its uploads. The bucket is under a second behind 4 s after it recovers.

Three real nodes ran a sixteenth, on three cores: 1,875 of the fleet's writes a second, `--chunk-bytes 1MiB --backlog-bytes 96MiB`, and 18 s of each phase. At that size the spill keeps up, so this shows only who uploads.

| chunks that the leader put | before | after |
|---|---|---|
| with puts of 2 s | 110 of 158 | 2 of 151 |
| after a kill, with one follower left | 192 of 204 | 37 of 183 |

## What we got wrong

- **The first version also counted the spill at an eighth.** A narrow link makes the head slow too, so it passed for a slow bucket, and `TestWritesThatOutrunAWorkingBucketStillWait` failed. A spilled chunk now always counts whole.
  Such a link can still pass for one while its chunks are little larger than its heads. The backlog's memory stays within the limit then, but its size does not.
- We expected the backlog's limit to be all of it. The window was as much.

## What is left

- A head that takes a second longer than twice the last is still taken for the start of an outage, so a few seconds are spilled as the bucket turns slow. So is what passes half of the memory after a kill.
- A call to a peer ends after 5 s of silence. With puts of over 4.5 s the leader uploads by itself.
- A follower uploads a spilled chunk only if its own file ends where the leader's does.
- [Page 1570](1570-ten-times-through-a-stall.md) has the runs at 30,000 writes a second.
