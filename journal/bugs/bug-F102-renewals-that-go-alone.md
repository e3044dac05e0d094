*Logged renewals and their margins are replaced by [455](../455-renewals-leave-the-log.md).*

# F102: With users, a stall can start an overload in which held leases expire

**Found by** a tester of [F32](bug-F32-a-short-ttl-after-one-stall.md)'s third fix, with real processes. It is older than that fix, and F32's page has the runs.

**How it showed.** With users, 25,000 or more streams of renewals and busy cores, a stall of 3 s was followed by an overload that kept itself going. In later stalls up to 3,218 of 50,000 leases expired though their holders were renewing them.
None did without users, with 10,000 streams, or in the one run on a quiet machine. Nobody checked whether a lease ended before its last answer said.

**Cause,** from the code and the counts of entries. A node checks its callers' rights itself, so that their renewals can share an entry. If it could not catch up within 50 ms it had the leader check each, in an entry of its own.
That is meant for a node that is [restoring](bug-J3-renewals-during-a-restore.md). But in a stall every stream did it, and those entries then kept the node behind.

**Fix.** At most 64 renewals go alone at a time. The others wait until the node has caught up, and share an entry, or until one of those has ended.

**Test.** `TestTheRenewalsOfManyStreamsDoNotEachTakeAnEntryInAStall` in internal/server/etcdapi failed before. The first case was run again with real processes, with 25,000 streams on four cores, in three pairs side by side:

| | with the fix | without |
|---|---|---|
| entries other than puts, with the 50,000 grants | 64,445, 64,856, 64,057 | 429,767, 476,084, 495,118 |
| puts a second in the last 20 s | 1,921, 1,401, 1,744 | 388, 471, 377 |
| leases gone | 0, 72, 0 | 24, 64, 273 |

So the overload did not show in these runs. Leases of 10 s can still run out in that last stall of 5 s, on so few cores.

**Cost.** With users, a node that cannot catch up renews for 64 streams at a time.

**Attacked** at 5f08a42, with real processes, and **the fix had caused a new bug.** 3,000 streams, each with a lease of 10 s, renewed for 25 s at a follower whose restore was held up. With the other follower dead, so that a commit took 165 ms,
1,180 and 1,197 leases expired in two runs, and none in two before the fix. Such a node never catches up, so it makes 64 renewals for each commit. None expired with 1,000 streams, with quick commits, or at a follower that was not restoring.
In no run did a stranger renew, a watched lease end before its last answer said, or goroutines pile up, though over 1,400 callers in each had a deadline of under 240 ms. A follower on a slow link was not tried.
A trial build that has no such bound while the node is restoring lost none in two runs.

A second reader found the new test **less strict** than the marked one that it replaced, which still fails. That one let commits go on while the node could not catch up, and counted every entry. The new one stalls both, and counts only during the stall.
It fails without the fix, but it and the package's other tests of renewals pass if a token is never given back.

**A second fix,** as the tester had tried it. A node that is restoring has no such bound. `TestANodeThatCannotCatchUpRenewsForEveryStream` fails without that, and also if a token is never given back.
Run again with real processes, the restoring node lost none of 3,000, and the first case, on eight cores, took 64,432 entries and lost none.

**Still open.** A node that only lags has the bound, and neither kind shares entries. So the first test is back, marked: `TestRenewalsOfManyStreamsShareEntriesThoughTheNodeCannotCatchUp`.
What is left to try is to share an entry among the streams of one user.

**A second reader** of 18b40f2 found the objection met: the marked test is the old one unchanged, and the new one fails without the second fix, and if a token is never given back.
But a renewal that already waits for a token when a restore begins stays under the bound (the new test fails if its node says so only after 3 s), and that test's stand-in does not show that a real node reports its restore.

## Third fix: one user's streams share an entry

**The rest was real.** A real follower was kept a minute behind by a slow link, with the other one dead, so that a commit took over a second. 3,000 streams of one user each renewed a lease of 10 s there for 25 s, and 1,705 of the leases expired.

**Fix.** A node that cannot catch up gathers each user's renewals for 50 ms, and for as long as they then wait for one of the 64 tokens. It sends them as one, in that user's name, so the leader checks every lease as before.
If the leader refuses, each stream goes alone as it used to, and so is refused only for its own leases. If the node catches up first, it checks the callers itself, but only those that came before it began to.
No format has changed, and nothing has for a node that keeps up.

**Tests.** The marked test passes unchanged. `TestAStreamIsRefusedOnlyForItsOwnLeaseThoughItSharesAnEntry` and `TestANodeDoesNotCheckARenewalByACatchUpThatBeganBeforeIt` guard the last two rules.
The tests of the first two fixes had one user, whose streams would now never meet the bound. So they run with a user for each stream as well, and the second counts leases in flight where it counted entries.
Each of these is noticed: no bound, a bound while restoring, either kind of token never given back, the node's name in place of the user's, and a refusal that is passed to all.

The case above was run again, side by side with the old build on an overloaded machine. No lease expired and no answer was short. The 3,000 grants and all renewals took 3,081 entries, against 9,695. The first case, with 25,000 streams, was not run again.

**Cost.** A renewal at a node that is behind takes 50 ms more. One stream with a lease that it has just lost the right to sends that user's others the old way, once.

**Still open.** Different users share nothing, so a node that lags renews for 64 of them with each commit: `TestRenewalsOfManyUsersShareEntriesThoughTheNodeCannotCatchUp` is marked.
It would take a command that has many callers and a verdict for each, which is a new format.

**Attacked** at b89f418, with real processes beside c481400, and **the third fix could deadlock.** At a follower that lagged, with puts of 150 ms, etcd's client held 20,000 leases of 15 s on 1,000 streams of one user.
Eight more streams kept asking for a lease that the user had lost the right to, so the cost above is paid again and again. The streams of a refused entry took all 64 tokens and waited for their turn in the quota of renewals,
which was full of streams that waited for a token. Nobody's renewals were answered there for 20 s, and all 20,000 leases expired, in two runs of two. c481400 lost them all too, and began to before any refusal.
With puts of 60 ms and one such stream, none expired in three runs of 3,000 to 21,000 leases. In the one with 20,000, c481400 lost 15,014.

**A repair.** Shared entries have 64 tokens of their own, so up to 128 entries can be in flight. `TestRenewalsThatGoAloneAndThoseThatShareDoNotWaitForEachOther` fails without that. Run again twice, the case lost no lease.
A trial build that took the turn before the token also passed that test, but in its one real run holders gave up 1,091 leases.

**Attacked** at 6b0235e, by reading, and by one more run of that case with real processes, in which all 20,000 leases lived. No new case was tried.
By reading, whoever has one of the new tokens waits only for its own entry, and never for a turn, so they can be part of no such cycle.

The first case was run again, with 25,000 streams, 50,000 leases, up to 1,000 puts a second and five stalls of 3 to 5 s. The two builds shared five busy cores. No holder was told that its lease was gone:

| build | users | entries, with puts and grants | short answers | answers after over 4.4 s |
|---|---|---|---|---|
| b89f418 / c481400 | 1 | 106,866 / 137,719 | 506 / 4,238 | 16,971 / 15,944 |
| repaired / c481400 | 5 | 135,150 / 139,282 | 127 / 972 | 7,762 / 3,451 |
| repaired / c481400 | 1 | 130,383 / 134,683 | 1,547 / 345 | 7,570 / 8,323 |

One more pair had only about two cores, and a fault in its script ended it after the first stall. Neither lost a lease until then, but b89f418 did worse: 5,226 short answers against 273, and three needless takeovers against one.
In no run did a stranger renew, a user renew after a role had been revoked, or a watched lease end before its last answer said. Ten callers in each kept cancelling within 200 ms. A restoring node was not tried.

A second reader found the test of the stall **as strict** as before, and the unmarked one unchanged. `TestANodeThatCannotCatchUpRenewsForEveryStream` was **less strict**: it passed with a bound on the streams that go alone
at a restoring node. It now has two cases in which shared entries are refused, and fails with that bound. Four other planted mistakes were noticed as the tests stood.
