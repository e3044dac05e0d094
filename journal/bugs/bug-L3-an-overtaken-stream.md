# L3: a stream of the present that ended as compacted

**How it showed.** A `RangeStream` that named no revision, or a snapshot, waited for a value that was then replaced, compacted and dropped from the bucket. It ended as compacted.

**Cause.** `Range` and `Txn` begin again in that case, and the two streams did not.

**Fix.** Both begin again if they have sent nothing, which for a snapshot is always. A list that has sent keys cannot change its revision, and etcd ends such a one as compacted too.

**Test.** `TestAStreamOfThePresentThatHasSentNothingIsNotCalledCompacted`, which failed before for both.

**Cost.** None.

**Attacked.** By reading, and the test fails with the list's fix turned off. A list that begins again has an unchanged request, and is authorized anew.
