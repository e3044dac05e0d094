# stores-L2, operator-G2: `cairn adopt` took a copy that lacked objects, and closed the sound original

**Found by** an independent test of the stores, and again by one of the operator's tools, with real processes.

**How it showed.** One upload of a move failed, or the copy was cut off before `snapshots/`. The command exited with 0. Nodes served at neither home, or history was lost once the original was deleted.

**Cause.** It compared the tips of the two heads, and looked at no other object.

**Fix.** Before it closes the original, the copy must have its head, and every chunk, index, snapshot and saved log, with the same ETag or else the same bytes.
With no original, the copy must pass `cairn verify`, unless the operator gives `--skip-verify`.

**Weighed.** `verify` alone would be one mechanism. But it needs the key, which a move does not, and a cluster with one rotten chunk of history could then move only unchecked.

**Cost.** Between stores whose ETags differ, both sides are downloaded once while the cluster is down. An encrypted copy with no original needs its key, or the flag.

**Tests.** `TestACopyIsNotAdoptedUnlessItIsWhole` in internal/storage/archive/identity, and `TestACopyWithNoOriginalIsAdoptedOnlyIfItIsWholeOrTheLossIsAccepted` in test/e2e.
