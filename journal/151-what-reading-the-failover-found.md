# What reading the failover code found

**Each copy of a `Lock` or `Campaign` is called off before the next; a stream keeps at most 4 MiB of unanswered requests; a call that
waits by design starts a new count of failures after a second.** 2027-01-05, stands.

[The stories](150-checking-the-proxy-and-the-client.md) found nothing, so we read `internal/failover` and `internal/server/proxy` for what the load
never does. Each finding has a test that failed first: `go test ./internal/failover -run 'LateCopy|ReadsNoAnswers|KeepsOnly|WaitsByDesign'`.

## A late copy of a Campaign

These two calls had no request id, because a repeat finds the place that its lease has. But the first copy may still lie in a paused node.
When that woke, it put the key again. In the test a winner had proclaimed "second", and the key went back to "first". By our reading
the same copy would also withdraw the place of a caller that still waited, and so fail its call.

| option | verdict |
|---|---|
| One id for all copies, as for a write | The repeat would not put the key again, and that put is what stops the first copy from withdrawing it. A lock could be freed under its holder. |
| An id for each copy, in `cairn-request-id` | An older node would use it for the withdrawal too, take that for a repeat, and leave the key of a caller that gave up. |
| An id for each copy, in a key of its own | Chosen. The client resolves the last copy's id before it sends the next. An older node ignores the key. |

Only the last was built. It costs one `Resolve` for each failover of such a call, and a `Status` if the client has seen no revision for ten seconds.

## Memory for a caller that does not read

A stream keeps each request until its answer has been read, to send it again. Flow control seemed to bound that. It bounds the answers,
though, and a request of a megabyte can have an answer of some tens of bytes: a refused watch, or a renewal padded with an unknown field.
The test's stream took all 32 requests of 512 KiB without one answer being read. Stripping unknown fields would not do, since a key can be as large.
So the sender now waits once 4 MiB are unanswered.

A watch that was created kept its whole request too, 1,048,590 bytes in the test for a key of three, while the node charged it as one watch. It now keeps no padding.

## Patience ran out on healthy streams

A stream started a new count of failures when it delivered something, or when one node had served it for 25 s. A quiet watch in a rolling restart does
neither, so the proxy ended it at the first move that came 30 s after an earlier one. Watches, keep-alives, observers, locks and campaigns now start a new count after a
second on a node, unless it was the node that gave up. Reads do not, since a read that has waited a second is failing.

## Wrong guesses, and what is left

- We suspected that a resumed `RangeStream` could have a limit of 0, which means none. A node always keeps the last key for the last part.
- We suspected that an empty token would fall back to the proxy's certificate. Neither this build nor the last one does that.
- Fifty clients with a watch and a lease each left no goroutine of the package after `Close`.
- A node makes the sign-ins of one connection for one user take turns, with 250 ms after a wrong password. A proxy is one connection, so its caller
  can hold up another's sign-in. We did not try this or mend it. [The guide](../docs/guide/clients.md) says so.
