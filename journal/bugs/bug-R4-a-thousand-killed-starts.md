# R4: After 1,024 killed starts, sound disks count as lost

**It showed** as "too many disks were lost", after two nodes had each been killed at 1,100 starts.

**Cause.** Each start pushed the oldest incarnation out of the log's manifest, even the one that the head names as a voter.

**Fix.** Opening the log forgets no process that may have voted. Once the head has been read, `Join` forgets the oldest but the voter. A process that died before that
is the 1,025th, and the next takes its place, so the list stays bounded. The format is unchanged.

**Test.** `TestTheVoterAndOnlyTheLatestOtherIncarnationsAreKept` in `internal/storage/wal` replaces `TestOnlyTheLatestIncarnationsAreKept`, which required the old rule. It checks the whole list at each start,
where that checked its length and its last. The original reproduction passes.

**Cost.** One more write of the manifest at a start, on a disk that has had over 1,024.

**Attacked,** by reading. The change only forgets other incarnations than before, and adds none, so it cannot make a disk vouch for entries that it lacks. A process whose `Join` failed acknowledges nothing
until a `Replace` has stored the list. The replaced test is stricter than the old one.
