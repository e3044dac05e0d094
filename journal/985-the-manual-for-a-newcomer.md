# 985. The manual, for an engineer who is new to Cairn

**The problem.** The manual had grown past 100,000 words, and its pages mixed what an operator must do with every rule behind it. The page on recovery had 3,500 words, and the glossary about 100 terms.

| option | what came of it |
|---|---|
| Shorten the sentences. | Not tried. That is how the pages became riddles. |
| Delete the detail. | Not possible for most of it: the list of promises links to those limits, and a limit that no page states is a stronger promise than the code keeps. |
| Keep the steps in the guides, and move rules and limits to the reference. | Chosen. |

| pages | words before | after | moved to the reference or the design |
|---|---|---|---|
| the glossary, now the concepts | 2,842 | 855 | 1,970 |
| five runbooks | 8,205 | 3,990 | 3,356 |
| deploying, securing and migrating, seven pages | 6,597 | 5,699 | 370 |
| three guides for clients | 5,942 | 3,153 | 2,488 |

**The wrong guess** was that much of it was said twice. These pages fell from 23,600 words to 13,700, but 8,200 moved, so the whole fell by only 1,700. Whole sentences and commands take more words than the riddles did.
The goal of 30,000 therefore needs the product to have fewer cases, or the reference and the design to count apart.

The steps for an undo, a restore, lost voters, a lost head, a move and a prefix that was put back were followed with real nodes on a `file://` bucket. The other pages were checked against the generated reference and the old text only.

## Second reading

This compares docs/known-issues.md, as it was sorted by what it takes to meet each bug, with the page of v0.4.0.

Twenty-five tests that the old page named are on neither the new page nor the compatibility page. Twenty-three still exist and are no longer marked. The other two were seeds, which stories have replaced.
The reader read the endings of the pages of 16 dropped bugs, and did not run their tests. These were dropped or made milder, and are mended:

| bug | what was missing |
|---|---|
| F91 | On Cairn alone, python3-etcd3gw also falls silent after a lost right or a new password. The whole entry had moved to the faults that show on etcd too. |
| N22 | Without a saved log, a recovery still asks for the retired key or `--accept-loss`. |
| N17 | Killed nodes still save nothing while none has a current checkpoint. Only the page on damage said so. |
| N27 | No list of 40 GB has finished under writes once it has lost its place. |
| X6 | A garbage collection sets it off too, it can last for more than a minute, and stock clients go on meanwhile. |
| J16 | The second watch is told of damage only within a minute. |
| a large lease | One that was filled before v0.4.0 can take a small node past its memory too. |

The verdicts on the clients' faults are on their own pages: clients-E10, callers-4, callers-8, known-F91, known-F92 and known-F100.
