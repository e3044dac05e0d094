# Cleaning the cache evenly

Decision: a sweep keeps pace with the writes, values are sorted by how long they may last, and garbage uses the room that the disk has. 2027-01-10.

All nodes count the same bytes, so they swept in the same second, as fast as they could. The goal was an even load, and 0.3 copies of each value, which with the log and the cache makes 2.3 writes.

## Copies

These are copies for each new byte, in **a simulation** of the target's keys at a tenth of their number, over thirty turnovers. The heading has what is new at a marking, and the garbage that a sweep leaves, as shares of what is live.

| | 0.24, 0.25 | 0.12, 0.37 | 0.12, 0.5 | 0.06, 0.16 |
|---|---|---|---|---|
| the emptiest first, as before | **0.73** | 0.73 | 0.60 | 1.49 |
| garbage for each copy, times the values' age | 1.13 | 0.86 | 0.64 | 2.09 |
| times the root of the segment's age | 0.66 | 0.56 | 0.44 | 1.21 |
| that, with two generations of survivors | 0.64 | 0.54 | 0.43 | 1.17 |
| that root, with new values in two kinds of segment | 0.51 | 0.42 | 0.31 | 0.99 |
| and in three | 0.47 | 0.39 | **0.28** | 0.94 |
| three kinds, and the emptiest first | 0.52 | 0.49 | 0.38 | 1.12 |

A value's kind is guessed from how long the one before it lasted. The textbook's rule, by the values' age, was worse than none. With even keys the kinds gain nothing, and the second column is 0.86.

So the goal takes about 1.6 times the live bytes: 14 GB on a disk of 25. **With 18 GB there, it is about 0.9, and the goal is missed.** No real run has been long enough to confirm either.

## Pace

A sweep is spread over three quarters of the writes that make the next marking due. It hurries if that is due, or the disk is short. One sync serves eight deletions.

| not built | why |
|---|---|
| One voter at a time | It needs a message, and an even load has no peak to take turns at. |
| Using segments again | No stall was traced to a deletion. |
| Not caching values that die within seconds | It would halve the cache's writes. But lists, lagging watchers and the checkpoint count on every value having been put. |
