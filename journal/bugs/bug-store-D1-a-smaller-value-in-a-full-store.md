# store-D1 and record-A1: a full store refused a put that freed room

**Found** twice, by an independent test of the store's answers and by an independent check of a record against the promises.

**How it showed.** At `--quota-backend-bytes`, replacing 100,000 bytes with 4 got `database space exceeded`.

**Cause.** A small value is in memory and a large one is not, so that put adds 4 bytes of memory. A full store refused whatever added to either bound, though only the other had been reached.

**Fix.** Each bound is judged by itself.

**Test.** `TestAFullStoreTakesAWriteThatFreesWhatIsFullAtACostToTheOtherBound` in internal/kv/store.
