A stream's requests leave from one queue, and gRPC's own retries are given nothing to replay. 2027-01-05. Stands.

# Watches that went deaf

An outside check opened 1,000 streams of three watches, and reset every connection to the nodes with `ss -K`, again and again. Some
stream soon lost its later watches for good, with no error.

gRPC sends a call again by itself if its headers never left, whatever `WithDisableRetry` says. A resumed stream sent its requests in a
loop that gave up at the first error, trusting that the receiver would see the failure too. But gRPC hid it from the receiver, and opened
the stream again with only the requests that it had been given so far.

## The options

- **Call `Context()` on each new stream,** which the check suggested. That stops gRPC's retries, but as a side effect, and not for unary
  calls. The break test showed that those need it too: a replay that fails in turn reaches the caller as `io.EOF`, so a `Lock` failed
  with that, and a stream of renewals ended cleanly with none answered.
- **Send from one queue that never gives up** (1b8ef2f). It removed the second way of sending, and the deaf watches with it. Alone it
  is not enough: the break test still failed in 7 runs of 9, with those false ends.
- **Give gRPC a replay buffer of no bytes** (d542d57). A call is then committed to its connection by its first request. It is one documented
  option, and covers every call. We keep this and the queue.

## What shows it

`TestEveryKindOfStreamIsExactThroughThousandsOfBreaks` cuts sockets partway through reads and writes, until watches, renewals, ranges,
snapshots, observers, campaigns and locks have been resumed 12,000 times between them. `TestAStreamWhoseHeadersNeverLeftKeepsAllItsWatches`
sets the one scene. The experiment was repeated on `cairn dev`, with four sweeps of `ss -K` and three puts in each round.

| | at e9d9fb2 | now |
|---|---|---|
| each of those two tests | failed 5 runs of 5 | pass |
| 1,000 streams through the proxy | 2 watches deaf in the first round | every event once and in order: 100 rounds, 1,040 resets |
| 1,000 streams through the package | 2 watches deaf in the first round | the same: 100 rounds, 2,328 resets |

The tests of `failover`, `proxy` and `client` passed five times each on 2 cores and on 4. `TestACompactedWatchIsReportedOnceAndCanStillBeCanceled`,
which had hung on 4, passed 1,000 times on each.

The break test is random, and finds less on few cores: with the replay buffer put back, it failed 6 runs of 6 on 32 cores, and 1 of 3 on 4 busy ones.
