# L8: the status page said "healthy" in an outage

**How it showed.** The page said "healthy" for 12 to 15 s of an outage of the bucket, and for longer with a longer lease.

**Cause.** It went only by the lapse of the lease.

**Fix.** The leader reports `bucket_failing` once a put has failed three times, or has hung for 3 s (about 6 s for a chunk), and the page shows that. An idle leader puts nothing until its next renewal, so it takes that much longer.

**Tests.** `TestALeaderSaysWithinSecondsThatItsPutsFail`, in `test/sim`, and `TestTheClusterShowsThatItsLeadersPutsFail`. The page's one new line of script has no test.

**Cost.** None.

**Attacked.** The story passed with the new rule turned off, since after its 8 s the leader is ailing anyway. It now allows 5 s, and fails without the rule.
