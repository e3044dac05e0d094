# tally-2: A hung disk stops TLS handshakes (open for nodes that ask for certificates)

**Found by** an independent check of the core. With the certificate on a disk that hung, a node took no new connection, and nothing named the cause. 13136ef0 did the same.

**Cause.** Each handshake read the files, under a mutex and with no limit of time. So did the check that reports them.

**Fixed in part.** That check now has a limit, so `/readyz` names the disk.

**Tried, and undone.** A handshake waited 2 s for each set of files, and then used the last good contents. An independent test (wears-1) made each read take 2.5 s, so that none ever counted.
The client of a removed CA was then served, and a node with a revocation list refused everyone. To wait is safer.

**Fixed for a node's own certificate.** A handshake waits 10 s for it, and then uses the last one, with a warning, as it does for any file that cannot be read. Later ones do not wait. A read that ends late stores what it found.
wears-1's scripts still pass.

**Left.** A handshake still waits for a CA's file or a revocation list. Take two runs in which the read has not ended: in one the file is as before, and in the other it now shuts this client out.
They look alike, so to serve the client in the first breaks the promise that the next connection goes by the new file in the second.

**Tests.** `TestTheLastCertificateIsUsedWhileItsFileHangs` in internal/base/certs. `TestAHandshakeDoesNotWaitForTheFileOfItsCAs` is marked, and takes `-known`.
