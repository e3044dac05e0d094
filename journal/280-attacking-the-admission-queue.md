*From a branch that never landed. Not ported.*

# Attacking the admission queue

Decision: a remembered password is refunded its cost once it has its seat, and a proxy names the caller of every sign-in. 2027-01-05. Stands.

A reader who wrote none of [the queue](235-one-admission-queue.md) found two ways in which guessed passwords held up honest sign-ins, and no wrong answer.

    go test ./test/abuse -v -full -run BesideAGuesser [-binary OLDER]

## A remembered password was charged as a hash

Every sign-in waits at the cost of bcrypt, so a fleet at one address, such as a proxy's, got about one sign-in for each wrong guess from another address.
On four shared cores, beside one guesser, 809, 3,329 and 2,357 of 12,000 had signed in after 6 s.

A remembered password cannot simply wait at a lower cost: a right guess would then pass the guesser's wrong ones, and he could cancel those unchecked.
So it waits at the full cost, and the difference is refunded once it has its seat, when the answer is given anyway. All 12,000 then took 1.4, 1.5 and 1.7 s, in alternate runs.

## A proxy did not say whose sign-in it was, if that had a token

etcd's Go client signs in again with the token that it has, and a guesser can show any. All those shared one place in the node's queue. A proxy now names the caller of every sign-in.

## Three tests that failed now and then

- **`TestResolveSettlesAnUnknownOutcome` was wrong.** Its node had applied the write, and rightly said so, in a race with the client's giving up. The node now
  holds its answer until the client has left. It failed 9 times in 300 before, and never in 1,500 after.
- **`TestOneClientCannotFillTheLineOfWrites` was wrong.** With 20 copies on one core under `-race`, 10 failed with `the request did not arrive in time`. My guess was that
  the node blamed its client for its own pacing. I stopped the clock while a reader waits for its turn, and 7 still failed, so that change stayed out. The stacks showed gRPC's client
  still writing the headers of 3,000 calls, which it sends before any message. The test now begins them a hundred at a time, and all 20 pass.
- **`TestSocketsOnThePeerPort/silent` is unchanged,** and I could not make it fail. On two cores beside eight busy loops the node was ready in 2.9 to 3.4 s of the 5. About 2 s of that come before it accepts
  a peer, while it checks and probes a bucket that takes 50 to 300 ms for each request. It then followed its leader within 0.4 s, so the sockets had little part in it. The test runs only with `-full`, and needs cores of its own.

## Looked at and left

- A call is timed while its connection waits for a turn, so a wait of 10 s between its headers and its message would end it as `Unavailable`. Only a test that held the seats itself showed that.
- `LeaseTimeToLive` goes to the leader without a seat. With 60,000 at once from one user, the bystander's slowest write took 131 ms, and none was refused.
