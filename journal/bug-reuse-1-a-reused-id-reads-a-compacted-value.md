# reuse-1: a request id that is used again can read a compacted value (open)

**Found by** a reading of the code, and then run with a real node. 13136ef0 does the same.

**How it shows.** Alice puts a key of her own under an id. Root replaces a secret, compacts, and only then lets her read that key. Under the same id she sends a transaction that also reads it, and gets the old value.
She needs the right to that key now, and sees only the revision of her own write, for as long as its id is remembered.

**Cause.** A repeat's response is built from the copy at hand, at the first copy's revision, [even if that is compacted](bug-weakened-a20-a-repeat-after-a-compaction.md). Nothing compares the two copies.

**Weighed.** To refuse every such response would break promise 27 for honest repeats. Left to try: a digest of the request in every receipt. Only ids that name no sender have one today, and that marks them, so it changes a stored format. Nothing was built.

**Test.** `TestAReusedIDShowsNoValueThatWasCompactedBeforeItsUserMightReadIt` in internal/server/etcdapi is marked.
