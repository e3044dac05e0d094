# stress-T1: the end of a lease with very long keys takes a node past its memory

**Open. Found by** an independent test of the core under stress.

**How it shows.** A lease gets keys of 1 MB until the quota refuses more, and expires. Nodes of 512 MiB peaked at 745 MiB, and a bystander's put took 14 s.

**Tried.** [Counting a leased key twice](bug-guards-S3-keys-on-leases-count-twice.md) lets in 47 such keys where there were 94. The first script then gave 596 MiB and a put of 7 s, and the test below 715 MiB with mapped files.

**Cause.** Not traced. The expiry is one revision of 45 MiB, which is more than such a node's whole backlog, and no bound on a revision follows from `--memory-bytes`.

**Left to try.** A bound on the bytes of a lease's keys that does follow from it.

**Test.** `TestALeaseWithVeryLongKeysEndsWithinTheMemory` in `test/e2e`, with `-known`.
