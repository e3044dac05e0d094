# O3: the same head under another ETag

**How it showed.** The newest head was put back, or copied onto itself, in a bucket whose ETags are no digest of the bytes. No write was confirmed again until a node restarted.

**Cause.** A head whose counter was known was ignored, and its ETag with it. Every put then failed its condition.

**Fix.** A read that shows the newest head under another ETag gives the process that ETag, also for its put in doubt.

**Test.** `TestWritesGoOnWhenTheHeadIsStoredAgainUnderAnotherETag`, in `test/sim`, with a planted mistake. Both original reproductions pass.

**Cost.** None.

**Attacked.** By reading: a put that is repeated under the new ETag has the same bytes, and needs a witness like any other. Its story held with 60 seeds in place of 10, and fails without the fix.
