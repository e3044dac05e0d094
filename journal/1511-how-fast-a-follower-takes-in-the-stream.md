# How fast a follower takes in the stream

Decision: after 256 KiB that arrive together, a stream's reader leaves the step to another goroutine. Buffers that were made afresh are used again. A stream stays on one connection. 2027-01-10.

## The problem

A follower that is behind must take in well over twice the write rate, which is 30,000 a second at the target. And on nine machines the leader's collections make the p99, so its garbage counts.

## The measurement

Three nodes shared six cores, with their data in memory and no limit on their links. One follower was paused for 9 s of 12,000 puts a second, each 7,000 bytes of text. The load then stopped, and we timed how it took in those 108,000 entries.
The machine's load average was 70 to 110, so the times vary more than the builds do. The builds took turns, and each row adds to the one before.

| | thousands of entries a second | MB that the follower allocated |
|---|---|---|
| [with smaller batches](bugs/bug-catchup-C2-a-laggard-leaves-its-link-idle.md) | 81, 123, 81, 121 | 1,097 to 1,284 |
| the log compresses 256 KiB at a time, straight into its batch | 80, 102, 115, 102 | 643 to 661 |
| the reader leaves the step to another goroutine | 110, 113, 106, 114 | 630 to 666 |
| long batches are read into shared buffers | 101, 111, 92, 146 | 490 to 509 |

So it had 2.7 to 4 times the target's rate already. The first and last changes save garbage, and no time that shows. The reader's change won seven pairs of eight: in four more, 92 became 120, 109 became 126, 84 became 123, and 134 became 171.

**The roofline.** Each stage has one goroutine. In a profile of the first row, an entry cost these microseconds:

| the feeder packs, encrypts and sends | the reader decrypts and checks | the step | the log | the values |
|---|---|---|---|---|
| 4.8 | 3.6 | 4.1, about half of it on the reader's goroutine | 5.2 | 3.1 |

The slowest allows 190,000 a second, and the best run had 171,000. At the target's 70 MB a second, a link of 350 allows 150,000. A real disk was not timed.

## The garbage

These are shares of what was allocated on nine machines at 30,000 writes a second, before the changes. They are the most that each can gain there.

| now used again | the leader, % | a voter, % |
|---|---|---|
| the checkpoint's file, which grew from nothing each time | 3.0 | 9.6 |
| the answer to a call for values, and its first record | 5.2 | 2.2, for the answer |
| the log's aligned buffer, which each segment made anew | 1.6 | 2.6 |
| a batch of over 128 KiB, as it is read | 1.3 | 14.5 |
| the log's frames, before compression | 1.1 | up to 2.2 |

A small, calm store has few such batches, files or calls. With 50,000 keys and 12,000 puts a second, the leader allocated 241, 247 and 245 MB a second before, and 239, 234 and 239 after. The followers had 60 to 64, and then 57 to 64.
The cores did not differ. The worst second's p99 was 51, 111 and 95 ms before, and 72, 131 and 102 after. In `bench target` at a scale of 0.15 the p99 was 631 and 109 ms before, and 64 and 79 after. We take both for the machine's noise.

**What is left at the leader:** the entries themselves are 23%. Forwarded requests are 24% as frames and 9% decoded. They soon die, but the ledger of quotes and the line of writes both keep them, and nothing says when the last has let go.
Values that are read with a wait for the disk are 3%. Such a read may be abandoned, so it needs memory of its own.

## What failed, and what was not built

- **We blamed `packer.begin`** for the garbage in `makeRoom`, since it sizes its buffer at half. The callers in the profile were the checkpoint's, which never called it.
- **A quarter of the window in each write to the log,** so that acknowledgements come sooner. It took 110, 128, 84 and 134 thousand a second to 92, 109, 111 and 102. It was not kept.
- **Several connections for one stream.** With one, a voter that paused for 3 s on the nine machines had its seat back in 5 s. And batches must be read in order, since they share a zstd stream and the quotes. So a stall of any connection would stall all.

## A restart on a warm disk

The goal of 4 s at full size is still missed, and nothing was changed for it. At 10,000 writes a second, a node voted 3.6 s after its start with 1,500,000 keys, and 3.7 s with 35,000.
Its first 1.8 to 2 s were [the bucket's round trips](1033-what-a-restart-waits-for.md), beside which the checkpoint was loaded. With 6,000,000 keys, `BenchmarkRestart` takes 2.7 s for that load on six cores, and it took 6 s on the nine machines.
The writes that were missed meanwhile come on top. So 4 s needs both fewer round trips and a checkpoint that is used without decoding every key.
