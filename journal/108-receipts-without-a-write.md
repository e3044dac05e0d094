# Receipts without a write

Decided on 2027-01-05: receipts of requests that write no key have budgets, of which a user may take half of what is left, and root's commands are exempt. Stands.

[Ids are forgotten below a revision](22-verdicts-and-request-ids.md), so while no key changes nothing is forgotten. The table refused
everything but writes at 1.1 million. A user with no role could fill it with `Resolve`, and then nobody could grant a lease, compact, or delete that user.

## The options

- *Forget by time as well.* A forgotten fence lets a late copy be applied after Resolve has said "never".
- *Have the leader make a revision when the table is full.* A revision with no change would show in every client's arithmetic and in history.
- *Limit the rate of Resolve.* That only makes the flood take longer, and grants can do the same.
- *Count each user's receipts at the current revision, and start afresh at the next.* This was built first, and stops the attack as reported.
  But with a trickle of writes the flood then pushes other users' receipts out of the million: in
  `TestAUsersResolveCallsDoNotPushOutOthersWrites` a write's repeat was "too old" after 200 more writes. A flood ran at 47,000 calls a second, which would have cut
  everyone's ten minutes to about 20 s.
- *Count a user's idle receipts for as long as they are remembered.* Chosen. Such floods together can have half of the table.

A user may hold as many as are still free. One flooder gets half of a budget and a second a quarter, so there is room for a newcomer until
about twenty users have tried, and no count of users is needed. The counts are derived from the receipts, so no format changed, and a write's
receipt is not counted at all.

Grants keep the first rule, because they are real work, and a busy user of locks must not be refused for ten minutes. So a user who floods
grants while keys are being written can still shorten the time for which ids are remembered, as one who floods writes can.

With authentication off everyone is one owner. A flood then stops Resolve of unknown ids until the next write, and stops nothing else.

## The reproduction

`go test ./internal/kv/store -run 'Flood|PushOut'` has the floods in small. On three real nodes, a user with no role sent 1,150,000 `Resolve` calls from 256 goroutines.

| | calls answered | then a grant, another user's Resolve, a compaction and the user's deletion |
|---|---|---|
| before | 1,100,000 | all failed |
| after | 250,000 | all worked |
