# known-N7: a database whose end was zeros was imported

**Found by** [an earlier test of cut files](475-trying-to-break-settings-blocks-repair-and-recovery.md). `--allow-no-hash` took a copy that had its whole length but not its last bytes, and the cluster served a value that ended in zeros.

**Cause.** The check covered the pages' structure, and such zeros can lie wholly inside one value.

**Fix.** A file without a hash is refused if a value reaches into the zeros with which it ends.

**Cost.** A sound file whose last value ends in a zero byte has the same bytes as a copy that stopped there. It is refused too, and the error says to save a snapshot from it.
Changed bytes inside a value that has sound data behind it still cannot show. That is the risk which the flag names.

**Test.** `TestADatabaseWhoseEndIsZerosIsRefusedThoughItNeedsNoHash`.
