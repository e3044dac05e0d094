# O14: A head overwritten with other JSON passed for another version's

**How it showed.** Someone put back what `cairn inspect head` had printed. The nodes did not halt, and `cairn recover` refused, and advised a build of "version 0".

**Cause.** JSON with no `format` decodes as version 0, and any unknown version is left alone.

**Fix.** No version has written an envelope without a format, so that is damage. One that names another format is still left alone, whatever else it holds.

**Test.** `TestJSONWithoutTheEnvelopeIsDamageAndNotAnotherVersion` in internal/format/head. The original reproduction passes.

**Cost.** None.

**Attacked.** Read. The test fails with the fix reverted.
