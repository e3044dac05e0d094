# 782: Two stalls narrowed, and those that stay

Decision: a leader whose voters fall silent reads before it puts, and one whose own record lands does not give way. 2027-01-08. Stands.

## R1: the extra put

[Its page](bugs/bug-R1-a-head-that-is-put-back.md) shows that a put which is on its way cannot be stopped. But a leader could also *begin* one, without a read, for a second after it was cut off, and a successor needs only 200 ms.
It now reads the records and the head first, from 200 ms on. While writes wait, that runs beside their upload. With an open line of succession it does not read, since an heir leaves no record in time.

`TestALeaderThatWasCutOffAMomentAgoConfirmsNothingOnAHeadThatIsPutBack` led us to it. In 1 seed of 100, before any change, that put named an entry, which the simulation counts as a second history though no client saw it. It is now none of 200.
That story's put no longer lands, so the planted mistake of a put without a witness has a new one: `TestALeaderWhosePutWasOnItsWayConfirmsNothingOnAHeadThatIsPutBack`.

With real processes, the checker's *head-put-back-at-once* passed with seeds 7801 to 7806. The build before failed `lost-head` with 7801, and passed with 7803 and 7805. It can still fail.

Our first form made the head, and held back only the put. Four seeds of 800 then sent it after a lapse of which it did not tell. Now no head is made before the read.
The rule only delays a put, which the model of announcements already allows at any time.

## F96: only the head is refused

The followers prove that they reach the bucket by putting their records. The leader now makes that trial too, once five puts of one head have failed. If it passes, theirs shows no advantage, and it stays for as long as it can take writes.
Puts that time out do not come to five before it has given way, so a leader on a bad link still does.

Reads and writes then last for the outage lease, where both stopped within seconds. The cost: a leader that alone is refused the head, and not its record, runs without the bucket for that long, with its alerts firing.
It gives way when writes stop, and if the fault is everyone's, reads stop then. `TestReadsOutlastTheWritesWhileOnlyTheRecordsCanBePut` is marked for that.

## Those that stay

Nothing was built for F5, F33, F101 or R1's two halts: [582](582-the-stalls-that-a-takeover-reaches.md#those-that-stay)'s reasons hold. K1 needs a seal that can be undone, and C3 a bid over an ETag that nobody has seen.
