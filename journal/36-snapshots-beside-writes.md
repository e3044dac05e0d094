# Do snapshots show in the writes' p99?

A first run said that they multiplied it by ten: 70 ms in the seconds around a snapshot's puts, and 7 ms otherwise. But
other work was using the machine, and a snapshot lasts most of a minute, so that compared two stretches of the
neighbours' day. Two more runs of 75 s gave 23.7 against 8.1 ms, and 9.8 against 9.1.

A snapshot works in bursts: four parts, and then a second's rest. So a throwaway patch to the benchmark counted a write
as "snapshotting" only if it was due from 80 ms before a part's put began (while it was compressed) to 30 ms after, and
as "deleting" for 200 ms after a delete began. Both kinds of write then share the same neighbours.

    go run ./bench retention --duration 60s --retention 20s --warm-up 1s --cairn-flag=--delete-grace=10s --cairn-flag=--restore-period=10s

| confirm p99, ms (writes) | snapshotting | deleting | otherwise |
|---|---|---|---|
| buffers used again (b7cc099), memory [ready beforehand](35-loading.md) | 6.21 (34,014) | 4.57 (1,199) | 6.15 (150,092) |
| and [giving way](47-giving-way.md) after each block (8d2b87b) | 5.89 (29,515) | 4.02 (1,184) | 5.46 (155,327) |

The bursts do not show, with or without giving way, which stays for machines with fewer idle cores. Compactions
ran throughout. We did not run the earlier code this way, so we cannot say how much of the first figure was real.

What this method cannot see is harm that outlasts a burst. We know of three kinds, and lessened each:

- **Garbage** brought the leader's next collection nearer. Parts no longer make any ([34](34-what-the-collector-marks.md)).
- **The state being written** kept alive every value replaced meanwhile, and more and more of a second tree. The writer
  now holds only a list of the keys that it has yet to write (161c0cd).
- **The meta**, about 30 MB of request ids, was compressed in one call that nothing can interrupt. A collection that
  began then would have stopped every write until it returned. Long sections are now compressed in pieces, which join
  into the same format. We reasoned this one, and never caught it happening.
