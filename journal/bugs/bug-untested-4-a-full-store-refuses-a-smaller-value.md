# untested-4: A store that is full by memory can refuse a smaller value (open)

**Found by** a reading of the code, and shown by a unit test.

**How it showed.** A store was full with 442 values of 1,000 bytes. After 48 had become values of 256 bytes, the next was refused.

**Cause.** A small value is kept in memory, and a large one is not. Such writes are taken only until the keys are an eighth past their share.

**No fix was tried.** Without that bound they could take a node past its memory.

**Test.** `TestAStoreThatIsFullByMemoryLetsEveryValueBecomeSmaller` in internal/kv/store is marked.

**Why it stays.** A value of at most 256 bytes is in memory, and the stored format decides that by its length. Let N keys with large values fill the share. If each may become 256 bytes, the node needs 256 N bytes more.
Either the quota has set those aside, or the node passes its share, or a write is refused. Setting them aside makes a key of 50 bytes count as 530 instead of 274, so every store of large values would hold 48% fewer keys,
and a store that is over half full today would be full after the upgrade. A clear refusal, which a deletion ends, is the least harm. This is arithmetic, and nothing was built.
