# F119: After a long outage of the bucket, revisions of a few seconds were compacted

**Found by** a tester of the core, with real processes.

**How it showed.** One node had `--retention 8s`, and its bucket failed for 16 s. In 9 of 60 such outages, revisions that were written just afterwards were compacted at once. Nothing was missed unnoticed, but that breaks promise 23.

**Cause.** An idle cluster makes no entries, so the keeper adds to the newest entry's clock the time since it saw that. The clock stands still in such an outage. A step that spanned its end gave the outage's length to the new chunks too.
The restore period went by the same sum.

**Fix.** No entry counts as old if its clock is later than the newest that the keeper has noted.

**Test.** `TestWritesThatFollowAnOutageDoNotTakeItsAge` in internal/storage/archive failed before. The tester's case then passed 60 of 60 outages.

**Cost.** None.

**Attacked** at ff68d02, with real processes, `--retention 8s` and `--restore-period 12s`. The first case passed 40 of 40 outages. Eight clusters, of one node and of three, then ran for four minutes each.
Half wrote throughout, and half fell idle before each fault. There were 148 faults: 16 s of the bucket's errors or silence, 16 s with every node paused, kills, stops and pauses of one node, kills of all, and hand-overs.
No compaction took a revision less than 8.4 s after the write that replaced it was sent, and the head's floor none after less than 14.6 s. No `cairn restore` was run. Once at rest, each cluster compacted to its last revision within 12 s of its last write.

History can end late, though. An idle leader's time is in no entry, so a takeover forgets it. Three idle nodes whose leader was moved about every 6 s compacted nothing in 60 s, and did so 5 s after that ended.
That takes takeovers more often than `--retention` with no write between, and only keeps history longer. By reading, it is older than this fix.
