# fringe-7: a bad list of revocations held up the removal of a CA

**Found by** an independent test of the clients, with real processes. 13136ef0 does the same.

**How it showed.** A CA and its successor had one name, and each had a list. The old CA was taken out of `--trusted-ca-file`, and ten seconds later its client still wrote on its open connection.

**Cause.** The old list then looked forged. While the lists could not be used, open connections were checked only for expiry.

**Fix.** They are then still checked against the CAs.

**Cost.** None is known. New connections are still refused until that list is taken out, since it cannot be told from a damaged one of the successor's.

**Test.** `TestABadListHoldsUpNoRemovalOfACA` in internal/server/proxy failed before.
