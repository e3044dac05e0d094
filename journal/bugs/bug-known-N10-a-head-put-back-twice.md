# known-N10: A head that was put back twice within half a second gave two histories

**Found by** a reading of [R1](bug-R1-a-head-that-is-put-back.md)'s third fix, and shown with real processes by an independent test of outages.

**How it showed.** A leader of two voters put a head with three, and its record was slow. The head before was put back, the other voter took over from it and confirmed writes, and the leader's head was put back. The leader then used the same revisions.

**Cause.** A leader announced a head without reading the records, if a quorum had vouched for the put and had been heard in the last half second.

**Fix.** That shortcut is deleted. The model had it only with one rollback, and it is now one of the model's mistakes.

**Cost.** A listing of the records beside the read of the head, for each change of voters and each head that is ahead of them. A takeover never used the shortcut.
R1 had kept it for the story with slow links to all followers, which passes without it, with its limit unchanged.

**Test.** `TestALeaderGoesByNoHeadThatWasAwayForAMomentWhileARivalServed` in test/sim, with a planted mistake. The seeds are in [N13](bug-known-N13-a-rollback-with-the-records.md).
