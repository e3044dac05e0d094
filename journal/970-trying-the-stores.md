# Trying the repeats, the lookups and the chunks' folders

A second reading and a trial of [955](955-profiles-of-real-stores.md), [956](956-no-single-request-or-path.md) and [957](957-chunks-in-folders.md), by someone who wrote none of them. 2027-01-10.
The machine had a load of 200 to 900 on 32 cores. Trust the counts and the orders of events, and of the times only those that the emulator or a simulated clock set.

## Five faults, each with a test that failed first

| fault | fix |
|---|---|
| The impatient second lookup gave up on `store.ours.test` after 0.3 s, went on in the search list, and returned the address of `store.theirs.test`. Requests then went to another host. | `StrictErrors`. |
| On GCS a denial replaced the client before the new one had a token. With one kind of request denied and the source of tokens down, every request failed. | The new credentials must yield a token first. Azure has the same change, with no test of it. |
| Only successes taught the repeater what is usual. On a store with 2 s puts, a put of what is already there had an unanswered copy each time, so its failed condition came back as a stall for as long as copies could be paid for. | A failed condition and a missing object count as answers. |
| A copy that was throttled ended the slow request that it was to help, so the caller sent a third. | The first request is then awaited, and no more copies are sent. If it does hang, that costs the stall timeout. |
| Of 256 gets that hung at once, the last took 15 s. | A copy that is answered within 0.6 s is refunded. All end within 2 s. A store whose latency is random, with a mean of 2 s, still gets under a quarter more requests. |

No way was found for a copy to pass a guard, or to land over an object. One that lands after its object was deleted is the known late upload, which a retired key can read.
Repeats add an occasion for that: until now only a put that had failed could land late.

## The nodes that were stuck

They were stopping, or starting over after a recovery, and not starting. With 300 ms added to each sync by `strace`, a node of 585568fa was still there 10 s after SIGTERM and said "stuck".
Its goroutines showed `member.run` waiting for `Log.Prepare`, in a sync of a spare segment. After the fix of [966](966-a-stop-that-waited-for-the-disk.md) it stopped in 1 s.
Three other clusters' logs from those minutes say "stuck" too. No dump of the failed runs exists.

## A failover on the `gcs` profile

It took 1.29 to 1.48 s in three rounds. The emulator's log shows two waits, of which only the first is the store's.

1. The old leader put the head less than a second ago, so the bid waits for the rest of that second.
2. The bidder puts its record twice: the notice, and then the win. The second waits for a second after the first, and for longer if a follower's own put came just before them.
   In one round the bid was won 0.16 s after the kill, and the node served 1.29 s later. In another the record landed three times, a second apart, before it served.

A notice is optional, so a bidder could give none on a store that has answered 429. That changes the protocol, and was not tried. It is stores-1, and has a marked test.
That test first took the quickest of three failovers on a store with no latency, and passed: the wait is usual, but no floor. It now takes the middle one (0.87, 1.17 and 1.69 s).

## Folders in a directory

With 200 chunks, each in a folder of its own, a put took 1.4 ms in place of 1.0, and a listing 29 ms in place of 0.8, since it locks and syncs each directory. No empty directory was left.
So 7,200 folders would take about a second to list. No client waits for that, and it was left.

## Second reading of the tests that were changed

| test | verdict |
|---|---|
| `TestAStandbyThatWasAwayFindsASuccessorWhoseFirstChunkWasLostWithTheHead` | As strict. It still requires that exactly one chunk is found and deleted. |
| The planted mistake "only the chunk after the tip is looked at" | The same mistake: both edits force the one listing of the next chunk. This is by reading. |
| `TestANarrowListingCoversEveryEssentialChunk` | Its assertions are the same, and it has both layouts. The product's listing is now at least a thousand entries wide. |
| `TestVerifyNamesEachDamagedObjectOfAPrelude` | A little weaker alone, since it takes the pattern from the function under test. The next test ties that pattern to a real name, so the pair is as strict. |
| `TestVerifyGivesAPatternForAChunkThatIsLostWithItsIndex` | As strict about which chunk is named. Its star now has to match a slash, as it does for the clouds' tools and `find -path`, but not for a shell. |
| `test/faults`, `-bucket-profile` | Unchanged without the flag. |

## Runs

`test/faults/released_test.go` crashes v0.4.0 under load, with 120 to 290 entries in chunks that no head names, across a folder's boundary. It needs `-released`.

| run | result |
|---|---|
| The upgrade, a failover, and the deletion of every old chunk, with the record checked | Passed. |
| A chunk of each layout is deleted and repaired; a backup that v0.4.0 began grows, and is restored to three revisions | Passed. |
| The head is lost, and `cairn recover` finds the unnamed chunks | Passed. |
| v0.4.0's head is put back, with no disks or records left; a node refuses to start, and a recovery keeps it all | Passed. |
| A change of key with a tenth of the requests 1.5 to 3 s late, and a paused leader | Passed. |
| `test/promises`, seed 970, encrypted, with churn: `rotate-key-storm`, `drop-key-pause-leader`, `rotate-key-bucket-errors`, `restore` | Passed. The longest gap, 4.6 s, came as all nodes restarted without the old key. A successor served 0.4 s after the pause. |
| 30 s each of 2 s puts, a link of 150 kB/s, and throttling with 1 s of latency | Passed. Parts were put 6 times for 4 names, 8 for 8, and 10 for 8. Five deletions that were throttled took ten requests. |
| `test/stores/run`, before and after the fixes | Passed on all three. |
| The two tests of 957, and the leader that is paused past its lease | Passed once each. |
| Four bad values of `--bucket-profile` | Each is refused, with the valid names. |

The new stories failed 14 times while they were being written, each time by a mistake in the story. No limit or workload of an older test was changed. Nobody else has read these corrections.

- Four used the old emulator, which lacks a setting, and two looked for chunks under the wrong file names. Two more with that mistake were stopped by hand.
- One backed up a crashed cluster, one restored from before the backup began, and one read a restored cluster at its source's revision. Each was rightly refused.
- Two left out a flag that `cairn recover` rightly asked for. In one, the reader of the history objected to the recovery.
- One waited for the old key to be retired while a node was paused, which holds that up for ten minutes by design.
- One failed to build, during a rebase.
