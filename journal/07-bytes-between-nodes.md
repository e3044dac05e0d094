*Between named zones, [690](690-bytes-between-zones.md) replaces s2.*

# What goes between nodes

At peak the nodes send each other 36 MB a second. Between AWS's zones a GB costs $0.01 to leave and $0.01 to arrive, so
with a node in each of three that is $1,900 a month, some fifty times the bucket's bill. Two questions were open:

- History keeps the value that each write replaced. Should the leader send it, or each node look it up?
- Should the stream be compressed? With s2 each flush stands alone. With zstd (its fastest level) the stream also
  refers to its last 8 MB, where a busy key's previous value often is.

949feb9 has all of these as flags, and aad173a takes them out. Full size, three alternating runs on a quiet machine of
32 cores, after one short run that was thrown away. The bytes are TCP's payload, forwarded writes included.

    go run ./bench compare --systems cairn --rows steady --duration 20s --cairn-flag=--trial-compress=s2   # or --trial-previous

| | last watcher p50, ms | p99 | p99.9 | cores | loading 4 GB, s | MB/s | $ a month |
|---|---|---|---|---|---|---|---|
| plain | 2.86, 2.64, 2.75 | 9.90, 7.40, 7.75 | 16.2, 13.7, 24.2 | 5.62, 5.38, 5.51 | 15.4, 15.1, 15.9 | 36.5 | 1,920 |
| with previous values | 2.72, 2.66, 2.55 | 8.34, 7.50, 8.49 | 16.3, 13.8, 16.1 | 5.46, 5.43, 5.30 | 16.3, 15.2, 14.6 | 62.3 | 3,270 |
| **s2** | 2.84, 2.66, 2.43 | 9.41, 7.25, 6.44 | 50.4, 12.8, 11.5 | 5.66, 5.46, 5.16 | 18.2, 16.5, 16.2 | 18.8 | 990 |
| zstd | 3.68, 3.48, 3.74 | 10.0, 14.9, 10.2 | 18.9, 43.4, 16.2 | 5.95, 5.83, 6.08 | 26.0, 24.2, 24.9 | 11.8 | 620 |

**Previous values stay off the stream.** They add 70% to the bytes and change nothing else that can be measured. Every
node holds every live value, so all that they could save is one lookup in a tree. (The trial's followers still make that
lookup, and then use what was sent.)

**The stream is compressed, with s2.** It halves the bill, and at peak its latency and CPU are within the spread of the
plain runs. Loading is 7% slower. zstd saves another $370, for 0.9 ms at the median, 2.5 ms at p99, and loading that
takes 60% longer; the p99 is what this store is for. Loopback has no limit on bandwidth, so these runs show what
compression costs and none of the time that it may save. Nor were the most writes a second measured for each.

The two ends agree on s2 in the TLS handshake, so a cluster of old and new builds works through an upgrade. The leader
compresses for each follower apart. Where bytes are free, or values are already compressed, there is
`--peer-compression=false`.
