# 475. An attempt to break the settings, the blocks, the repairs and the recovery

Someone who wrote none of [405](405-settings-belong-to-the-cluster.md) to [417](417-files-as-backups-leave-them.md) read their changes, and then made an operator's mistakes with the real binary. 2027-01-08.

The load was four writers of new keys, of 10 bytes to 20 kB, at up to 160 a second. A check read every confirmed key with its revision and value, and watched from revision 2 for gaps.
Each story ran once, on three processes and the emulator, on a busy machine. "Upgraded" means that v0.2.0 wrote the bucket and the disks. No story lost a confirmed write or skipped an event.

## What broke

| fault | cause | the fix, and its test |
|---|---|---|
| Restore `prod` to `prod-2`, delete `prod` but for `revisions`, as the manual says, and later restore or import into `prod`. Every cluster of the family then left it, and would have run on into the others' blocks. | The restore overwrote the family's ledger with one whose home was itself. The import gave it a new family id. | A home stays one, under its id. `TestAFamilyOutlivesANewClusterInThePrefixThatHasItsLedger` showed shared revisions both ways. |
| An import that failed 60 times started at 1.4 × 10^14. | Each attempt took a large block before its upload. | It takes the block afterwards. `TestAnImportThatIsRunAgainAndAgainUsesUpNoRevisions`. |
| Everything but the head was deleted. The nodes repaired the data, all stopped with 0 after 40 s, and none would start. | The identity is mended only after up to 90 s, and a stop did not look at it. | The node that releases the lease mends it. A new story of `TestNodesThatStopFirstRepairDamageThatNobodyHadNoticed`. |
| `zstd --long=31` was refused, and a zip with a password was called corrupt. | | The first is read, and the second named. New rows in the tests of packing. |

## What held

| tried | result |
|---|---|
| Upgraded, with `--retention 0`. The first node back asks for 2 s and one replica, and leads alone; again after the others have come and gone. | All history was kept, and the status named the flags. |
| `--replicas` 3, 1, 5, 2, 3 by rolling restarts under load, with the leader killed within a second of each last restart's readiness. | Each change took effect. |
| Upgraded after a crash. All chunks, indexes and snapshots are deleted twice under load, and again just before a rolling restart onto empty disks. | Every key came back from the bucket alone. History from before the upgrade was in no node's memory, and watches of it were refused. |
| The same deletion just before all nodes stop: three times under load, once with a node dead and the records gone, once on a single node. A snapshot overwritten at its own size. | Each stop repaired the bucket, and exited with 0. |
| The same deletion with a retention of 15 s. | The floor rose past the damage, and the bucket levelled off. |
| The whole prefix is emptied, `cairn init` is run, and the nodes are stopped. | `init` refused, since the halted nodes had written their records again. Each node exited with 1 and saved its keys. An import of such a file had them all. |
| Rolling and whole restarts under load, with no delete grace and constant snapshots. | 18 stops exited with 0, and no node reported damage. |
| The bucket is paused for 25 s, then all nodes for 20 s. | No node saved its log. |
| The leader and a follower are paused for 22 s. | The third sealed and saved its log, as designed. A write succeeded 0.8 s after they woke. |
| Upgraded after a crash, with two disks gone. Later the head is deleted under load. | Both recoveries kept everything. |
| A log that was saved in a stall, after which the cluster went on, and crashed. | It did not count, and its node was named. |
| A leader's own jump under load: alone, and followed within a second by a crash of all, by a lost head, or by two lost voters. | Each time `verify`, `inspect`, a read-only node and a restore to before the jump were right. A restore into the hole was refused. |
| A restore of a running v0.2.0 cluster, through an endpoint that denies puts, and directly. Snapshots from a read-only node, and with the bucket down. | All worked. The first warned, and the last took 7 s. |
| Upgraded, with the head and all records deleted. | Refused for its format until a node had started on its disk, and then until the last leader was named. We did not finish that recovery. |
| A real etcd's snapshot and database, bare and in seven packings, cut at 8,564 lengths in all, with `--allow-no-hash`. | None gave other keys or values. Those that were read had lost only the hash, or what follows the file in a tar. |
| 37 files that were packed, mangled or of the wrong kind, and a pipe. | Read, or refused, but for the two faults above. A gzip with zeros after it, a zip that uses bzip2 and a tar of Version 7 are refused. |
| Every flag of v0.2.0's commands. | None is gone. Five of `recover` do nothing, as the changelog says. |

Of the outside scripts, those on one node's retention, an expired snapshot and a zipped snapshot now pass. The one on 15 digits takes the difference of two imports for the pace of a clock. Imports are now random, so its verdict means nothing: they started at 4.0 × 10^12 and 2.6 × 10^12.

## What we saw and left

- **Imports, and restores of a source that can only be read, are kept apart by chance.** 406 says why no design can do better. Such moves also cost 5 × 10^12 to 10^13 each, so ten to twenty in a row pass 10^14. A narrower spread would buy a few more, and make a meeting likelier. The manual now gives the figures.
- **A restored cluster leaves its family for good at the first failure to reach its home.** We thought of waiting out errors that may pass. But `AccessDenied` is one of those, and under the policy that we recommend every snapshot would then wait for seconds.
- **A recovery that fails at its last put still uses up a block.** It cannot take the same one again, since that put may have landed and been undone.
- **A database with no hash, of the right length, whose tail is zeros** is imported if those pages held only a value. Real values may end in zeros, so a refusal could shut out a sound file in a disaster. The manual names the case.
- **A head that is rebuilt with every record gone** knows of no other node, so the first node's periods hold at once. The recovery has compacted everything, so this can shorten only the reach of a restore. This is from reading.
- **Lost chunks are not made again from a node's log on disk,** only from its memory or its cache.

One wrong guess: that a stop would pass over a deleted chunk while the head still carried it, and then drop it from the head. It is uploaded again first.

Nothing here ran at full size, with TLS or users, or on a real store.
