# N43: a flipped bit in the head's format number (not reproduced)

**Found** by a reading of the journal. [F120's page](bug-F120-one-bad-read-of-the-head.md) says that one such read is believed.

**What was run.** `TestAHeadIsNotDamagedBecauseOneReadOfItWas` in internal/storage/archive spoils each byte of one read in turn, the format's too, and passes at 13136ef0.

**Cause.** The same page goes on to a second fix, which ended that case, and to a test of it with real processes. Nothing was changed.
