# F120: One read of the head that changed on the way halted a node

**Found by** a tester of [J27](bug-J27-a-put-that-changed-on-the-way.md)'s fix, with real processes. It is older than that fix.

**How it showed.** A proxy flipped a bit in 8% of the bucket's answers. A running node halted for a second at each bad head, one that was starting could exit and advise `cairn recover`, and a takeover did not end. Nothing was lost.

**Cause.** A head that failed its checksum was taken for damaged at the first read. Other objects are read again.

**Fix.** It is damaged only if a second read gives the very same bytes. Otherwise the read has failed, like any other.

**Test.** `TestAHeadIsNotDamagedBecauseOneReadOfItWas` in internal/storage/archive failed before. The tester's case then passed at that rate, once with three voters and once with none. With three, six heads came damaged, no node exited, and the longest gap was 0.4 s.

**Cost.** A head that is damaged is read twice.

**Attacked** at 6b0235e, with real processes. A proxy spoiled one read of the head as a node started, and one as the leader was killed. With a bit of the body flipped, or an empty answer, no node halted or exited, twice each.
A head that was truly damaged halted all three within 0.3 s, and `cairn recover` worked. **One case is left:** a flipped bit in the format's number is believed at the first read.
A node that was starting exited and advised a migration, twice of twice, and came up when started again. The takeovers were not harmed.

**A second fix.** Any head that cannot be decoded is read again. The test now flips each byte in turn, which failed before, and in the tester's case the node started.

**Attacked** at 723c9f7, by reading the second fix and running the same script on real processes. With one read of the head spoiled in its body or its format's number, or empty, a node started and a takeover went through, twice each.
A head that was truly damaged halted all three nodes in 0.2 s, and `cairn recover` worked. Nothing was found.
