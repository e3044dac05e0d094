# ledger-2: A long flush interval slowed a repair to a step a minute

**Found by** an independent test of the core. With `--flush-interval 15s` and 300 MB of keys, the bucket lost its objects, and five minutes later the new snapshot had 25 of its 93 parts.

**Cause.** A snapshot yields to a flush that is behind, and the flush counted as behind once an entry had waited a fixed 10 s. Under that interval one always had.

**Fix.** The 10 s now come on top of the interval.

**Test.** `TestASnapshotKeepsItsPaceUnderALongFlushInterval`.

**Cost.** With the default interval, a snapshot yields a second later.
