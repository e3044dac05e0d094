# K7: reads without voters or the bucket

**How it showed.** While the bucket is down, a single node answers no linearizable read and starts no watch once its lease has lapsed. The documents said that reads and watches go on.

**Cause.** Without voters only the lease tells a leader that it has no successor. Any node that reaches the bucket may take over when it ends, so a later answer could be stale.

**Fix.** No change of the code is possible that keeps reads right, so the documents were wrong. Promise 5 and the operator's guide now say when reads wait for the bucket.

**Test.** `TestWithoutVotersOrTheBucketReadsGoOnOnlyWhileTheLeaseLasts`, in `test/sim`, holds the node to what they say. It passed before, too.

**Cost.** None.
