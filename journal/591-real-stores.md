# Eleven ways in which real stores differ from the emulator

Replaced in part by [611](611-two-proofs-that-proved-nothing.md): throttled puts must still race, and a repeated CRC is no proof.

**Problem.** The emulator shared the client's assumptions, so no test could contradict them. An audit of other stores' documents and bug reports, and a real MinIO, found eleven.
The worst: no node started where a name takes one write a second (GCS, R2), and the probe passed a MinIO that lets `If-Match` make a missing object.

All the remedies are below `bucket.Bucket`. To the protocol each is only a slow answer or an unknown outcome, which it already had to bear, so it is unchanged.

| the store | remedy | emulator's setting |
|---|---|---|
| takes one write a second to a name | The probe sends a loser again, alone. Writes are spaced after a 429. | `nameInterval` |
| lets `If-Match` make an object | The probe tries that, and refuses. | `conditions: recreate` |
| answers 404 in passing | A listing must agree. | `falseMissRate` |
| keeps versions | A warning, and advice. | `versioning` |
| refuses MD5, or lists only directories | Puts find their form. A refused listing is made of the directory. | `directory`, `checksums` |
| answers 409 to every racer | The same repeat in the probe, and jitter. | `conflicts` |
| wants an ETag in quotes, or without | Puts find their form. | `quotes` |
| expires credentials | They were [already renewed early](422-renewal.md). A test now lets a token expire. | `tokensExpire` |
| is in another region, or redirects | The error names it. No redirect is followed. | `region`, `redirect` |
| throttles | `ErrThrottled`, a metric, `Retry-After` and jitter. | `retryAfter` |
| is consistent only within an endpoint or a region | `cairn check --also`, and a list in the manual. | `conditions: per-host`, `listLag` |

## Absence

A missing head halts a node. A missing record is worse, because nothing shows: a leader that is told that a rival's record is missing goes on without its mark or its notice. A missing
chunk is reported as damage, and a missing identity as a copy. Twenty places test for `ErrNotFound`.

| option | verdict |
|---|---|
| Read the head again before halting | At one false answer in ten, three reads still halt once in a thousand. And it leaves the other places. |
| Let the protocol wait before it believes | A change to the protocol, and a node would serve meanwhile. |
| **No backend says `ErrNotFound` until a listing agrees** | Chosen. One place. The object was missing at the instant of the listing, which is within the call, so the answer is still linearizable. |

If the listing has the object, the get is sent again, three times in all, and then fails as any request may. A real loss costs one more round trip. A 404 for a put with `If-Match` is treated alike:
taken for a failed condition, it kept a leader from sending its head again for three seconds. It also tells a missing bucket from a missing object on GCS, where both are a bare 404.
This trusts listings, as the protocol always has. A store whose gets and listings are wrong together would still halt a node.

## Pace

| option | verdict |
|---|---|
| Numbered heads | No limit to meet, but a new format, and a stalled writer can make a deleted number again. Not built. |
| Always space the writes of a name on `gs://` | R2 has the same limit behind `s3://`. And Google only says that more *might* be throttled, so every failover would pay for what may be allowed. |
| A queue for each name | A takeover sends eight copies of a put. They would take eight seconds to drain, ahead of the put that matters. |
| **Wait only after a refusal, and keep only the newest write that waits** | Chosen. |

Under `test/faults`' small load, on a busy machine, with the emulator at 50 to 300 ms, the longest gap in writes over two killed leaders was 1.4 s with a strict limit, and 1.3 s with 409 for every race.
With three 404s in ten it was 0.26 s over one, and nobody halted. Those are single runs. A bid must wait for the dead leader's last head to be a second old, so about a second is the floor on such a store.
A second run gave 1.6 s, 1.4 s and 0.21 s.

With that limit, 20 to 60 ms and four clients, three nodes confirmed a put in 4 ms at the median, and 5 of 33 heads were refused. The audit had 67 of 94. One node took 2.04 s, as the audit found (2.2 s):
each write needs a head and then a record, and both wait. That is not mended.

Two things were wrong at first. A 409 held up the name's next put, which on S3 would have cost a takeover up to 100 ms after its own copies had collided; the jitter is now in the call that failed.
And every start on such a store logged that the bucket was failing, because of the probe's own 429s. Those now count as trouble only after three seconds without an answer.

## The form of a put

The probe could have found the form, but `cairn recover` and `cairn adopt` put without one. So the backend learns from its own puts: a 501, or a 400 that blames the request, has changed nothing,
and the next form is tried. It begins without quotes, because a store that wants them says 400, while Ceph answers quotes with a 412 that looks like any other.

A store may ignore a checksum that it does not know, so CRC32C could not simply replace MD5. The first put has both, and MD5 is dropped only if the answer repeats the CRC.
A trial with a wrong CRC would be better proof, but a store that kept that CRC would then fail other programs' reads. `cairn check` changes a byte on the wire instead, which tests any backend.

`go test ./bucket/stores -run '^$' -bench Chunk`, three times in turn on a busy machine: a put of 8 MiB over loopback takes 16.6 to 17.1 ms with MD5, and 4.5 to 7.0 ms with CRC32C.
