# F40: A halted node with a confirmed write sent the operator to one that lacked it

**Found by** a tester of [R1](bug-R1-a-head-that-is-put-back.md)'s third fix, by reading, and then shown with real processes.

**How it showed.** As in [N4](bug-N4-outranked-by-a-false-takeover.md), a leader that was cut off took a new voter, and the two confirmed a write. The leader died before the voter had heard of the commit.
The head from before was put back, the old voters won an epoch on it, and all halted. Asked for a snapshot, the new voter said that the others reached further. Those named only the dead leader,
so the guide's next step was to create their file that accepts its loss. Their snapshots lacked the write, which a running node had.

**Cause.** [N1](bug-N1-a-snapshot-of-the-second-branch.md)'s fix sets a log aside only if it misses what some node knows to be committed. Nobody who was left knew that, so the second winner's opening entry still ranked highest.

**Fix.** A node that knows of a second branch ranks its log without any opening entries at its end that are not known to be committed (`Machine.Reach`). It does so for its own snapshot, and in its answers.
On the first branch that loses nothing, since the entries before a true winner's opening one hold all that was confirmed.

**Test.** `TestAHaltedNodeWithAConfirmedWriteDoesNotSendTheOperatorToASecondWinner` in test/recovery, which failed before. It is skipped if the leader takes over 300 ms to send its write.

**Cost.** None in a healthy cluster, and no message changed. A node of the second branch that had read nothing of the first still ranked its log as before.
The simulation showed that later. Since [R10](bug-R10-a-third-bid.md) a second winner has no opening entry, unless no record told of the first branch.

**Attacked** with R1's search, on real processes. In 42 of 110 runs some halted node saved a snapshot, and none lacked a confirmed write. The search does not create the file that accepts a loss.
