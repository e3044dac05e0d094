# operator-G1: After a move, the backup stopped growing and said that it was current

**Found by** an independent test of the operator's tools.

**How it showed.** A job that kept the old URL reported revision 11 with exit status 0 and no lag, while the cluster was at 51.

**Cause.** The copier measured itself against the source's head, and took a head without voters for complete. That holds only in the cluster's home.
For the same reason a crashed source, or one whose nodes could not upload, got a warning and no lag.

**Fix.** A single run copies what the bucket has, and fails unless [package reach](bug-operator-G8-a-time-that-a-copy-does-not-reach.md) proves the present.
The lag counts from the last time for which a head speaks: its last entry, or `flushed`. Once that is a lease old and there are no voters, the copier asks whether this is the home.
`cairn status` says of a copy, a moved original or a rolled-back head that it may lack writes, and fails. `cairn verify` fails on a rolled-back head.

A single run also compared its own clock with the leader's. With the leader's ahead, a crashed source passed for whole. With it behind, a sound one would now have failed.
So the present is taken from the leader's clock: from any head that is dated in the future, and from the third head that is seen, which must have been made since the run began.

**Cost.** An idle cluster's lag is up to a third of a lease, and a stopped one's up to a lease. A follower of a stopped cluster makes about eight more requests in each lease.

**Tests.** `TestEveryToolGivesTheRightDataOrAnErrorFromAnySourceWithAnyObjectLost` in `cmd/cairn`. `TestTheLagGrowsUnlessTheSourceIsShownToHaveEveryWrite` in `internal/tool/backup`.
`TestThePresentIsProvedWhateverTheLeadersClockSays` in `internal/storage/archive`.
