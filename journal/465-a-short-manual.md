# A short manual, apart from the records

## The problem

At v0.2.0 the README had 3,831 words, of which 2,656 were known issues. Its table of figures came from five commits, and the next paragraph corrected it.
The changelog had 6,000 words and no release. The list of promises had notes under its entries on how each had been weakened, and what had become of that.
Over half of the guide to watches was accounts of runs. There was no quickstart, glossary or table of contents.

## What was decided

| question | options | choice |
|---|---|---|
| Where do the records of runs go? | Delete them; keep them under docs/; move them here. | They are here as `run-*`, unchanged but for links. So are the old pages on performance and scaling, and the measurements of history. Their methods and limits went to docs/performance.md and docs/design/testing.md. |
| How is a promise with a note stated? | Rewrite it to fit today's behaviour; keep it at full strength. | Its words stay. A limit by design stands under it. A bug does not: the promise stands, and the known issues say that it is broken. Rewriting would have turned every open bug into a weaker promise. |
| Which figures does the README have? | The newest for each row; one commit for all. | One commit, beside etcd on the same machine. |
| What keeps the manual true? | Reading it again; tests. | test/house checks every test that a page names, and every function in the two walks through the code. |

The figures of v0.2.0 (f87f8f7) and etcd 3.7 are from an outside check of the release, as medians of three runs on one 32-core machine. We have neither its single runs nor its exact flags.

| | v0.2.0 | etcd 3.7 |
|---|---|---|
| steady p99 | 13 ms | 40 ms |
| across a killed leader | 0.71 s | 8.7 s |
| across a silent leader, through proxies | 1.07 s | |
| across a killed leader, with 2 s puts | 3.9 s | |
| cores of three nodes | 5.5 | 10.5 |
| most writes a second; most small ones | 23,600; 63,600 | 6,300; 9,100 |

[Our own runs of the same code](runs/run-2027-01-06-what-the-fixes-cost.md#the-last-commit) gave 11.7 ms and 0.62 s, but had no etcd beside them. The old README set those against etcd's 74 ms from another day,
and so seemed to meet the goal of a quarter of etcd's steady p99. Side by side, it is missed.

## What went wrong

The two walks through the code were taken from [the branch that never landed](301-the-house.md), whose layout we now share. Even so, 35 of their references to functions had the wrong name or file,
and they told of an admission queue and of compression that this code lacks. Nothing checks their prose or their constants.
