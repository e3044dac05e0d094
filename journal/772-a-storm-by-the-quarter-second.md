# 772. A storm by the quarter second

Decision: nothing was changed. 2027-01-08. The goal, a write's p99 of at most three times the calm one, is still missed at four times the fleet.

[661](661-a-pass-that-never-reached-memory.md) saw a p99 of 286 ms while 200,000 watchers replayed, and did not trace it. **It did not come again.** That generator kept redialling the dead node, which is our guess at the difference.
Each row is one run, on 32 cores that ran nothing else. The host held back the processors most in the two rows "as it is", for 32 and 25 core-seconds against 2 to 7, which flatters the other three.

    go run ./bench storm --parts storm --warm-up 1s --calm 3s --no-disk-check --cairn-flag=--snapshot-bytes=20000000000 --tasks 4 --scale 4 --history 100s

| history | | calm p99, ms | storm's median; p99; worst, ms | caught up, s |
|---|---|---|---|---|
| 100 s | as it is | 7.6 | 5.0; **55**; 204 | 11.6 |
| 100 s | the generator collects no garbage in the storm | 6.6 | 4.1; 45; 184 | 11.0 |
| 50 s | as it is | 10 | 3.8; 51; 190 | 9.8 |
| 50 s | nodes have 24 processors throughout, in place of 8 or 16 | 10 | 4.2; 26; 76 | 9.7 |
| 50 s | only two resumed watchers search the index at once, and yield; only scans of up to 32 MiB are cached | 7.2 | 3.7; 19; 53 | 9.8 |

## Where the p99 is

A storm of 11 s has its p99 set by its worst tenth of a second. Most stretches had a p99 of 10 to 25 ms, with 20 to 22 of the 32 cores busy. The rest:

- **The second in which 12,000 connections open** had quarters of 14 to 76 ms, in every variant.
- **The generator's one collection** fell in the worst quarter second, or next to it, in all four runs that had one. It took 53 to 80 ms, and the generator sent its own requests 25 to 76 ms late.
  It cost 120 and 150 ms where it came in mid-replay, and under 50 where it came in the first second. That luck is enough to explain the last two rows.
- **Without it** one second in mid-replay still had 71 ms, with the generator 20 ms late. We did not find why. Each node collects every 1 to 5 s, for 66 to 199 ms.

Reads were about as slow as writes in each bad stretch, so it is the processors and not the log's disk.

**The wrong guesses** were that the governor is too slow to add processors, and that new watchers crowd out the writes. Neither remedy changed the first second much. They are in
"watch, bench: try pacing resumed watchers, and trace a storm by the quarter second". These scans were probably too long to be cached either way, so [255](255-what-slows-writes-in-a-storm.md)'s lower limit is still untried here, and not ported.

With 50 s of history the latecomers took 7.4 s, against 1 s. They were within a sixteenth of the crowd's distance, so we believe that they shared its pass.

## Without spare processors

We also ran 40 s of history on a machine whose load rose to 88, where the nodes got 5.6 cores and the generator 3. The leader stayed and every event was right, but catching up took 66 s, the median write 418 ms and the p99 17 s.
Compare-and-sets lost their races twice for each that won. Replay yields to writes but does not stop for them: [256](256-replay-follows-the-writes.md) has the throttle that was tried.
Only nodes and clients on separate machines can say how much of the p99 is Cairn's.
