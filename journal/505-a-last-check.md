# 505: A last check of the promises, and a second reading of eight commits

By somebody who wrote none of the code. 2027-01-08. The runs went three at a time, on 11 cores of a machine whose load was between 20 and 290.

## Every run

| commit | run | seed | writes confirmed | verdict |
|---|---|---|---|---|
| 5dc873a | `plan short`: direct, proxied, kept, head | 50501 | 178,733 | all four passed |
| 5dc873a | `plan more`: direct, proxied, light | 50502 | 83,512 | all three passed |
| 5dc873a | `plan disasters`: direct, learners | 50503 | 148,417 | both passed |
| 5213d98 | short's *kept* | 50504 | 32,128 | passed |
| 5213d98 | short's *head* | 50505 | 4,423 | **failed** `lost-head`: R1, which is open |
| 5213d98 | more's *direct* | 50506 | | stopped for lack of time after its last fault, with no verdict |

**Seed 50505** is [R1's extra put](bugs/bug-R1-a-head-that-is-put-back.md). Node 0 was cut off, and node 1 won epoch 2 at 32.252 s past the minute. The older head was put back, and node 0's conditional put,
sent at 32.438, got status 200. Node 0 halted at 32.856, naming a head of epoch 1 at revision 1193, beyond the 835 of epoch 2's. No other rule was broken, so no write was lost and no answer was wrong. It was not run again.

## A fault: `cairn adopt` closed an original that still ran

Three nodes with default settings were cut from the bucket, and their prefix was copied without stopping them. `adopt --from` saw a head that stood still, and said that the original was closed.
Under the outage lease the nodes confirmed writes before and after that, which the copy lacked. A minute after the bucket was back, their leader erased `moved_to` as if it were damage.

d4c5011 [mends both](471-adopting-closes-the-original.md). At 5213d98 the same steps are refused, and a move after a clean stop of all three works. Each was run once.
The cost is that an original which crashed must now be started and stopped cleanly, or deleted, before its copy is adopted.

## `awaitMended`

- **With no backlog on a disk, it is v0.2.0's check,** with the same deadline and the same conditions, and two more.
- **It fails a drain that never ends,** within six minutes at most. Zoned seed 677 passes, and fails after a minute if spilled chunks are never cut, or if `drainShare` is 2^40.
- **While a backlog lasts, it is looser than [500](500-breaking-the-outage-lease.md) says.** The rest need only be sound once in the first minute, and a relapse may then last until the seventh. `awaitService` begins only after the drain.
  A trial put v0.2.0's three steps first, with `ailmentBesideBacklog`, and `awaitMended` after them. It passed seed 677, and 1,000 plain and 100 zoned seeds from 505000. So nothing hid there, and that stricter form is to be preferred. It has not been made.

## The commits

| commit | verdict, by reading |
|---|---|
| 1f5658a | The fault above. |
| 996c899 | A backlog that is set aside counts among the newest 16, so 16 later ones delete it, though outages.md says that it stays until you delete it. Not run. |
| ceb6814, 9e90134, 26f84c8, 77ae071, 5dc873a | No fault found. |
| a6158d7 | It could erase `moved_to` too, which d4c5011 also ends. No other fault found. |
