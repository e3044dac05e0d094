# The target on nine machines

2027-01-10.

## The question

On one machine of 32 cores the target uses all the processors: 18 cores for three nodes, and 8 for the generator. Three nodes also share one disk, which holds a fifth of the 40 GB. So that machine cannot answer this:

**Do three voters and six light nodes, each with 8 cores and a disk of about 25 GB, hold all 40 GB at 30,000 writes a second with 500,000 watchers? If not, what binds first, and what does a killed leader cost?**

The smallest cluster that answers it is those nine, and four small machines for the bucket, which outgrows one disk.

## The machines

Nine virtual machines had 8 AMD EPYC cores, 32 GB of memory and 24 GB of free disk each, in three zones. Four small ones ran emulators behind `bench spread`. Their network was a tunnel with a round trip of at least 2 ms, which took
0.2 to 0.9 of a core on each. In every run one or two machines had 30% to 45% of their time withheld by their host.

```sh
cairn serve --zone ZONE --memory-bytes 20GiB --quota-backend-bytes 100GiB ...    # and --light on six
# beside light node N of 6, over loopback
bench load --target --stock-client=false --generators 6 --prefix /gN/ --scale 1.6667 --rate 100 --then 2500,5000,5000
```

This is kinder than `bench target` in one way, since each generator has hot keys of its own, at a sixth of the rate. It is harsher in another, since a generator shares its node's cores. One generator compacted. **No list ran.**

## The runs

The figures are the best and the worst generator's time to the last watcher, in ms.

| build | offered a second | median | p99 | generators that kept up |
|---|---|---|---|---|
| fa7b46c7, steps of 60 s | 15,000 | 17 to 30 | 161 to 844 | 6 |
| | 22,500 | 17 to 34 | 191 to 417 | 6 |
| | 30,000 | 35 to 84, and 6,900 | 500 to 1,678, and 37,000 | 5 |
| f035c308, `--direct-bytes 64MiB` | | | | void: one generator gave up while loading |
| 402a35ee, steps of 40 s | 600 | 8 to 14 | 27 to 54 | 6 |
| | 15,000 | 16 to 32 | 62 to 243 | 6 |
| | 30,000 | 29 to 91, and 5,400 and 10,800 | 151 to 872, and 7,800 to 27,000 | 3 |
| | 30,000, the 10 s after the leader was killed | 48 to 591, and 19,000 | 661 to 5,506, and 29,000 | 4 |

The first run passed all six audits. In the third, five passed. The sixth generator ended because its node had fallen so far behind that a watch was cancelled as compacted, which it was told. The gap in writes at the kill was 0.40 to 0.47 s.

## The answer

**The bytes now fit, and the p99 is missed.**

- All 6,000,000 keys and 40.8 GB loaded in about three minutes. A voter's disk held 16 GB then, and levelled off at 20.5. A light node's held 2 GB.
- At 30,000 a second the leader used about 4.2 cores, a voter 2.5 and a light node 3. So no node lacked processors. Building chunks was a third of the leader's time.
- These machines cannot show 25 ms: with next to no load, the p99 was already 27 to 54. That step stands in for the server with no store, whose events would all cross the tunnels.

**What binds first is a node whose stream is slower than the quorum's.** Every node must receive about 85 MB a second. Nothing slows the writers for one that does not, so it falls out of the leader's log, restores from the bucket, and falls out again every two or three seconds.
Its own clients' writes are confirmed only once it has caught up with them, so they time out, retry, and are refused. The logs show that for two of the generators that collapsed in the third run.
A bulk load through the other nodes does the same: in the second run one generator got 20 keys a second while the others got 5,000. In the third a voter lost its seat so, and a light node took it with no operator.

**A stall of a second or two can still start a collapse at one node.** The other generators that fell behind had nodes that stayed in the log. Their calls passed the 2 s timeout, and retries and refusals then kept them behind for 10 to 60 s, in the first run even with the leader idle.
That node's fair queue had let its window run away, which has been mended. The third run had that fix, and the cause there is not traced.

These are left to try, in this order:

1. Pace the leader, or at least its heaviest callers, by the slowest node that still serves clients, within a bound.
2. Count the leader's log in packed bytes. It holds 1.5 s of a bulk load, and would hold four times that.
3. Send a light node only the values that it has watchers for.
4. Trace that collapse, with a node's link held up for two seconds on one machine.
5. Answer a write without waiting for its node to catch up, where the response needs no state.

The runs also showed that a leader dropped its checkpoint while its cache held garbage, which has been mended.
