Replaced by [427](../427-a-lock-under-a-request-id.md).

# E3: a JSON Lock or Campaign that the network held up (open)

**How it shows.** A client of the JSON gateway gives up on a `Campaign`, calls again with the same lease, wins and proclaims. Then the first request arrives, without the hang-up behind it.
It overwrites the value or, after a resignation, takes a place again. etcd does the same. By reading, so does gRPC behind a balancer that answers pings itself.

**Narrowed.** We had said that no client of the gateway can be asked whether it still waits. That was wrong for HTTP/2, and those are now pinged as gRPC's are
([X1](bug-X1-copies-that-outlive-their-callers.md)), which costs them a round trip. `TestANodeTakesNoPlaceForAJSONCallerOnHTTP2ThatItCannotHear` failed before. On HTTP/1 a hang-up that has arrived is heeded.

**Why a node cannot answer both as etcd does and safely.** Take two runs. In both, a client wins with some lease and proclaims, and then a `Campaign` with that lease and the first value arrives on a connection of its own.

1. In one, the client has just sent it, and waits. etcd sets the value and answers, and its own election recipe does the same, so Cairn must.
2. In the other, it was sent first. A balancer held it, and now passes it on, not having heard that the client has gone. The value must not change.

The request has no id, time or revision, so its bytes are the same. The balancer acknowledges TCP, answers pings and takes interim responses by itself, the same in both runs.
The API has no message that the client itself must answer. So the node sees the same in both, acts the same in both, and is wrong in one. The test is both runs at once.
Only the client can tell them apart: by a new lease, or by calling off an id, as package `client` and the proxy do.

**Not built.** With no balancer between, a node could send `100 Continue` over HTTP/1.1 and wait for the client's kernel to acknowledge it or reset. That would miss a client that has given up without
closing yet, and every balancer. It would also send each client a response that it did not ask for, and wait out a delayed acknowledgement on each call.

**What to do.** After an unknown outcome, revoke the lease and call with another.

**Test.** `TestAJSONCampaignThatWasHeldUpDoesNotOverwriteWhatItsRepeatHasProclaimed` in `internal/server/etcdapi`, which was marked until the refusal below.

**Attacked** with real processes, at a node and at a proxy. A `Campaign` of curl's over HTTP/2, delivered late and without its hang-up, left the proclaimed value alone.
Of 1,600 `Lock` calls with random deadlines, no two held the lock at once.

## A refusal for the overwrite

The argument assumes that the first run must succeed. A node can refuse both, which is never a wrong answer, and the first run is rare: a winner that has proclaimed seldom campaigns again without resigning.
So a `Campaign` over HTTP/1 is now refused if its key has been put more than once and has another value. A proxy passes the mark on. A repeat with the same value still finds its place.

**Tests.** The marked test passes unchanged. A test of what is refused, since replaced, and `TestAJSONCampaignDoesNotUndoAProclamationThroughAProxy` in internal/server/proxy failed before too.
A real node overwrote the value before, and now refuses.

**Cost.** One more listed difference from etcd. The store does not say who put a key, so a client that campaigns a third time with a new value, without resigning, is refused too.

**Still open.** For the rest the first run is plain use, and cannot be refused.

- To lock again with the same lease after an `Unlock` is what every client does. `TestAJSONLockThatWasHeldUpDoesNotTakeAPlaceThatItsRepeatHasGivenUp` is marked.
- A balancer that speaks HTTP/2 to the node looks like a client, so to refuse its calls is to refuse everybody's.
- A client that gives each try another value can have the second overwritten by the first, until it proclaims.

A redirect is a message that only a client answers, so the argument overlooked that too. But curl follows none unless it is told to, and every `Lock` would need one.

**Attacked** after the refusal, with curl at two real nodes and a proxy, over HTTP/1.0 and 1.1, and at `/v3` and `/v3beta`. No `Campaign` undid a proclamation, and a repeat or a call after a resignation was not refused.
Over HTTP/2 it overwrites, as above. A second reader found the unmarked test unchanged.

## No call over HTTP/1 changes a value

**Fix.** The third case above need not stay. A `Campaign` over HTTP/1 is now refused whenever its key is there with another value, so none overwrites anything.
`TestAJSONCampaignIsRefusedOnlyIfItWouldChangeItsKeysValue` failed before. It takes the place of the test that demanded that overwrite, and keeps its other demands.

**Cost.** A client that gives each try another value is refused if an earlier try has its place, which may be the winner's. It must repeat that value, or revoke the lease.

## An attempt that failed: the redirect

A redirect would be a ping, through any balancer. Its address could name the present revision, so that the call which follows holds only if the key has not come or gone since. A trial build answered each `Lock` with a 307, and real clients
called it while another lease held the lock:

| client | what it did |
|---|---|
| `curl -L`, Python's `requests` | waited, as it should |
| `curl --fail` | **exited with 0 at once** |
| `requests` with `allow_redirects=False` | **returned a response that is `ok`** |
| Python's `urllib` | raised an error, so it could never lock |

So a script would go on as if it held the lock, with no fault at all. That is worse than this bug, which leaves a key in a queue and never makes two holders. The user agent does not say whether redirects are followed.

## Why the rest cannot be fixed

Take a `Lock`, an `Unlock`, and then a `Lock` with the same bytes. In one run the client has just sent the last. In the other it sent that first and gave up, and a balancer held it. A node can do three things:

1. **Decide from what has arrived.** That is the same in both runs, so it takes a place in both or refuses both. To refuse both is to let no lease lock twice, against promises 17 and 85.
2. **Ask, and go on with the call.** Acknowledgements, pings and interim responses all end at the balancer, and no client of etcd's answers an interim response. It learns nothing.
3. **Ask by ending the call.** A client that does not know to call again takes that for success or for failure. The first is the table above, and the second is to refuse both.

The same holds for a `Campaign` that comes through a balancer over HTTP/2. A fix needs the client's help, which package `client` and the proxy give.

**Attacked** at b89f418 beside c481400, with `requests` at a real node, a proxy and HAProxy, and nothing broke. No `Campaign` changed its key's value, be that empty, proclaimed or of 500 kB. A repeat with the same value, and a new value
after a resignation or a wait that was given up, succeeded. Four calls with one lease and four values raced 20 times at each: one won every time, and its value stood. Through HAProxy that never held before.
No call was held up in the network. A second reader found the new test **stricter**: it keeps the repeat, the refusal after a second put and the call over gRPC, and also checks the value. Only the demand for the overwrite is gone.
