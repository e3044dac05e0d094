# Whatever pays a rate has waited for it

Independent tests of v0.5.0 found seven faults in the rates: platform-P6 and P7, guards-T5, T6 and T8, and record-A1 and A3.
Waiting and paying were two walks of a request, which disagreed. So some calls paid and never waited, and their debt shut the others out. Some waited, and paid only much later. Lists queued though the rate was far off.

## Reads

A read's size is known only once its response is built. These were considered:

| option | why not |
|---|---|
| Every read takes a turn, as lists did. | It makes all reads under a limit run one at a time, each with its trip to the leader. That was guards-T8. |
| Reserve an estimate, and settle afterwards. | A read of an old revision has no good estimate. Too low a guess lets a crowd through, and too high a one stalls the rest. Refunds would also need a new peer message. |
| Build, and wait with the response in hand. | Up to 1,024 responses would hold their account's memory for five seconds, and so slow other callers behind the same proxy. |
| **Build, and pay only if there is still room.** | Chosen. |

`atRate` builds any number of responses at once while the rate has room. One that then finds a debt is thrown away, waits in line, and is built again.
A call that has queued for the processors looks at the rate once more before it builds, so a crowd of large lists wastes only as many as were being built at that moment.
Ranges, transactions that only read, an election's `Leader` and a compare-and-set that has lost all go that way.

## Writes that read

A write that has been applied cannot be refused, so it pays first, by the present size of what it will show, up to 4,096 keys of a range. The rest is paid afterwards, unless the rate is already five seconds behind.

The first idea was to make every write that might read wait. That would have put all of Kubernetes' updates behind a limit that was meant for its lists, since each has a get in case it loses. So such a write waits only once it has lost, when it has changed nothing and is a read like any other.

Deletions are promised always to pass. What one returns with `prev_kv` counts only while the rate has room, so it cannot starve anyone. It is not held to the rate: each value can be had that way once.
The same goes for the repeat of an applied write under its id.

## Who waits

A node waits for half of a call's deadline, and package `client` and the proxy give each copy of a write a deadline of about two seconds. Longer deadlines for all copies would slow every failover from a node that sits on a write.
So a refusal after a short wait is followed by one last copy, with twice the patience that is left. A put through a proxy still waits at the proxy, outside its gate.

A caller's own id makes each copy a repeat, and a node called such an id off with its first refusal. The new metadata key `cairn-not-last` asks it not to, and the last copy goes without it. A node of v0.5.0 ignores the key, and then refuses as early as before.

## Cost

`BenchmarkSmallCalls` was run alternately, three times each, on a machine so crowded that a call took several times its usual processor time. These are microseconds of that, and the allocations did not change.

| | before | after |
|---|---|---|
| a put, with no limit | 23.1, 24.9, 23.7 | 24.2, 23.0, 22.5 |
| a get, with no limit | 28.1, 27.9, 27.4 | 28.8, 27.9, 31.6 |
| a compare-and-set under 100 limits | 20.3, 25.1, 21.1 | 26.6, 23.2, 25.2 |

The ranges overlap. A limited call now takes one more lock, and a read that meets a debt may be built twice.
