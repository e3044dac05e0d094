A small node keeps up to 384 MiB in reserve, and so has a smaller quota and backlog. 2027-01-05. Stands.

# A small node's reserve

[Page 160](160-what-the-budget-missed.md#all-of-it-at-once) left this story failing on memory, and guessed that garbage was the cause:

    go test ./test/faults -v -run SmallNodes -full

A throwaway build logged the runtime's metrics every 20 ms, and wrote a heap profile at each new peak. The guess was wrong. At the highest peak,
609 MiB resident, 529 MiB were live, and the collector's limit was 428. The profiles of eight peaks agreed:

| what | MiB |
|---|---|
| the store, which had filled again | 135 to 185 |
| the deletion's block, decoded once | 111 to 114 |
| its chunk, compressed | 28, and once two copies |
| entries in the backlog and the recent records | 40 to 105 |
| all other buffers of readers, clients and the log | about 50 to 100 |
| beyond the live heap: the executable, stacks, partly used spans and the runtime's tables | about 75 |

So the budget did not add up. It allowed for two copies of the data and 192 MiB for all the rest, and under load the rest is about 300 MiB.

| quota, MiB | backlog, MiB | the highest node in each run, MiB |
|---|---|---|
| 140, as it was | 64, as it was | 582, 596, 605: all fail |
| 140 | 32 | 590: fails |
| 112 | 32 | 508 |
| 90 | 64 | 467, 467, 457, 478, 498 |
| 90 | 32 | 467, 463, 465, 443 |

We took the last row. The machine was busy throughout, and most runs shared it with two or three others. About 440 is where the collector's limit holds a node anyway.

The reserve is now three fifths of the memory, between 192 and 384 MiB, and a node of under 1 GiB has half the backlog.

| memory | quota before | after |
|---|---|---|
| 256 MiB | 28 MiB | 28 MiB |
| 512 MiB | 140 MiB | 90 MiB |
| 1 GiB | 364 MiB | 280 MiB |
| 12 GiB | 5,292 MiB | 5,208 MiB |

**The node takes no less memory for the same data.** It lets in less. The story is unchanged, but it fills a node to its quota, so what it deletes has shrunk too.
An operator who sets the old quota by hand is warned at start.

## What was not built

- Decoding a huge deletion a piece at a time, as it is sent, would remove the second copy and win the quota back. It changes events, records and the server's writes together.
- Holding a reader back until the heap has room for its block does not help when the store fills afterwards, which one of the peaks showed.

## What is still not covered

- Only 512 MiB is tested this way. By the sums above, a node of 256 MiB does not fit, nor does a large one that deletes nearly all its data and fills again during the replay.
- Readers take turns with a chunk only above 32 MiB, whatever the memory. Below that, each reader that waits to decode it may hold a copy.
