# core-4: a CA file with one damaged certificate was taken for good

**Found** by an independent check of a record against the promises.

**How it showed.** The second of two CAs in `--trusted-ca-file` was cut short. Its clients lost their connections, the log said "reloaded", and `/readyz` passed.

**Cause.** Go's PEM reader skips a damaged block in silence. Only the revocation list counted the marks.

**Fix.** All three kinds of file go through one reader that counts them, and a certificate that does not parse is an error. The last good contents stay in use.

**Cost.** A node does not start with such a file. A block that is commented out is still allowed.

**Test.** `TestAFileWithOneDamagedCertificateIsNotTakenForGood` in internal/base/certs.
