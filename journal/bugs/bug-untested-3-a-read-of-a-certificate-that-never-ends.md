# untested-3: A read of a certificate that never ends blocks all later reloads (open)

**Found by** a reading of [the fix of tally-2](bug-tally-2-a-hung-disk-stopped-handshakes.md), and shown by a unit test.

**How it showed.** A read of the key's file hung. Sound files then took the same paths, and the node went on using its old certificate.

**Cause.** No read is begun while an earlier one is overdue.

**Weighed, and not built.** To read again beside the hung one. Each such read holds a thread, so their number needs a bound, and a late result must not replace a newer one.
That is left to try. The same code decides whom to trust, and an earlier change to it let in the client of a removed CA.

**Test.** `TestANewCertificateIsUsedThoughAReadOfTheOldOneNeverEnds` in internal/base/certs is marked, and takes `-known`.
