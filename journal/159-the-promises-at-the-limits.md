The limits on quota, memory, bandwidth and disk are tested with the recorded clients, through failovers. 2027-01-05. Stands.

# The promises at the limits

The tests that came with [the quota](121-the-quota.md), [large deletions](122-large-deletions.md), [slow links](115-a-slow-link-to-the-bucket.md) and
[full disks](117-a-full-disk.md) read back the confirmed writes. They could not see a stale read, a missed event or a false refusal. So someone who had
written none of it put the fault runs' clients and checks under those conditions, and killed or paused the leader meanwhile.

## What the documents promise there

| promise | check |
|---|---|
| All eight of [the guarantees](../docs/guide/guarantees.md) hold as ever. | The eleven checks, which run on every story. |
| `NOSPACE` means not applied. | The recorder used to call it an unknown outcome. It is now a refusal, and `refusalsAreTrue` covers it. |
| A full store does not grow. | `theQuotaIsKept` adds up the live bytes at each revision of the bucket's history. |
| It clears by itself, and deletions go on. | The same check finds a full revision within the span of each refused request. |
| A large deletion takes one revision, and a key lease's keys go together. | `writesApplyWholeAndOnce`, `watchesAreExact`, `keyLeasesLast` |
| A node keeps within `--memory-bytes`. | Its `VmHWM`, before each kill and at the end. |

The quota's check counts bytes. The second bound, on many small keys, is only in `test/e2e`.

## The runs

    go test ./test/faults -v -run 'AtItsQuota|ALargeDel|QueueForASlow|ReallyFull|SmallNodes'          # 36 s on 32 cores
    go test ./test/faults -v -run 'AtItsQuota|ALargeDel|QueueForASlow|ReallyFull|SmallNodes' -full -timeout 0

The first run with `-full` had five stories at once, on a machine at a load of 60 to 150, so none kept up 3,000 writes a second.

| story | confirmed writes | events | longest gap in the writes | |
|---|---|---|---|---|
| at the quota | 161,863 | 3.9 million | 0.6 s | Every promise held. |
| 60,000 keys deleted by range | 187,181 | 8.1 million | 0.6 s | Every promise held. |
| a link of 8 MB/s to the bucket | 76,194 | 1.4 million | 3.1 s | Every promise held. |
| disks of 200 MB, filled during an outage | 124,146 | 1.4 million | 14.2 s | Every promise held. |
| nodes of 512 MiB, filled to the quota | 207,770 | 3.8 million | 1.6 s | No wrong answer, but the nodes reached 531 to 765 MiB: see [160](160-what-the-budget-missed.md). |

A kill falls within 8 ms of sending the deletion, or 100 ms with `-full`. An expiry cannot be aimed at so closely, and its kill mostly comes before it.
The simulation is what covers those moments.

## What was read

A follower's pending entries, its showing of a restored state, the pin and the leader's queue were read against promises 2 and 3. Nothing was found.

- Pending entries are not in the log, so they are neither acknowledged nor reported to a seal. Sealing drops them with their source.
- A restored state is at a tip of the bucket, and so is committed. A read still waits for the index that a leader vouched for.
- The pin only delays trimming, and a write that is handed back has not been decided.
