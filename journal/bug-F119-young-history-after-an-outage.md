# F119: After a long outage of the bucket, revisions of a few seconds were compacted

**Found by** a tester of the core, with real processes.

**How it showed.** One node had `--retention 8s`, and its bucket failed for 16 s. In 9 of 60 such outages, revisions that were written just afterwards were compacted at once. Nothing was missed unnoticed, but that breaks promise 23.

**Cause.** An idle cluster makes no entries, so the keeper adds to the newest entry's clock the time since it saw that. The clock stands still in such an outage. A step that spanned its end gave the outage's length to the new chunks too.
The restore period went by the same sum.

**Fix.** No entry counts as old if its clock is later than the newest that the keeper has noted.

**Test.** `TestWritesThatFollowAnOutageDoNotTakeItsAge` in internal/archive failed before. The tester's case then passed 60 of 60 outages.

**Cost.** None.
