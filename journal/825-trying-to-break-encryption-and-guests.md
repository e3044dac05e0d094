# Trying to break encryption, guests and long lists

Someone who wrote none of the code since 7ad19406 read it for suspicions, and tried each with real processes.

## What broke

**A late put brought a retired key back.** The emulator failed three puts in ten, and landed them 25 s later. The leader repeated them, the key was changed with `--delete-grace 1s`, and `cairn verify` passed with the new key alone.
Then the first attempts landed, and a chunk that the head names needed the old key again. The guide would have had that destroyed by then.

| option | |
|---|---|
| Wait longer | No wait is long enough. Not built. |
| Have the leader's checker rewrite what it finds | It works only while some process remembers the key. Not built. |
| **Give every put of an encrypted object a condition** | Chosen. A late one can then only make an object that nobody names. A put that is repeated after a lost reply costs two more requests. That was not timed. |

The same run then passed. Until it is swept, such an orphan can still make `cairn recover` ask for the old key. The error names the object. That was not tried.

**The whole bucket was rewritten under a key that no file had.** The old file was put back just after the switch, as a rollback of a deployment would. The nodes reported trouble, and the leader went on to retire the old key.
It now waits until every file has the new one. Writes since the switch still need that, and the guide says so. A file that is put back in the middle of the rewrite does not stop it.
Turning back by itself was not built: a stale file could then bring back a key that had leaked.

**A head from before a change of key was called a wrong key,** by the nodes and by `cairn recover`, with no way out once that key was gone. They now say that it was rolled back, and what to do. That loses no write.

**An encrypted cluster was made beside plain objects.** A restore that had been begun without the key, and run again with it, left the first run's objects for ever. It is now refused.

The guide also let a new backup begin before the rewrite had ended, which would have copied objects under the old key.

## What held

- A wrong or missing key, an empty variable, a key from a pipe, and nine ways of saving the file.
- A change of key on an idle cluster, on a single node, with three chunks cut short, during `import --follow` from a real etcd, and under `backup --follow`. A read-only node that lacked the key logged that, and stayed ready.
- A head lost in the middle of a change. With either key alone `cairn recover` refused, even with `--accept-loss`. With both it kept every write.
- Two of five nodes away, one with 599 chunks of backlog under the old key. The change waited ten minutes. Their return was tried in a build that waits ten seconds.
  Afterwards no object had the old key's id, and its 1,858 sections had as many nonces.
- No bucket, backup or disk that was searched showed a key, a value, a user or a password's hash. `set-aside/` and temporary files were checked only by reading the code.
- Eight stories of an encrypted guest: without its cache of values, down since before the outage, restarted, stopped, in a change of key, and as the only disk left, with and without the head.
  Its lists at four revisions, and its watch with previous values, equalled the leader's. A guest that is told to stop takes 20 s, and exits with an error.
- Lists of 70 s on three nodes, under 10,387 writes and a change of key, beside 8,777 locks and 149 snapshots. Every page and hash was right, and no lock had two holders.
- Nothing writes to a version that a state holds, so those that the collector takes for plain bytes point only into themselves. This is from reading, and from the last run below.

## The promise check

| seed | with | writes | |
|---|---|---|---|
| 82501 | `--encrypt --churn --secure`, succession, ten faults | 124,053 | `fencing` broke, by the three requests of a new process's probe. That is [the checker's own mistake](800-encryption.md#under-faults), before its fix |
| 82502 | the plan `upgrade`, from f87f8f7 | | passed |
| 82503 | as the first, with two proxies, guests and *flood* | 145,733 | `renewed` broke once: see below |
| 82504 | `--encrypt --churn`, late puts and lost replies, after the fixes | 95,773 | passed |
| 82505 | `--encrypt`, succession, *flood* and `GODEBUG=clobberfree=1`, on df598539 | 100,866 | passed |

In *flood* one renewal took 6 s, on a machine with a load of 60, and was answered with 9 s of 10. [The guarantees](../docs/guide/guarantees.md) allow that when trips to the leader keep taking over 2.3 s, but the rule demands the whole TTL.
The node's trips are not in the history, so that cause is likely and not shown. Neither the rule nor the code was changed, and the run was not repeated.

## The tests that changed

The archive's tests were compared token by token, apart from the names that its split changed. None has gone or lost an assertion. The others were read.

- `TestTheRequestsKeptAreBounded` and its neighbour allow 1,111,111 where they allowed a million, and demand a million where they demanded 900,000 or less. That is the promise.
- `fencing` passes over only probes, and only after the stopped process was killed.
- `TestTheSeedsReachTheSpill` demands the same shares of four times the seeds. The stories of inlets count entries appended instead of entries shown, with the same margin.
- **Three planted mistakes now take out a second rule too,** which hides the first. So no planted mistake shows that these are needed alone: that an idle leader's heartbeats are not relayed,
  that the head is not put while a record tells of a later one, and that an heir which has lost its turn stands back. Their stories are unchanged.
