# The S3 client: one attempt, a guard at the socket, and a probe

## Where the lease is checked

**Problem.** A deposed leader that wakes must upload nothing. A check before calling the SDK leaves a long gap:
fetching credentials, dialling, the SDK's retries, and net/http's own silent retry when a kept connection turns
out to be dead.

The SDK's retries are off, which a conditional put needs anyway: a retry of one that succeeded answers 412. For
the rest we tried two places, each with a check on every read of the body as well.

1. *In the HTTP client's `Do`.* It looks like the last moment and is not. With the check moved there, a delete
   reached the server after its lease had expired in both `TestALeaseThatExpiresWhileDiallingSendsNothing` and
   `TestTheGuardReachesBelowTheRetryOnADeadConnection`. A delete has no body to catch it.
2. *In `httptrace`'s `GotConn`,* which runs for every attempt, once there is a connection. The hook can't return an
   error, and cancelling the context would race with the write, so it closes the connection. Both tests pass. This
   is the one we kept. It is also why the client speaks only HTTP/1.1, where that connection carries nothing else.

A process can still be paused between the check and the write. No client can close that gap; conditions and names
with epochs make such a request harmless.

## No hashing of bodies

Over plain HTTP the SDK reads each body for a SHA-256 and a CRC-32 before sending it. Chunks and snapshots carry
their own checksums. One 8 MiB put at a time, three runs each, with and without the two lines in `configure` that
turn this off:

    go test -run - -bench 'Throughput/put/parallel=1$' -benchtime 256x -count 3 ./internal/tool/emulator

| SDK's defaults | unsigned, no checksum |
|---|---|
| 583-601 MB/s | 1,036-1,133 MB/s |

What we give up: over plain HTTP, a body damaged in flight is found when it is read and not when it is put; and S3
refuses puts without a checksum into a bucket with Object Lock retention.

`If-Match` always goes without quotes, since Ceph 16 is reported to want that and S3 to accept either. We have
run against neither. If a store rejects the form, the probe says so at start.

## The probe

**Problem.** Some stores ignore conditions or don't make them atomic, and would give us two leaders. Every start
pays for the check, at 50-300 ms a round trip, with 1% of requests failing and some of those taking effect.

Six puts race to create a fresh object, six more race to replace it, and then it is deleted. Racing finds both
kinds of bad store, where puts in sequence would find only the first. A put that errs proves nothing, so the store is
refused only for two winners or six refusals, and passed only with a winner and a refusal in each race. Anything else
is tried again under a new name.

The slowest of six round trips is nearly the worst case, and the second race doesn't need the first one's losers,
only its winner's ETag. Means of 60, with the emulator's defaults:

    go test -run - -bench Probe -benchtime 60x ./bucket

| second race starts | time |
|---|---|
| when the first has ended | 742 ms |
| when the first has a winner (kept) | 526 ms |

## Against a server that we did not write

`test/seaweedfs/run.sh` passed the whole contract suite on its first run. Racing is slow there: three probes at
once took 6.0 s, and the test of rival conditional puts 6.1 s, where no other test took more than 0.4 s. So the
probe must not be given a short deadline.
