# F60: The head of an undone recovery of voters passes if the leader slept through it (open)

**Found by** a tester of [F55](bug-F55-an-undone-rebuild-by-a-fast-clock.md)'s fix, with real processes, at a110f88. It is older than that: the second attack on [F6](bug-F6-a-recovery-that-was-undone.md)'s fix saw it, and the later fixes cover only rebuilds.

**How it showed.** Three nodes were paused, `cairn recover` went on without them, and the old head was put back. The leader woke, went on in its own epoch, and confirmed 70 more writes. Then the recovery's head was put back.
No node noticed, and at most 18 of 100 keys were left, in seven runs of seven. All clocks were right. Without that last step all 100 were kept, twice. It breaks promise 45.

**Cause.** Only a rebuild sets `Surveyed`. The head of any other recovery may give up all marks of earlier epochs, whenever they were written.

**Why it is open.** It was found too late to test a fix in full. Two were tried.

- Refusing that head if a mark's counter has reached its own fails `TestRecoveryFromAnOlderHeadKeepsTheChunksThatFollowIt`.
- Having `Recover` set `Surveyed` and `SurveyedEpoch` too kept all 100 keys in six runs of six (in one the epoch moved), and passed the tests of internal/archive, internal/head and internal/recovery. No others were run.
  By reading, a record from an earlier leader whose clock was ahead would then refuse an ordinary recovery. Demanding both the counter and the time might do.

**Test.** `TestTheHeadOfARecoveryOfVotersThatWasUndoneIsAnOlderOneThoughTheLeaderSlept` in internal/archive, marked.
