# homes-2: One passing 404 in the store's own form ended a node or a backup

**Found by** an independent test of the connectors, as a lead. It was then shown with real processes and a mock of each store.

**How it showed.** One 404 for a listing on `gs://` made a starting node exit with "no such bucket". One for a put on `gs://` or `azblob://` failed `cairn backup`.
By reading, one for a restored cluster's ledger would also have left its revisions to chance.

**Cause.** [An earlier fix](bug-stores-L5-one-404-from-gcs.md) doubted only a 404 that was not the store's own. A missing object needed a listing that agreed, but a missing bucket was believed at once, and so was a "missing object" in answer to a plain put. Callers try neither again.

**Fix.** In the code that all three connectors share, every such answer is checked by a listing, and a listing must say three times that the bucket is missing. A put that was refused so may be tried again.

**Cost.** A mistyped bucket takes three more requests to report.

**Test.** `TestOne404InTheStoresOwnFormIsNoProof` in bucket/stores, for each call on each store.
