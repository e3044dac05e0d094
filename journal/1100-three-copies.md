# The leader sends about three copies

One planner now chooses these routes: see [1500](1500-a-follower-that-is-behind-gains.md).

Decision: relaying starts at 32 MiB a second, and a relay is judged against the other nodes, never by the clock alone. 2027-01-10.

## The problem

In [1083](1083-where-the-time-goes.md) the leader sent five to seven times what it received, though every zone had an idle voter. There were three causes.

- Its own zone's two light nodes needed 170 MB a second, which was under `--direct-bytes`, so it served both itself. That made four copies at best.
- Below 45 MB a second it was not [crowded](646-ten-times-in-three-zones.md) at all. Any delay of 100 ms then had it serve a whole zone itself, for up to a minute.
- When it was crowded, a stall of its own made every inlet seem to have failed, and once all lagged by 2 s none was fit. So it sent most just when its link was full.

A slow relay was the opposite case. One that still moved was kept until it was a second behind, and for ever if only its way out was slow.

## The options

| | |
|---|---|
| Relay always | A hop more in the leader's own zone, and for nodes without a zone, at loads where the leader has time. |
| Two copies in three zones: have a voter serve the leader's zone | Each entry would cross zones three times, not two. [Thin entries](1102-only-the-values-that-it-watches.md) shrink that third copy instead. |
| A chain, from voter to voter | A commit would wait for the slower of the two. |
| Serve a node directly whenever it lags behind its inlet | The leader cannot tell a slow path from a slow node, so its bytes would grow with the slow nodes. It does so only for one that gets no further at all. |
| **Compare lags** | A relay has failed if it trails the best other follower by 150 ms and is not gaining, or if every node behind it trails it so. |

"Not gaining" replaced a period of grace for a new inlet, and also spares the relay of a node that is catching up after a pause.

## Measured

[1102](1102-only-the-values-that-it-watches.md#measured) has the runs. With this change alone, nine processes at 4,000 writes a second had the leader send 18.2 MB a second, where a light node took in 7.8.
A voter that was paused for 2 s cost its zone's watchers 250 and 300 ms, and the other zones nothing.

## What gained nothing

On nine machines zstd on the two streams between zones is then 14% of the leader's time. The guess was that this goes on values of random bytes, which stay plain, so those were found by a sample and kept from it.
A batch of 30 entries took 86 to 105 µs against 80 to 117, and was 0.6% smaller: zstd already hurries through such bytes. It was not kept. The time goes on the summaries and the small values, at about 3 µs an entry.
