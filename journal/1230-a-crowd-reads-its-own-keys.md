# A crowd reads only its own keys

Decision: a replay with over 64 ranges skips each stretch that nobody in it watches and that has a sixteenth of the keys, if that leaves under half of them. 2027-01-10.

## The problem

At the target a light node replayed 41,000 revisions a second, while 30,000 were written ([1120](1120-the-whole-target-on-nine-machines.md)). A storm from 10,800,000 revisions back would so have taken a quarter of an hour.
With over 64 ranges a pass downloaded and unpacked every value, and made every previous one, though the node's watchers had only a sixth of the keys. Eight cores give it two decoders.

| option | |
|---|---|
| More decoders | That machine has no cores to spare, and a storm must not slow the writes. |
| Read exactly the union of the ranges | It may have thousands of pieces, which take a request each. Nearly every newcomer would make the pass turn back. |
| Read their longest common prefix | One watcher of a global key would undo it. |
| **Join the ranges across small gaps** | Chosen. The state counts the keys in a gap without visiting them, and at most 16 ranges are left. |

Only the last was built. If the ranges have half of the keys, the pass reads whole chunks as before, so the fleet's own storm is unchanged.

## What it gave

These are light nodes of 8 cores in [runs 1 and 2](1231-the-last-run-at-full-size.md), each beside a generator with 5,000 writes a second. Each got 11,905 more watchers, from up to 2,000,000 revisions back.

| | thousands of revisions a second | the pass took, s |
|---|---|---|
| every value: two nodes of run 1 | 41, 41 | 83, 84 |
| their own: three nodes of run 1, at the same time | 101, 91, 59 | 29, 33, 57 |
| their own: the six of run 2 | 74, 83, 77, 105, 121, 95 | 43, 41, 43, 34, 28, 40 |

The node with 59 had no idle time, since its generator was retrying writes that had been refused. So did one that had been down for two minutes, and then replayed 47,000 a second.
A pass still waits for history for 95% of its time. Its decoders then use 0.8 of a core, and it still reads the records of all keys.
