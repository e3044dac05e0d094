# stress-T1: the end of a lease with very long keys took a node past its memory

**Found by** an independent test of the core under stress.

**How it showed.** A lease got keys of 1 MB until the quota refused more, and expired. Nodes of 512 MiB peaked at 745 MiB, and a bystander's put took 14 s. To delete such keys by range took them to 801 MiB.

**Cause.** The deletion is one entry of 45 MiB. Heap profiles show it copied for the peers, the log, the index of keys and the chunk, which lists the keys once more. The node that led allocated 3.4 GB for it, about half
by growing two lists step by step. No bound on an entry followed from `--memory-bytes`.

**Tried first.** [Counting a leased key twice](bug-guards-S3-keys-on-leases-count-twice.md) let in 47 such keys where there were 94. The peak was still 725 MiB.

**Fix.** The keys that a write deletes, and those that puts leave on a lease, are bounded by a 32nd of the smallest voter's memory. The refusals are those of the fixed bound of 47 MiB. The two lists are sized beforehand.
Without that, five leases that ended together took a node of 1 GiB to 1,047 MiB. With it, the store full and twelve nodes on four cores, the peaks were 1,012 of 1,024 MiB and 492 of 512. Puts still waited for seconds there.

**Cost.** Below 1.5 GiB a very large deletion must be made in parts. At 512 MiB that is from about 150,000 keys of 100 bytes.

**Left.** A lease that was filled before the upgrade, on larger nodes or by an import still ends in one revision, as it must.

**Tests.** `TestALeaseWithVeryLongKeysEndsWithinTheMemory` in test/e2e, and `TestTheQuotaBoundsTheKeysThatOneRevisionDeletes` in internal/kv/store.
