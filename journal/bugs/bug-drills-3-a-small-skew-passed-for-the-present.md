# drills-3: With a clock a little behind, a backup or a restore passed without confirmed writes

**Found by** an independent test of the operator's tools, with real processes. With the command's clock 2 s behind and puts of the head taking 4 s, 7 of 12 runs exited with 0 and lacked writes that were confirmed before they began. So did a read-only node's snapshots.

**Cause.** The proof of the present began from this machine's time, and went over to the leader's only if a head was dated in the future, or at the third head.
A head is one put old when it can first be read. So a smaller skew never showed, and a head from before the command passed as proof.

**Fix.** No stamp counts until the third head, which was made after the command began. The present is that head's time.

**Cost.** With voters, these commands wait for two puts of the head where one would do. On an idle cluster that is a third of a lease more.

**Test.** `TestThePresentIsProvedWhateverTheLeadersClockSays` in internal/storage/archive excused a clock that looked right, and no longer does.
