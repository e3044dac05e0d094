# The checkpoint, read and tried by somebody else

2027-01-10. A second reading of [the checkpoint](920-a-checkpoint-on-each-disk.md), and runs on real processes. No run gave a wrong answer or lost a confirmed write.
The machine's load was between 100 and 760, so sizes and verdicts can be trusted, and no latency can.

## What the reading found

| | ending |
|---|---|
| An outage of some minutes made a node drop its whole trail, also the part from its base to the head's tip. Killed nodes then needed the bucket's chunks again, just when a store is likeliest to have lost some. | The trail is cut at the tip, from where the backlog leads on. `TestALongOutageLeavesTheTrailThatLeadsToTheTip` |
| The keeper deleted every file in `checkpoint/` that it did not know. A data directory that already had a folder of that name lost its contents. The other caches delete only their own. | It deletes only names of its own form. `TestFilesThatSomebodyElsePutInTheFolderAreLeftAlone` |
| A disk that was too slow cost the checkpoint in silence, while the gauge still showed the stale files. | The node warns once. `TestACheckpointThatFallsBehindHoldsOnlySoMuchOfTheLog` |

Three gaps were read and not run. Each costs only the protection against a bucket that is damaged at the same time.

- When the log is written afresh, as after a failed write, entries that waited for the trail are only in memory for up to 10 s.
- A running node notices a file that has vanished, but not one that has rotted. An idle node keeps that until it restarts.
- A listing of the folder that takes over 3 s at the start counts as empty until the next start.

## The runs

| run | result |
|---|---|
| `promises`, seed 9731, `--churn`, 512 MiB: nine faults with kills of all, old disks, a head that is put back and an outage. Every few seconds a script flipped, cut or deleted a file of some checkpoint, or put in another node's or an older one | passed |
| Seed 9732, `--encrypt`: kills of all with lost disks and rotten logs, a rebuilt head, changes of key, a restore. No checkpoint showed the keys' prefix | **failed** `inherited`, see below. All other rules held |
| Seed 9733, with the script: rebuilt heads, restarts, two recoveries | **failed** `inherited` twice, in the same way. All other rules held |
| *rebuild-old-head* alone on v0.4.0, as a control | **failed** in the same way |
| The same on this build, with the corrected harness | passed |
| `test/power-cuts three`, seed 9735, 80 s, 512 MiB | passed, over 47,345 revisions |
| `test/promises/lone own`, seed 9734 | passed |
| Four power cuts of all nodes under load, each followed by the deletion of every chunk, index and snapshot | each time all were ready in 7 s, had the same keys and values, and took a snapshot |
| Six stories of a second failure beside the lost objects, and one of rotten objects | passed. Four are kept in `test/faults/checkpointloss_test.go` |
| A crash of v0.4.0, the upgrade, and another crash | the present keys and those of an old revision were the same on each node |
| Three nodes of 512 MiB at 1,500 writes a second for 150 s. One's `checkpoint/` was frozen for 50 s, while another's disk had 100 MB left. Then the bucket was out for 60 s | every answer was right. At most 430 MiB of memory, 113 MB of log (65 without the freeze) and 22 MB of checkpoint |
| Those nodes, killed, with every object deleted | they came back and took a snapshot. `cairn verify` named only the lost history. The script compared 3,000 keys: its read of the other 60,000 was refused as too large |
| One node of 512 MiB on `file://`, 2,500 writes a second for 70 s, killed, with every object deleted, and then with an empty data directory | the same keys and values each time. At most 268 MiB, 65 MB of log and 7 MB of checkpoint |

Whether the checkpoint's syncs slow the log's is still not measured.

## A test that was wrong

*rebuild-old-head* and *rebuild-missing-head* require that `recover` deletes no object. They work on a copy at another endpoint, so they also run `cairn adopt`, which replaces the identity's anchor, as it must.
The harness took that for a deletion by `recover`. It now excuses an anchor if another is in its place, and nothing else.

## Second reading of the change to the checker

It is as strict for data. It passes over a missing anchor only if another anchor is there, and `cairn adopt` is documented to replace that one object. Every other deletion still counts.

## The fault suite

One run of `test/faults` on four cores, with `-parallel 3`, was cut off by the 790 s that were left for it. By then 88 tests and subtests had passed and none had failed. The rest did not run.
The stories of the checkpoint passed in a run of their own, as did its searches in the simulation.
