# keys-3: `cairn undo` trusted history that cannot show a lease's end

This page is also keys-6's. **Found by** an independent test of the change that lets a key come back only with the very lease that it had.

**How it showed.** On etcd a lock's lease was revoked, and its id granted again. After a live import, an undo to a moment before that put the dead holder's lock back, and exited with 0.
And where a chunk after the moment was lost, one leased key stopped the whole undo.

**Cause.** The undo reads the history for the ends of leases. Imported history has none. Damage was returned as an error.

**Fix.** In both cases the fate of a lease that seems to live is unknown, as from a backup. Its keys are left and named, the others are put back, and the command fails.

keys-6's script wants an exit with 0, which would bring back a key whose lease is not proved. So it still fails, though the plain key comes back.

**Cost.** An undo to a moment before the switch puts back no key that has a lease.

**Test.** `TestALeaseIsUnknownIfTheHistoryCannotShowItsEnd` in `internal/tool/undo`.
