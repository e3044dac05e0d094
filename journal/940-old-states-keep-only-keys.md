# Old states keep only keys, and a role's change is logged as that change

2027-01-10. An outside stress test took 512 MiB nodes past their memory with loads that changed no key: 50,000 leases of 63 s reached 865 MiB,
and one role with 2,500 prefixes killed two nodes of three. `cairn_memory_used_bytes` added up to 30 MB of a heap of 445.

## The causes

The history keeps the states of up to 16,384 revisions, one for each page of recent records, and those under lists and streams. It weighed each by its key
changes. But a state also pointed to its leases, tokens, receipts and policy, and those change without a revision. So the quieter the keys, the more each state kept.

Apart from that, a permission copied its whole role, into the entry and into every node's memory. A user's roles were a slice too, deleting a role
visited every user, and each change copied a 128th of all users or roles.

## Old states

| option | result |
|---|---|
| Charge each entry without changes a guess at what it copied | The finder's trial: 372 and 440 MiB. It is a guess for each kind of entry, and the next kind of state would have to remember it. Renewals would also push out states that readers want. |
| Strip the old states whenever enough such entries have come | It allocates a state for each write that it strips, and misses the lease trees that a write of a key copies. Not built. |
| **Keep a `store.KeySet`: the revision and the key table, by value** | Chosen. The case cannot arise, for any present or future part of a state. |

A write copies about 100 bytes into a deque where it appended a pointer, and the state itself now dies young. Applying and publishing one write took 2.06 µs for 1.94 (means of three), and allocated 79 bytes more. A read of an old revision allocates a state around the keys.
With 200 leases replaced between two revisions an old state kept 30,323 bytes, and with 200 permissions 702,442. Each now keeps under 4,096
(`TestOldStatesKeepNothingOfEntriesThatChangeNoKey`). The finder's renewals peak at 274 MiB, with a level heap of 77 MB.

The other holders of states were read too. A watch stream kept the policy that last spared it, and now keeps its revision. Uncommitted states are bounded by the calls under way and,
for expiries, by [a window](941-expiry-keeps-up.md). A snapshot, a checkpoint and a loan each keep one state, so at most one copy of its tables.

## Policies

Users, roles, memberships and permissions are now in persistent AVL trees, and an entry holds the administrator's request (effect 16). Whole users and roles (effect 6) remain for snapshots,
imports and old entries. A property test requires both forms to give the same bytes.

- **Permissions are an interval tree.** A list of merged ranges cannot be kept up under revocations without a rebuild. Counts at the boundaries would be quadratic for nested ranges.
- **The store's B+ tree was not reused.** It has no summaries, and the key order reaches into its nodes. The libraries that were considered have none either, and their clones write to the original.
- **One more tree has every role's permissions.** A scheduler may have a role for each machine, and each of those may share a prefix. A check walks the permissions for the key, and turns to the user's roles once it has seen as many as there are of those.
- **The nodes of the policy that is being made are changed in place,** so loading a snapshot copies no paths.

| | before | after |
|---|---|---|
| a change, among 12,000 users | 17.4 µs, 7,272 bytes | 3.8 µs, 1,232 bytes |
| a check of one key, likewise | 239 ns | 292 ns |
| 20,000 prefixes on one role, one call at a time | out of memory at about 2,500 on small nodes | 1.2 s for every 2,000; 123 MiB |
| 120,000 users, each with a role and a prefix, and then 120,000 prefixes on one role | | 47 s; 3.0 to 5.0 s and 0.9 to 1.8 s for each tenth; a heap of 234 MB |

These are single runs on a busy machine. Users and roles now count against the quota on memory, since nothing else bounded them. They may go a quarter past it, so that root can still grant a right in a full store.

**Left.** Deleting a role that 120,000 users have is one entry, and takes time in proportion inside a step, as it did before.
