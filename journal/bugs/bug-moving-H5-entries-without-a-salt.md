# moving-H5: an imported value could be worked out from the head

**Found by** an independent test of imports and encryption. A PIN that was written to etcd during a live import was found from the encrypted cluster's head alone, by trying each against the entry's checksum.

**Cause.** Only a client's own write got a salt. Imported revisions and the ends of leases went through the protocol's `Propose`, which has none.

**Fix.** The replica has its own `Propose`, which salts, and hides the protocol's. That one is left with the empty entries that open an epoch.

**Cost.** 8 bytes in each such entry. Entries that are already stored stay as they are, until the retention drops them.

**Test.** `TestTheEntriesThatNoClientAsksForHaveSaltsToo`.
