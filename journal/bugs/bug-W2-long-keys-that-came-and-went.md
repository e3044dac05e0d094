# W2: Long keys that came and went

**How it showed.** A client put and deleted many keys with a long common ending. Nodes then ran out of memory again and again, with no client.

**Cause.** Every budget for lists of keys went by their compressed size, which can be a ten-thousandth of what they take in memory.
A chunk's list was also unpacked by whoever wanted only its layout.

**Fix.** Chunks and indexes record the size of their list before compression. Folding, merging and reading count at least half of that.
A footer's list is a section of its own, and is unpacked only by a caller that has counted it.
Storing such lists uncompressed also worked, but would upload and download all those bytes.

**Test.** `TestKeysThatCompressWellAreBudgetedByTheirLength` in `internal/storage/archive`. The original reproduction, on nodes of 512 MiB, passes.

**Cost.** A change of format, in the same versions as [V1](bug-V1-a-value-is-known-by-its-key.md). About 20 bytes for each chunk in the head.
One fold takes in a bounded share of such keys, so the head is longer for as long as they outrun it.

**Attacked.** The change was read, and nothing found. Its test fails without the fix, and passed five times under the race detector on two busy cores.
