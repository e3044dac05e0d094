# Small tails inside the head

Without voters, as on a single node, a write was confirmed by two puts in a row: its chunk, then the head that names it.
It also waited for whichever head was in flight. At ten writes a second that came to 500 ms, nearly three of the
emulator's puts (50-300 ms, mean 175). The alternative is to put a few writes in the head itself.

Both were built. *Chunk, then head* is how everything works at 949feb9, and is still the way for what does not fit;
f988821 ("protocol, archive: in bucket mode, confirm a few writes by carrying their chunk in the head") adds the other.
Three runs of each, with seeds 1 to 3, side by side on a busy machine (the emulator's latency dwarfs the rest):

    go run ./bench compare --systems cairn --rows steady --nodes 1 --replicas 1 --scale 0.02 --rate 10 \
        --warm-up 3s --duration 120s --seed 1        # for 3,000 a second: --scale 0.1 --duration 30s

| writes a second | | confirm p50, ms | confirm p99, ms | puts a second | S3, $ a month |
|---|---|---|---|---|---|
| 1 | chunk, then head | 382, 375, 375 | 589, 653, 880 | 2.1 | 28 |
| | **in the head** | 221, 219, 212 | 533, 506, 580 | 2.0 | 27 |
| 10 | chunk, then head | 499, 497, 485 | 975, 1,096, 919 | 14.5 | 191 |
| | **in the head** | 283, 298, 285 | 662, 939, 659 | 10.5 | 139 |
| 30 | chunk, then head | 515, 527, 500 | 1,083, 1,177, 1,022 | 22.6 | 298 |
| | **in the head** | 342, 364, 328 | 834, 1,027, 802 | 11.2 | 148 |
| 100 | chunk, then head | 521, 538, 511 | 1,091, 1,180, 1,105 | 24.9 | 328 |
| | **in the head** | 478, 503, 495 | 1,041, 1,214, 1,089 | 13.4 | 177 |
| 3,000 | chunk, then head | 599, 591, 563 | 8,638, 9,206, 8,424 | 19.2 | 254 |
| | **in the head** | 559, 545, 561 | 7,439, 6,959, 8,755 | 20.9 | 276 |

Puts and dollars are medians. The head wins by two fifths up to ten writes a second, and the gain is gone by a hundred,
when these 4 KB writes no longer fit. The tail gains less than the median: a failed put or a large value costs what it
did. Requests fall too, since a chunk is cut for each head instead of every 50 ms.

**3,000 writes a second hold either way, but not on one key.** Both confirmed about 2,900 a second within the 30 s, and
all the rest afterwards, with no failures. The p99 of seconds comes with over 50,000 lost compares: a compare-and-set
that takes half a second can replace a key twice a second, the busiest keys are offered nearly three, and their writers
fall ever further behind. That also stretches the run, so this row understates its puts. Bucket mode is no place for hot
keys.

## How it stays small

A separate "tail" field would have been a second kind of history for restore, watches, the keeper, verify and inspect to
know of. Instead an [inline chunk](../docs/reference/formats/bucket.md#inline-chunks) is an ordinary chunk whose object the head
carries. Readers meet it in one function, `Archive.read`. The keeper uploads the object when it folds the chunk into an
index, which it did anyway, so there is no new kind of change to the head, and a new leader inherits inline chunks with
nothing to do. The price is one object for each head, as before; merging them would save puts, and move chunk boundaries
under readers.

Followers get the head whole, because a takeover puts the copy that was streamed. So it carries 128 KiB at most, only
without voters, and is folded as soon as there are some.

The sweep needed care. An inline chunk's object must count as named, or one uploaded by a fold that then failed would be
condemned, and deleted after the next fold relied on it. Yet it must not be reported missing.

The first version left inline chunks in the head after a clean stop. An end-to-end test that tampers with a stopped
cluster's format 1 head failed on that, and it would also have barred the way back to an older build. The last node now
uploads them before it releases the lease.
