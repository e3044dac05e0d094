# 470. Trying to break identity, access, watches, health and the upgrade

A tester who wrote none of [400](400-only-init-makes-a-cluster.md), 401, 420 to 431 and 450 read their code, and then used the real binary as a careless operator would.
All of it ran on one machine against the emulator, without load, with etcdctl 3.7.4, curl and OpenSSL. Each figure is from one run.

## What broke

| what was done | what happened | now |
|---|---|---|
| A move by the guide, but one node of three kept the old `--bucket`. | It led the original alone, and all three were ready. 9 of 30 confirmed writes missed the real cluster. | [Fixed](471-adopting-closes-the-original.md). |
| `cairn adopt` on a drill's copy, in the bucket where the original ran. | It was adopted. | Refused, by the same fix. |
| `cat a.pem b.crl`, with the second list in DER. | The second list was skipped in silence, and its revoked client wrote. So it was with UTF-16, bare base64, gzip, and a page of HTML in place of a list. | The file counts as damaged. |
| A user was deleted, added again and given their role, with no pause. That is the advice after a stolen password. | The old watch went on getting events, at a node and through a proxy. It was shown in one process, and takes three calls between two checks 100 ms apart, or a node that lags. | A stream also remembers since when its user has existed. |
| The peers' certificates expired, and were not renewed. | No node logged a line, and all were ready. One was restarted, never came back, and blamed its address. | `/readyz`, the status and the log name the file. |
| The revocation list was emptied. | Every client was refused, while `/readyz` and `cairn status` said that all was well. | The same fix. |
| The AWS credentials file was saved with a byte-order mark. | The node kept the old key, and said nothing. | The log names any renewal that fails. The SDK still cannot read such a file. |
| One endpoint of a bucket listed whole seconds, and another milliseconds. This was a mock. | The bucket was taken for a copy of itself. | A whole second matches any time within it. |
| The store's files were cloned with their times, into a second emulator. | A node served the clone. | **Open,** as X10. |

Two choices in those fixes:

- **Text beside PEM.** Refusing only binary bytes would pass bare base64 and the page of HTML. So only `#` comments and OpenSSL's own text are allowed. A file with other remarks now needs an edit, and the changelog says so.
- **A user's age.** Storing it would change the format of users. Each node notes it in memory, which is enough, since a stream lives in one process. After a restore from the bucket all users look new, and a stream is judged by its token again.

## What held

- **The outside scripts** on a mistyped prefix, a foreign object, both faults of revocation, renewed peers, `AccessDenied` and a stale address all give the right result. The Python clients are told the same wrong things by etcd.
  The script on an open port still gets in, since it calls from 127.0.0.1.
- **Strangers.** In a network namespace, 25 etcdctl commands and 11 JSON paths, by HTTP/1 and HTTP/2, were sent from another address to a node, a read-only node, a proxy, and a proxy of that proxy.
  With authentication off, none of the 188 got an answer. A list of addresses with one open plain port is refused in either order.
- **`init`** was killed at 11 moments. Each time a second `init` and a node went on.
- **`adopt`** was killed at 40 moments, and then three raced. All 40 copies served, and no original did. In an earlier run of seven, one copy had not served within my 8 s, and its log was not kept.
  Two of the 40 took 19 s, waiting out a lease that the first node had not released, which is the likely cause.
- **The upgrade.** `init` and `adopt` change nothing in a running cluster of v0.2.0. One node was upgraded, and put back. Then all were killed and upgraded, and served with all keys in 5 s.
  The guide of v0.2.0 already said not to route by `/readyz`, and its Service already published unready addresses, so an outage of the bucket takes no reader away.
- **An outage of the bucket** left `/serving`, the proxy's `/readyz` and reads working. A put named the cause, at a node and through a proxy. So did a first start with no store.
- **Ids over JSON,** at a node and a proxy: repeats, upper case, a UUID, a write and a lock after "never", and one id for two locks gave no false answer.
- **Input.** 23 spellings of flags and 7 variables worked, or got a clear message. Of 11 variants each of a list, a CA file and a key, 9 were read rightly, and two were refused: an empty file, and lines that end in CR alone.
- **By reading alone:** a final progress notice cannot pass an unsent event, since a response that failed stays in the batch. I had also guessed that idle followers would not notice losing the bucket. They do.

## Seen, and left

- With authentication on, a caller with no credentials can read `auth status`, and the revision from an empty transaction. Neither shows a key.
- If only the followers lose the bucket, the leader alone stays ready. Stopping it stopped writes until they had it back. The guide says to check every node first, and a disruption budget does.
- A proxy's `/readyz` does not look at its certificates. Its log names a damaged file.
- `etcdctl lease grant` repeats a refusal by itself, so in an outage it ends with its own deadline and no cause.
- A new node beside a leader of v0.2.0 logs the versions, but `/readyz` blames the network. It now points to the log. A proxy of v0.2.0 likewise tells only its log.
- With reads of the bucket throttled to 5 a second, two failovers took 10 and 19 s.
