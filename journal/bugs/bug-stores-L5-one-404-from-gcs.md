# stores-L5: one passing 404 on `gs://` ended a node that was starting

**Found** by an independent test of the stores' connectors.

**How it showed.** A listing got a 404 with no body, and the node exited with "no such bucket".

**Cause.** The connector took any 404 of a listing or a plain put for a missing bucket, which is final. Those for S3 and Azure go by the store's own code.

**Fix.** It takes only an error in GCS's own form. Any other is tried again.

**Test.** `TestAPageThatIsNotTheStoresIsNoListingNoObjectAndNoAbsence` in bucket/stores, which also forbids "no such bucket".
