# tally-2: A hung disk stopped TLS handshakes

**Found by** an independent check of the core. With the certificate on a disk that hung, a node took no new connection, and nothing named the cause. 13136ef0 did the same.

**Cause.** Each handshake read the files, under a mutex and with no limit of time. So did the check that reports them.

**Fix.** Both read through a `wait.Disk`. The first handshake waits 2 s for each set of files and then uses the last good contents. Later ones do not wait. `/readyz` names the disk.

**Cost.** A change to a certificate or a revocation list does not count until its disk answers.

**Test.** `TestTheLastCertificateIsUsedWhileItsFileHangs` in internal/base/certs.
