# tally-2: A hung disk stops TLS handshakes (open)

**Found by** an independent check of the core. With the certificate on a disk that hung, a node took no new connection, and nothing named the cause. 13136ef0 did the same.

**Cause.** Each handshake read the files, under a mutex and with no limit of time. So did the check that reports them.

**Fixed in part.** That check now has a limit, so `/readyz` names the disk.

**Tried, and undone.** A handshake waited 2 s for each set of files, and then used the last good contents. An independent test (wears-1) made each read take 2.5 s, so that none ever counted.
The client of a removed CA was then served, and a node with a revocation list refused everyone. To wait is safer. Left to try: let a late read store what it found.

**Test.** `TestTheLastCertificateIsUsedWhileItsFileHangs` in internal/base/certs is marked, and takes `-known`.
