A store is full when its live data has reached the quota, and the alarm is read off the state. 2027-01-05. Stands.

# The quota

Nothing bounded the live data, so too much of it killed every node, and killed each again as it restored. etcd's clients and operators
know one answer to that: `mvcc: database space exceeded`, and the alarm `NOSPACE`.

## Where the alarm lives

| option | |
|---|---|
| As in etcd, a refusal raises the alarm by an entry | It needs a new effect, at which older builds stop, and a rule for when to clear it. |
| The leader remembers that it refused | It needs a flag in every heartbeat, and a failover forgets it. |
| Refuse what would pass the quota, and derive the alarm from the size | The size then never reaches the quota, so writes are refused with no alarm showing. |
| Let in the write that reaches the quota, and refuse from then on | Chosen. |

With the last, "full" is a comparison that any node can make, after any restart. It clears with the deletion that makes room. The price
is an overshoot of one request, and that each node reports by its own flag while the leader's decides.

A full store still takes an update that makes nothing larger, which etcd refuses. Kubernetes must update an object to delete it if it
has finalizers, and a client that holds a lock by rewriting a key should not lose it.

## Small keys

Counting keys and values alone would let 140 MiB of 18-byte keys into a node of 512 MiB: eight million, at about 320 bytes each. Adding that
overhead to the one figure would make `--quota-backend-bytes` disagree with `live_bytes` and with the size in `Status`. So there are two bounds.
The flag's counts bytes. The other counts memory, and follows `--memory-bytes`. A node of 512 MiB takes 434,350 such keys
(`go test ./test/e2e -v -run TooMuchData`).

## A refusal that older builds can read

A refused repeat is logged with its verdict, and a build that meets an unknown refusal stops. A new number would thus have let a full store
crash the nodes that a rolling upgrade had not reached. `NoSpace` is stored as `TooLarge` with the clock set to 1. Older builds read a
refusal that also means "never applied".
