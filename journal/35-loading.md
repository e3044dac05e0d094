# Loading, and the first touch of memory

Loading 4 GB took 15 to 18 s, against a goal of 12. No core was full and neither was the disk. The loader keeps 512
writes in flight, so its rate is set by the sum of the stages that each passes through, one goroutine after another.

    go run ./bench compare --systems cairn --rows steady --cairn-flag=--enable-pprof

An execution trace of one second said how busy each stage was. The log's was at 60%, two thirds of it compressing.
After that was mended, a follower's reader of the leader's stream was at 75%, and its profile was mostly `memmove` and
`memclr`, far more than the bytes could explain.

## Six milliseconds for a page

They were page faults. The heap [grows into huge pages](04-a-leaders-death.md), and a small program that touches 2 GB of
them measured **5.9 ms for each** at the median. This is a virtual machine, and it seems that its host has to find the
memory too. That was a third of a follower's CPU time, and it fell on whoever allocated next: usually the replica's step,
with every other write waiting behind it.

It does not end with the loading. Until its next collection the heap goes on growing by some twenty huge pages a second,
which is just when the steady load is measured. It may be why [no collection at all](03-the-slowest-writes.md) was worse
than some, and why a machine's first run is its worst.

Package `governor` now asks the kernel (`MADV_POPULATE_WRITE`) for the 64 to 256 MB just above the heap, from goroutines
of its own (aad7567). One run each, back to back:

| | loading, s | steady p50, ms | p99 | p99.9 | a node's memory, GB |
|---|---|---|---|---|---|
| without | 17.6 | 1.62 | 9.68 | 15.4 | 6.36 |
| with | 14.8 | 1.35 | 4.85 | 29.2 | 6.62 |

Touching the pages would have done the same, but a goroutine that is in a page fault holds up a collection, and one
in a system call does not.

Go does not say where its heap ends, so that is worked out from its size. The first version was once 2.3 GB out: a restore
allocated that much while the address space was being reserved, all of it far above the rest, and the node peaked at
8.8 GB. Such memory is now left out of the sum (dc53fef), and the same run peaked at 6.7 GB.

## The other stages

Half the size (`--scale 0.5 --rows=`), on a machine with a load average over 20, where the relay took 2.5 s.
All but the first row were throwaway patches or flags. Only differences of a second mean anything.

| | s |
|---|---|
| **a large batch of the log compressed in four pieces at once** (ada86d6) | 6.6, 8.1 |
| in one piece | 7.6 |
| not at all | 6.9 |
| the leader's steps cut from 1 ms to a quarter, and to a tenth | 6.8, 7.0; 6.6 |
| a quarter, and messages of 128 KB at most | 6.7 |
| `--peer-compression=false` | 6.2 |

The pieces join into one s2 block, so the log's format is as it was. They took the log's goroutine from running 40% of the
time to 20%; these runs are too few to show that in the total. We expected smaller batches to let the stages
overlap, and they did nothing.

## Where it stands

Alternating with the build from before all this (8aa8927), which also lacks that day's other work on the server and the
streams between nodes:

| | before | after |
|---|---|---|
| half the size, s | 8.4, 8.2, 8.5, 8.8, 8.6 | 6.2, 6.8, 6.7, 7.2, 6.7 |
| full size, load average 23 to 36, s | 14.6, 22.4 | 19.2, 15.5, 17.1 |
| full size, single runs at other times, s | 17.7 | 12.4 |

So it is about a fifth faster, and near the goal on a quiet machine; the busy one's figures say nothing. No stage is much over 60%
busy now. What is left is that each byte is compressed five or six times (on its way to the leader, for the followers, for three logs and
for the chunk) and that the kernel must still supply 17 GB. Compressing an entry once, where it is made, would change
three formats, and was not tried.
