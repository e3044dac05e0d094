# errands-4: After a failover to a slower clock, a backup or a restore passed without confirmed writes

**Found by** an independent test of the operator's tools, with real processes. The dead leader's clock had been 40 s ahead, and puts took 2 s. Of ten runs, eight exited with 0 and lacked writes. 13136ef0 has it too.

**Cause.** Since [drills-3](bug-drills-3-a-small-skew-passed-for-the-present.md) the present is the time in a head that was made after the command began. Any entry with a later stamp then proved it, and the old leader's all had one.

**Fix.** Only the head's last entry counts, and only if that head's own holder stamped it between that time and the head's. If the holder changes meanwhile, or its clock goes back, the present is taken anew from the next head.
The proof now reads no chunk.

**Test.** `TestNoStampOfAClockThatWasAheadProvesThePresent` in internal/storage/archive, which also has one leader whose clock is set back.
