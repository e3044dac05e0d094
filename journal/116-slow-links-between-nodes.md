A busy stream restarts every wait for its sender, and a follower forwards only what its link carries. 2027-01-05. Stands.

# Slow links between nodes

After [115](115-a-slow-link-to-the-bucket.md) we looked for the same mistake between nodes. The transport was sound: it gives
up a stream only after silence. But it hands over whole batches, and the protocol counted 500 ms without a *message* as a lost
leader. A takeover's fetch had 500 ms for up to 8 MiB, and then began again, for ever.

    go test ./test/faults -v -run SlowLinksBetween -full    # 100 MB through all three nodes, 2 MB/s on each stream

One run each, on a busy machine. The links need 50 s.

| | all writes confirmed after | takeovers |
|---|---|---|
| as it was | 50 s | 6 |
| the transport reports a busy stream | never: a put was still unconfirmed after 120 s | 0 |
| and a follower queues at most 2 MiB for the leader | 54 s | 0 |

**The second row was the surprise.** The needless takeovers had been hiding a second fault, by emptying the queues. A follower
sends a write again after 3 s, and the first copy keeps its place in the stream. Below about 5 MB/s the copies come faster than
they leave, and soon every write arrives after its client has gone. So a follower now looks at what is really in the stream.

The same can happen in the other direction, where the follower cannot see the queue: its writes are applied, and the entries
that would confirm them come back too late. In the simulation, with clients writing two and a half times what that link
carries, the follower was 56 entries (28 s) behind after 30 s:

    go test ./test/sim -run CarriesBack

It now goes down to 1 MiB unanswered when writes take 3 s to come back as entries, and doubles from there. A write that has come
back and waits for a slow bucket does not count. Our first version of this changed nothing (58 entries behind): writes had
waited their turn, were given up by their clients before they were 3 s on the link, and so freed room and never counted as late.
A write that is given up now keeps its place until it would have ended.

Also, a head, which can be 128 KiB, was sent again every 50 ms until it was acknowledged. That is now every 500 ms.

**Not built: smaller batches.** One entry can be 47 MiB, so no size of batch is small enough for every link. Reporting progress
needs no change to the wire either, so it works beside older builds.

**Left as it is.** Connecting and each half of the handshake have a second each, so a link whose round trip is longer than
that cannot be used. Clients of the leader itself can still outrun the followers' links. The followers then lose their votes,
and catch up from the bucket if they fall out of the leader's memory.
