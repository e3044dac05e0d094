# Verdicts and request ids

**The problem.** A write that is retried across a failover must be applied once, and get its first answer. Nearly
every write has an id, since a node gives one to whatever it forwards. At 3,000 to 30,000 writes a second that
is up to a million remembered requests, replicated, in snapshots, and added under the node's one lock.

**What to remember.** Keeping responses is unbounded: a transaction can return megabytes. We keep a *verdict*: the
revision that the command saw, whether it wrote, whether its compares held, and any refusal. With the keys at that
revision, which history has anyway, it determines the whole response. So the leader never builds responses or
runs a transaction's reads. The node that the client asked does, off the lock, by running the same code over the
same keys; a repeat is answered the same way. A compare-and-set that wins needs no keys at all.

**Where to keep it.** States are immutable and branch when a log is truncated, so a plain map won't do. We built two:

| one lookup and one insert, among a million | garbage | allocations |
|---|---|---|
| the keys' tree, ordered by nonce | 1,790 B | 13 |
| shared append-only segments, each with its own hash table | 48 B | under 1 |

`go test ./internal/kv/store -run xx -bench AlternativeRequests` at bd13f98 ("store: measure a library B-tree for keys,
and a tree for request ids"). The tree would have doubled a write's garbage, and given the collector a million
more items under pointers. Segments hold none.

A lookup would have to try over a hundred segments, but an id carries the revision that its sender last saw, and
can't have been decided before that. So a fresh id tries one or two. The stalest tries all, in 7.2 us
(`-bench StaleID -cpu 4`). An id takes a compare-and-set from 7.2 us to 8.0 us (`-bench Swap -cpu 4`; one run each, on
a shared machine), and a million take 19 MB in a snapshot.

**What we missed at first.**

- Ids are forgotten below a *revision*, but grants and fences take none, so a flood of those could never be
  forgotten. Past 1.1 million they are now refused, until a key changes.
- A client that reuses an id for another request gets the first one's verdict. A `Put` that was handed a failed
  compare's verdict would have indexed an empty response and crashed the node. It is now an error.
- "Refused" is a claim about all copies of a request. A node that turns away a *repeat* knows nothing of the
  first copy, so it says "unknown". A request with an id and no repeat flag counts as a repeat.
