# Five mistakes went uncaught, and a drain was too slow

Decision: the measure of memory follows arrays, and has a story of its own. The least pace of a drain is 32 MiB a second, whatever the other settings. No mistake was dropped. 2027-01-08.

## The measure of memory was blind

b5363ba2 put the log in pages, which are pointers to arrays. The walk that measures memory followed slices, but not arrays. From then on it saw none of the log, in the seeds as in the stories,
and four mistakes passed: "uploads keep spilled records in memory", "the recent log ignores replaced values", "the backlog ignores replaced values" and "a follower that cannot spill goes on taking entries".

With arrays followed, the same stories catch all four, and the shipped code is within the same limits. `TestTheMeasureOfMemorySeesTheLog` names the cause if the walk goes blind again, also under `-short`, which runs no mistakes.

## A story that looked only at a consequence

With "a follower that has lost the leader speaks unasked", a deaf node gets its vote back for a second. The story required only that the leader stays. At 2abf5f77 the deaf node took over within that second.
At 2dfa8e0b it did so in none of 100 tellings, though it can still: it need only read the head in time. The story keeps that requirement, and also requires at every tick that the node does not vote again.

## The drain

`TestWritesGoOnThroughFiveHoursWithoutTheBucket` failed: its backlog did not drain within a minute. The least pace of [552](552-pacing-a-drain.md) was two chunks in each flush interval. That is the documented 32 MiB a second
only with the largest chunks and a flush each second. A small node has smaller chunks, and a single node with a bucket flushes every 4 s. So these kept writes on their disks alone for several times as long as the manual says.

| option | verdict |
|---|---|
| give the story longer | no: the pace was wrong, and the story right |
| no pace for small backlogs | a second rule, with a threshold to choose |
| a pace of its own, `DrainBytes` | taken: what a drain costs the disk and the processors depends on neither setting |

The five-hour story is unchanged. The seeds and `TestADrainOnAFastLinkKeepsAnEvenPace` scale `DrainBytes` down, as they do the other sizes, to the pace that they had. What the faster drain does to the latency of a small node was not measured.
