# known-N7: a database whose end was zeros was imported

**Found by** [an earlier test of cut files](../475-trying-to-break-settings-blocks-repair-and-recovery.md). `--allow-no-hash` took a copy that had its whole length but not its last bytes, and the cluster served a value that ended in zeros.

**Cause.** The check covered the pages' structure, and such zeros can lie wholly inside one value.

**Fix.** A file without a hash is refused if more than 8 bytes of a value lie in the zeros with which it ends.

The first fix allowed none. An independent test then had 18 of 30 sound databases refused, since every object of Kubernetes ends in a zero byte, and a large leaf is often last in the file.

**Cost.** A sound file whose last value ends in zeros has the same bytes as a copy that stopped there. With more than 8 it is refused, and the error says to save a snapshot from it.
A copy that lacks no more than the last 8 bytes of its last value is taken for sound.
Changed bytes inside a value that has sound data behind it still cannot show. That is the risk which the flag names.

**Test.** `TestADatabaseWhoseEndIsZerosIsRefusedThoughItNeedsNoHash`.
