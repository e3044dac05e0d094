# 911: A second reading of the poll that 6209f082 lengthened

**The change.** `TestLostHistoryIsPutBackFromAFollowersMemory` runs `cairn verify` inside a poll. Each attempt had 5 s, and the poll two minutes.
Since [6209f082](bugs/bug-ci-a-poll-killed-verify.md), one run of the command may use what is left of the two minutes. The reader did not write it.

**Verdict: the old test was wrong, and the new one is as strict on what it claims.**

- The two conditions are the same: the node logs that it put back a chunk, and `cairn verify` exits with 0.
- The whole limit is the same two minutes, and begins at the same line. The workload and the fault are the same.
- What went is a limit of 5 s on one run of `cairn verify`. No promise or guide gives the command a time. The limit belongs to `cluster.Await`, and is meant for a probe.
- In one way it is stricter. A run of the command that hangs was killed and tried again, and now fails the test.

**Two runs,** with the race detector in the nodes and the command, on a busy machine:

| | result |
|---|---|
| the story, with each run of the command timed | It passed. The run that found the bucket sound took 6.4 s, so the old test would have killed it. An earlier run, of 3.2 s, did not pass. |
| a control: after the repair the nodes are killed, and the objects deleted again | It failed after its two minutes, with `an object in the bucket is damaged`. So the test still fails on a bucket that is not whole. |

**The same pattern elsewhere.** One test in test/e2e/retention_test.go runs `cairn inspect` under an attempt's 5 s. It has not been seen to fail, and was left alone.
