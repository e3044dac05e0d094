# V9: A sweep that waited forgot every value

**How it showed.** A sweep that had waited for readers through 128 or more later markings forgot every live value, which cost a whole refill.

**Cause.** A value's mark has eight bits, and one that was 128 or more ahead of the sweep's passed for an old one.

**Fix.** Ages are counted back from the newest marking. A mark that has wrapped can then only look younger than it is, and keep garbage until a later sweep.

**Test.** `TestASweepThatWaitedForManyMarkingsForgetsNothingThatTheyKept` in `internal/storage/values`, which is the original reproduction with more cases. It costs nothing.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
