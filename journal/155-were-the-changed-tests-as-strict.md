Decision: of the tests that their code's authors changed, two had become weaker and are mended; the rest stand. 2027-01-05. Stands.

# Are the changed tests as strict as they were?

Someone who wrote neither the tests nor the code read each change since 1753ed3. Where there was doubt, a mistake was planted with `go test -overlay`.

## Weaker, and mended

**The log's crash tests** excused a forgotten incarnation whenever `Open` said that the disk was full, for any reason. With `isFull(err)` in
`open.go` replaced by `err != nil`, the whole package passed. The excuse now needs `ENOSPC`, and three tests catch that mistake.

**`TestKeeperDeletesOnlyWhatNoHeadCanName`** spared a chunk beyond the tip that held junk. The keeper now spares any junk that it cannot place, so
the test passed with the rule for such chunks removed. It had also lost its deposed leader's chunk beyond the tip, and passed when those were never
deleted. Both are now sound chunks, and it catches both mistakes. An earlier epoch's index or snapshot beyond the tip is no longer expected to go,
which is [intended](101-whose-object.md).

## As strict, or stricter

| test | why |
|---|---|
| `TestUnknownVersionIsRefused…` | The meta has a second section now. It still raises the first one's version under a good checksum, and asserts the same. |
| The archive fixture's `Clock` | It counted entries, and now counts time as a leader does. No assertion changed. |
| The simulated keeper's clock | It no longer jumps, and neither do the differences between readings of `time.Now`. Entries' stamps still jump. |
| The node's test of its clock | It went with the code that it tested. `internal/storage/archive/clocks_test.go` has retention under wrong clocks. |
| `TestAMessageMustKeepArriving…` | It allows window updates before the answer, and now requires one. Any other frame before the answer still fails it. |
| Two tests of what a call is charged | They send the bytes that they used only to announce, since only bytes that arrive are charged. |
| The status of a cluster that is gone (6c32759) | The assertions are the same, and the outcome that it no longer meets has its own test. |
| The overloaded leader (676b3d4) | Only the unrecorded crowd is heavier. It must still see a write turned away, three times. |
| The disk that is rolled back (a87228b) | Writes that begin after the copy are still awaited, so the copy lacks them. The copy now uses up some of the lease, which can only make it fail. |
| The restore from a live cluster (52d397b) | It waits for a flush first. The kills and the comparison are the same. |
| The stranded node (9db36b4) | It demands the same of the survivor. The long timeout does not help the survivor. |
| e2e's test of prefixes, and the deathwatch's | The same steps moved into a helper, and a call lost an argument. |
| `TestAnOldAnswerDoesNotCloseAnEpoch` | Its planted mistake is caught again. |
| The simulation's checks of the history | They now cover previous values, leases and lapsed leases, and count a shorter pause as long. |
| Its request timeout, from 10 s to 15 s | That is the real client's. Requests hang for longer, and the 60 s allowed for mending is unchanged. |
| The record for etcd's checker (88d4a4a) | The checker now works out a revocation's deletions itself, and holds watches and reads to them. We read this and did not run it. |

## New checks that were narrowed after they failed

These did not exist at 1753ed3, so nothing was lost, but each leaves something unchecked.

- **The simulation's memory limit** rightly leaves out puts of the head, and allows for the second copy of a chunk that hangs. It also leaves out a process
  until it first shows a state. So nothing there bounds what a node loads from its own disk at a restart.
- **Plans with 3 KB values** have chunks and windows of at least 32 KB. The five plans that failed could not be met, because a restore was slower than the writes.
  So no seed says what happens to such a node; [130](130-limits-in-the-simulation.md) admits that it does not catch up.
