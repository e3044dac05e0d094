# tools-5: `cairn undo` brought back a dead holder's lock if the lease's id had been granted again

**Found by** a second independent test of the operator's tools.

**How it showed.** A lock's lease expired, and its id was granted again. An undo put the lock back under the new lease, and nobody could take it.

**Cause.** The undo asked only whether some lease had that id.

**Fix.** If any such lease seems to live, the undo reads the history from its moment to the proved present, and leaves the keys of each lease that has ended there. It does so again once the plan is confirmed.
A backup or a copy does not reach the present. From those such keys are left and named, and the command fails. To compare the TTL would not do, since a client that comes back asks for the same.

No compare can name one grant of an id. So it looks a third time after its writes, and deletes a key that came back under a lease which ended during them.

**Cost.** With leased keys to put back, it reads the chunks since the moment, and waits three times for the leader's next head.

**Test.** `TestAKeyComesBackOnlyWithTheVeryLeaseThatItHad` in `internal/tool/undo`.
