# Overload that levels off

Past its limit the cluster did less than at it ([56](56-what-gives-way.md)). There were two causes, and we had seen only one.

**A step took its whole inbox.** Under overload that was 500-860 ms of requests, with the acknowledgements and heartbeats
behind them, so a healthy leader was deposed and every follower sent its writes again.

**Stale compares fed on themselves.** On one machine there was no takeover, and it collapsed all the same: 377,000 failed
compares in a step of 270,000 writes. The busiest key takes some 25 writes a second at this load. Once a write waits in a
queue for longer than that key stays unchanged, it is sure to fail; its retry waits as long; and the losers pile up.
Making a queue fair or bounded does nothing about that.

## What we built

A write now only joins a line when it arrives (34f3838, "replica: decide writes from a line..."). A step takes in
everything else first, and then decides writes for a millisecond. At low load the line is empty, and the write is decided
in the step that brought it, as before. The bound is time and not a count, since one transaction may cost a thousand
times another.

A crowded line is served **from both ends by turns**. A retry is then as likely as not to be decided while its revision is
fresh. We did not build these two:

- *Newest first*, the usual cure. With a fixed number of clients the same few would be served for ever.
- *Refusing early*, to keep the line short. A refusal costs a node most of what a write does, and etcd's client does
  not retry it, so a mere burst would turn into errors. We refuse only after 1.5 s, which is before a follower would
  send the write again. A repeat is never refused: its first copy may have been applied.

Three nodes and the generator on 24 cores, 156,000 keys, 50,000 watchers, one run each. Writes confirmed a second, and p99
to the last watcher:

    go run ./bench load --tasks 12 --rate 10000 --then 20000,30000,45000 --duration 6s --endpoints ...

| offered | before | after |
|---|---|---|
| 10,000 | 10,004; 9 ms | 10,005; 13 ms |
| 20,000 | 19,928; 34 ms | 19,935; 39 ms |
| 30,000 | 26,958; 3,401 ms | 29,943; 110 ms |
| 45,000 | 23,488; 10,525 ms | 30,634; 7,138 ms |

Failed compares did not go away: at 45,000 there were still 361,000. They no longer crowd out the writes that can succeed.

With all 600,000 keys the same 24 cores are full sooner. At c5956b9, offered 20, 24, 27, 30 and 33 thousand a second, they confirmed
19.9, 23.8, 26.0, 26.2 and 25.4 thousand, with a p99 of 55, 179, 784, 2,584 and 3,923 ms. Beside other work on the machine, an offer
of 24 to 60 thousand gave 21.7 to 23.2. [On separate machines](runs/run-2027-01-05-separate-machines.md#ten-times-the-load) needless takeovers went from six to none.

## The tests, and two mistakes in making them

`TestOverloadLevelsOff` gives a simulated leader four times what it can decide. It fails if a step is unbounded, or the line is
served in order; a second story fails if a repeat is refused. Its first run found a real fault: turning old writes away
counted against the step's millisecond, so with enough of them nothing else was done.

The story itself was wrong twice before it was committed. It demanded answers for the background clients' writes, which give
up after as little as 50 ms. And it bounded the gap between confirmations through a last stretch in which, on one seed,
nobody wrote for 317 ms. It now keeps writing through that stretch, under the same bound.

## The step's own cost

Two fifths of a step went to one lookup in the tree, waiting for memory: each comparison follows three pointers
([23](23-the-tree.md) had guessed so). `Get` now loads all of a node's keys before it searches them, so that the waits overlap
(100c2cf). In a throwaway benchmark with 1.5 million keys in huge pages, a lookup went from 6.8 to 4.7 µs; in small pages
it gained nothing. It is still the largest part of a step. Keeping a few bytes of each key in its node is what to try next.
