# leads-L1: a wrong clock expired a young backup

**Found by** a reading of the code, and shown by an independent test on v0.5.0.

**How it showed.** The backup's store was eight days behind the copier. One run with the default `--keep` deleted all but the last two snapshots of a history that was 20 s old, and exited with 0.

**Cause.** `Copier.Expire` subtracted the store's time from the copier's. So did `noteExpiry`.

**Fix.** The copier's clock has no say any more. A snapshot must be old both by the cluster's `Clock` and by the store's times, each compared only with itself. [Page 1360](../1360-what-a-backup-may-delete.md) has the options and the cost.

**Test.** `TestNoExpiryCostsARetainedRevisionWhateverRotsAndHoweverTheClocksJump` lets the copier's clock and the store's jump by up to 200 hours either way. It failed before the fix.
