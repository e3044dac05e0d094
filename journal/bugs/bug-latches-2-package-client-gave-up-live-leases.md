# latches-2: package `client` gave up live leases on a slow link

**Found by** an independent test of the fix for K51, which had caused it. No release has it.

**How it showed.** With a round trip of 1.2 s and a TTL of 5 s, `KeepAlive` closed and every lease expired, in three runs of three. etcd's client kept its leases on the same link.
On starved cores the same fix failed three tests: a fault story and `TestEveryKindOfStreamIsExactThroughThousandsOfBreaks` were told a shorter TTL, and the comparison with etcd saw the new field in an answer.

**Cause.** The package held a late answer back and renewed again, while the deadline of etcd's client above it ran out.

**Fix.** The change is undone. Its bug, a TTL that is too long by the time that the answer took, is etcd's too, and is milder than losing every lease. test/faults has its old rule again.

**Left to try.** Pass the shortened TTL on at once, and strip the allowance before the caller sees the answer. The fault stories would then have to allow a shorter TTL after any slow trip.

**Test.** None of its own, since the code is gone. The finder's script passes again.
