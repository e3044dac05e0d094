A write that shows no values is answered from its own record, a caller that is not let in never has a write in doubt, and a watch waits for ever. 2027-01-05. Stands.

# The proxy answers as a node would

An outside check found three errors that only the proxy gave. Each has a test that failed first:
`go test ./internal/server/proxy ./internal/failover -run 'Rights|NoToken|OneCopy|WithoutLimit'`. The options that lost were weighed on paper.

## A put whose user lost permission meanwhile

It got `applied at revision N, but its response is not available`. A request with a known id gets its first verdict unexamined, so a user
could send an old id with a new range, and a node withholds the response from one who has lost the right. The proxy gives every write an id.

- *Trust `cairn-repeat: false`.* The caller sets that.
- *Have the verdict say that it was recalled.* A node also takes verdicts from the log, which does not say which copy was applied.
- *Answer from the write's own record, if the response has no values in it.* Chosen, and the code was there for compacted revisions. It covers puts,
  deletions, a compare-and-set that held, `Unlock`, `Proclaim` and `Resign`, as a first copy or a repeat. All that it can show is how many keys the caller's own write replaced.

A write with `prev_kv`, or with a read in the branch that ran, still gets that error, which is true. So does the repeat of a grant, a
revocation or a change to users, if its reply was lost *and* its sender's rights went meanwhile. A `Lock` gets `permission denied`, as its wait would have.

## A write with no token, in a failover

Its first copy went to the node that died, and so was in doubt. The second got `user name is empty`. The proxy then tried to resolve
the id, which a stranger may not, and so said `request timed out`.

- *Pass the second error on.* It is nearly always true. But if authentication is then turned off, a paused node can still apply the first copy.
- *Let strangers resolve ids.* They could then write to the log.
- *Never give such a caller an id that could be applied.* Chosen. An id needs a recent revision, and a caller without a token now takes that only from
  responses to others without one. If there are none it asks for `Status`. If that is refused, its write goes under an id whose revision no cluster
  reaches. That can be sent any number of times, and gets the node's own error, which may be about the request and not the caller.

A write with a *bad* token can still get `request timed out` in a failover. Another node may have taken the token for good, so its outcome is unknown.

## A watch was ended after 33 s

That is 3 s without a node and 30 s of patience, though the guide said that such a watch has no limit. A watch or an observer that does not
require a leader now has none. With all three nodes of `cairn dev` paused for 55 s, a watch through the proxy was ended at e9d9fb2, and now gets the next put.
A wait for a lock keeps its limit, since its key lease cannot be renewed meanwhile.

## Two more of the kind

The node and the client each had a list of the calls that take an id, and the node's lacked `Unlock`, `Proclaim`, `Resign` and changes to users.
So a repeat of one could be told `permission denied` after it had been applied. There is now one list.

The proxy passed `too old to know` to callers that knew of no id, and hid `invalid auth token` from a caller that was repeating a write itself.
An error about one copy now goes only to a caller that knows of others.
