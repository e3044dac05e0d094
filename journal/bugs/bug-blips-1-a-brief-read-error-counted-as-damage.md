# blips-1: A brief read error of a `file://` bucket ended watches as damaged

**Found by** an independent check of the core, as a lead, and then shown with real processes.

**How it showed.** The disk gave `EIO` for a third of a second. A watch of history ended with `DataLoss`, the log called sound chunks lost, and the node took a needless snapshot. Nothing was lost, and the same watch worked 3 s later.

**Cause.** [stores-L4's fix](bug-stores-L4-a-bad-sector-in-a-snapshot.md) takes `EIO` for damage after a second look, and that look came at once.

**Fix.** A read that gets `EIO` is repeated after a second. With the second look, the error must last for 2 s.

**Weighed.** The 5 s of retries that other errors get: the last node to stop would then find a bad sector only after it had left, and could no longer repair it.
No wait tells every passing error from a lasting one. After a longer one, watchers are still told of damage, and can watch again.

**Cost.** An object on a bad sector takes 2 s longer to give up.

**Test.** `TestABriefReadErrorIsNoDamage` in internal/storage/archive.
