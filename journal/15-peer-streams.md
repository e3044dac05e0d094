How an operator's certificate is used has changed: see [422](422-renewal.md).

Replaced in part by [541](541-packets-and-wake-ups.md): the share of inline writes, and how streams are compressed.

# Streams between nodes

## Who writes to the socket?

`Send` is called under the node's lock. Handing the frame to a writer goroutine costs a wake-up on each hop.
Writing at once saves that, but holds the lock through encryption and a system call. TLS cannot write without
blocking, so a small layer beneath it (`socket.go`) keeps the ciphertext that the kernel would not take. The
same layer moves up to 256 KB in a system call, where TLS alone would write 16 KB.

`BenchmarkReplication` sends 6.7 KB entries to two peers over loopback, open loop, and times the first
acknowledgement. All four policies are in 1fe1d65 ("peer: add authenticated streams, with each way of sending that
is to be measured"); the losers went in 146eee5 ("peer: keep inline sends within a tenth of the caller's time").

    go test ./internal/replication/transport -run '^$' -bench Replication -benchtime 1x

Medians of three runs, all nodes in one process on a shared 32-core machine (load average 9). Times are in µs; "in Send" is the
share of the sender's time, which stands for the time that the lock is held.

| writes inline | 3,000/s p50 | p99 | in Send | 30,000/s p50 | p99 | in Send |
|---|---|---|---|---|---|---|
| never | 124 | 379 | 4.7% | 129 | 1,009 | 6% |
| whenever the queue is empty | 93 | 263 | 7.9% | 100 | 3,058 | 63% |
| for at most a quarter of the time, per peer | 92 | 347 | 8.5% | 120 | 1,129 | 23% |
| **for at most a tenth** | 98 | 282 | 8.9% | 121 | 1,021 | 18% |

The obvious rule, "inline if the queue is empty", is a trap: an inline write leaves the queue empty, so under load
nothing is ever coalesced, and the lock is held 63% of the time. So an inline write that took *t* sends
everything to the queue until 10*t* has passed. That keeps the gain at 3,000 a second (a fifth of the round trip) and the
queue's tail at 30,000. It is a modest gain, and at the high rate it still costs three times the lock time of never
writing inline. If that lock becomes the limit, raise `inlineShare`.

## Trust without certificates

Access to the bucket is already the power to rewrite the cluster, so it is the natural root of trust. We considered,
and did not build, a shared secret or a CA key stored in the bucket: with either, anyone who can *read* the bucket or
a copy of it could join, read-only nodes included, and it would need rotating. Publishing each process's public
key takes *write* access, stores no secret, and rotates at every restart. The price is a read of the bucket at each
end on first contact; the dialler says hello before it checks the listener's key, so the two reads overlap. An
operator's CA is a further check on the same path, not a second path.

## Heartbeats, not TCP keepalive

Keepalives and `TCP_USER_TIMEOUT` are answered by the nearest kernel, so they miss a paused process and a proxy
that swallows bytes. The listener's heartbeats have their own goroutine, so that a node that is slow to take frames is not
mistaken for a dead network; the bound on the queue deals with that one.
