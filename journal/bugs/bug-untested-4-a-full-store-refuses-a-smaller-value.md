# untested-4: A store that is full by memory can refuse a smaller value (open)

**Found by** a reading of the code, and shown by a unit test.

**How it showed.** A store was full with 442 values of 1,000 bytes. After 48 had become values of 256 bytes, the next was refused.

**Cause.** A small value is kept in memory, and a large one is not. Such writes are taken only until the keys are an eighth past their share.

**No fix was tried.** Without that bound they could take a node past its memory.

**Test.** `TestAStoreThatIsFullByMemoryLetsEveryValueBecomeSmaller` in internal/kv/store is marked.
