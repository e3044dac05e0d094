# Encryption, and changing its key in place

Whoever could read the bucket or a disk could read every secret. [The guide](../docs/operate/security.md#encryption) and [the format](../docs/reference/formats/encryption.md) say what was built.
The options below were weighed on paper. Only the chosen ones were built and timed.

| what is encrypted | |
|---|---|
| Each value, as Kubernetes does | Keys, users and hashes still show, and nothing compresses any more. |
| Whole objects, by a wrapper around the bucket | A ranged read must be widened to the cipher's blocks. It misses the chunks inside the head, and the disk. |
| **Each section, log batch and cached value, after compression and inside its checksum** | Chosen. These already are the units of reading. Damage fails the checksum, and a wrong key shows by its id, so neither is taken for the other. |

| the cipher | |
|---|---|
| AES-GCM with random nonces | Safe for 2^32 pieces under one key, which is six hours at 200,000 a second. |
| AES-GCM with counters | A disk that is rolled back, or a bucket that is copied, repeats them. |
| **XChaCha20-Poly1305 with random nonces** | Chosen. A century at that rate is 2^49 pieces, so two share a nonce with a chance of 2^-95. It adds 40 bytes to each. |

| changing the key | |
|---|---|
| Wrap one data key anew | Instant, but whoever had the old key and one old head reads all that is ever written. It is used only for the disks. |
| Wait for the old objects to expire | A quiet cluster keeps its snapshot for ever. |
| **Rewrite each object under its own name** | Chosen. No length changes, so no head or index does. The price is that objects are no longer quite immutable, and that a put which lands very late brings the old key back. |

Two leaks were not in the data. Heads and names show entries' checksums, which would confirm a guess at a short value, so entries have a salt.
And whoever can write a record to the bucket was sent every write as a peer, so peers prove that they have the key.

## What a second reading found

- The rewrite put back whatever it could not read. A byte that flipped on its way from the bucket would have become damage for good. It now reads such an object twice.
- The rewrite stopped at a section whose length was damaged. The sound ones behind it kept the old key, and would later have been called a wrong key. It now searches for them.
- `cairn adopt` could not read an encrypted original's head, warned, and went on. That left two homes for one cluster.
- The old key could leave the head while a node's `inline-chunks` was still under it.

## What it costs

The commands are in [Performance](1221-figures-since-v0.4.0.md#encryption). The three were run in turn, on a quiet 32-core machine.

| | the commit before | without a key | with one |
|---|---|---|---|
| fleet: cores | 3.97, 3.43, 3.50 | 3.52, 3.42, 3.48 | 3.49, 3.38, 3.65 |
| fleet: p99, ms | 10.4, 6.1, 6.1 | 6.6, 5.8, 5.9 | 6.4, 5.7, 6.8 |
| heartbeats: µs of CPU a write | 97.4, 81.7, 85.8 | 80.7, 83.1, 87.1 | 85.8, 84.5, 84.3 |
| heartbeats: thousands a second | 138, 174, 163 | 149, 152, 162 | 156, 162, 176 |

The noise hides the cost, so the nodes were also profiled, once each, on a busy machine. Package `crypt` and the cipher had 2.5% of the samples under the fleet's load, and 2.6% at 20,000 heartbeats a second.
Neither the full fleet nor a change of key in a large bucket was timed.

## Under faults

The three runs of the plan `encryption` were made with two seeds, and confirmed 279,000 writes. No file showed a key, and a change of key alone held writes up for 0.05 s at most.

One of the six broke `fencing`, in *drop-key-pause-leader*. The check was wrong. That fault ends by restarting every node, and the three requests were the probe of the bucket that the woken leader's *next* process made as it started.
The history now says when that restart was, and the rule lets only probes after it pass. With that time added, the same history passes. The fault itself is unchanged.

One more run, of three of those faults with `--succession=always`, passed.

test/recovery was also run once with a key in every process's environment, for seven minutes, in which it did not finish. 54 tests passed. Four failed since they read without the key, or use an older build.
One met [a race](815-entries-that-only-the-head-had.md) that also showed without a key, in three of eight runs.
