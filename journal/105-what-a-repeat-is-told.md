# What Resolve and a repeat are told

Decided on 2027-01-05: a receipt says whether its request changed anything, and every error that a repeat gets is first checked against its id. Stands.

Review found three wrong answers, and `go test ./internal/server/etcdapi -run 'Resolve|Repeat'` showed each before the change. The options
that lost were weighed on paper.

## Resolve gave another client's revision

A deletion of nothing and a grant left the same receipt: succeeded, wrote no key. Resolve gave the current revision for both.

- *Answer 0 unless a key was written.* One line, and worse than the bug. Clients take 0 to mean "never applied", so they would
  report a granted lease or a compaction as refused.
- *Log a repeat that changes nothing as fenced.* The next repeat would then be refused, where it is promised its first response.
- *A new bit.* Chosen. The verdict's flags have none left, and an older build stops at a tag that it doesn't know. But it reads and
  drops a clock, and never writes a clock of 0, so that is how the bit is written.

The bit marks the idle request and not the grant. A receipt from an older build therefore errs as it always did, and never towards a false
"never". An older leader's snapshot drops the bit, so `cairn verify` compares without it.

## A repeat was told "not applied"

`no leader` and `permission denied` were the two that review found. The class is every check that runs before the leader looks the id up:
a node with a lower `--max-request-bytes` did it too. So the fix is in none of the checks. It is where every unary call's error
leaves the node. A repeat that failed is looked up in the node's own state, and if it isn't there the node resolves it, which fences it.
The error stands only if the answer is "never".

Answering `request timed out` to all of them would have been true, and simpler. But a user who has lost a right would then retry for ever.

Two errors cannot be treated so. Clients sign in again only on the exact words `invalid auth token` and `user name is empty`, and a
node must not fence ids for a stranger. The guide says that they speak of one copy. If the token was good once, the node still knows whose it
was, and says so if that user's write was applied.

## A repeat after a compaction timed out for ever

The response is built from the keys that the write saw, and those had been compacted. Success without `prev_kv` would say that the key had
not existed. But the write's own record holds all that it replaced, and chunks stay for the restore period, long after a compaction. So
puts and deletions get their whole first response from the record. What is left (a read in the transaction, a chunk that has
gone, a lost right, a response too large) gets a new error, `applied at revision N`. Its code is `AlreadyExists`, which no client
retries, and which we use for no refusal.

## A wrong guess

I first had a node answer a repeat from its own receipts without asking the leader. `TestTheLeaderHasTheLastWord` failed: a node that lags
then showed a response to a user whose right had been revoked. The node's own receipts now only choose the error.
