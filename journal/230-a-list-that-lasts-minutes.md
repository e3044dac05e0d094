*From a branch that never landed. Not ported.*

# A list that lasts minutes

Decision: a list keeps its state for as long as that is measured to be cheap, and pins are the one way to keep a replaced value. 2027-01-05. Stands.

## The problem

A paged list of 6,000,000 keys [never finished](215-six-million-keys.md). Lists had since been made to keep their state, and we guessed that this had
mended it. It had not. A state was charged about 950 bytes for every later write, and dropped at twice `--recent-bytes`: after 94 s at 12,000 writes a second.
From then on each page waited for the bucket. A list that did keep its state put off every sweep, and lost its values after five minutes all the same.

There were also three ways to keep a replaced value in the cache. Watchers and lists each delayed the sweep, and a snapshot made a list of all its values.

## The choice

Two states share every node of the tree that no write has touched. `State.NotIn` walks only the rest, and so yields both what an old state needs of the
cache and what it keeps of the heap. With that, nobody delays a sweep. A pin names versions, and each marking keeps them. A snapshot's pin is its state, less the
keys that it has written. The old estimate remains only to say when to measure.

| 6,000,000 keys, written evenly | versions replaced | `NotIn` says, MiB | it takes, on a busy machine |
|---|---|---|---|
| 100,000 writes later | 99,000 | 43 | 0.2 s |
| 1,000,000 | 921,000 | 239 | 1.5 s |
| 4,000,000 | 2,919,000 | 568, and the heap shrank by 543 | 3.6 s |

The estimate for the last row was 3,600 MiB. We turned down two other ways without building them:

- **Noting each replaced version as it is published.** That is work in the step, and a pin that is made a moment late must catch up.
- **Walking each old state whole.** A marking would take 6 to 12 s more for every list.

## What it gave

Three nodes of 1 GiB held 600,000 keys of 1.7 KB on average, which is about the memory for each key that ten times the fleet has. They shared 16 cores with
the generator, and the disk with other work. The pause makes 1,200 pages last a minute at least. Each row is one run.

    go run ./bench load --endpoints ... --task-share 0.25 --rate 10000 --then 10000 --duration 15s --list-after 1ms --list-pause 50ms

| | the list | reads of the bucket | confirm p99 before it; during it |
|---|---|---|---|
| before | had not ended after 165 s | 20,071 | 83 ms; not reported |
| after | 72 s, or 10 ms a page | 42, and none for a value | 35 ms; 34 ms |
| after, with no pause, and 10 s before it | 14.7 s | 45, and none for a value | 30 ms; 43 ms |

## What is left

- It was not run at 6,000,000 keys. By the table, a node of 12 GiB keeps a list's state until three to four million keys have changed, or for about three minutes at
  30,000 even writes a second. Lists at other revisions share that room. A list that outlasts it is as slow as before.
- A list's values take room on the disk, up to a copy of the data. They give way when the cache is full.
- A refill still holds up the next marking.
