# reports-U6: `cairn top` hid a reader that used gzip

**Found by** an independent test of what the tools report, on v0.5.0.

**How it showed.** A client that read 3 MB of text a second showed as 7.9 kB a second, while `--read-bytes` counted it in full.

**Cause.** The meter and the log of slow calls used the size on the wire.

**Fix.** A call's trace counts what it sends as it was before packing. The metrics of the network still count the wire.

**Test.** `TestAReaderInGzipIsRankedByItsPlainBytes` in internal/server/etcdapi. Before the fix a read of 10,000 bytes showed as 87.
