Uploads fit a window that follows the link, and no request has a limit on its whole length. 2027-01-05. Stands.

# A slow link to the bucket

With 20 MB/s of random values and a 10 MB/s link, nothing was flushed again, even after the load had stopped. Up to 48 chunks
shared the link, each had 30 s for the whole of its upload, and so all timed out together and started over. The leader then
called the bucket out of reach and handed over to a follower with the same link.

The emulator got a link that all requests share, and there is a test of two sizes:

    go test ./test/faults -v -run ALinkToTheBucket          # 120 MB at once, over 2 MB/s
    go test ./test/faults -v -run ALinkToTheBucket -full    # 1.2 GB at 20 MB/s, over 10 MB/s

Each figure is from one run, on a machine that was busy with other work.

| | small: a quarter is flushed | full: all is flushed (the link needs 120 s) |
|---|---|---|
| as it was | never: revision 1 after 120 s, in epoch 6 | never: revision 166 of 2,401 after 180 s, in epoch 8 |
| no timeouts, no window | 68 s | not run |
| no timeouts, a window | 19 s | 269 s |
| and snapshots give way | not run again for its time | 146 s, in one epoch |

The second row is `upload.go` with `hasRoom` always true and the window fixed at `UploadBytes`, which the simulation keeps as
the mistake "all uploads share the link at once". It no longer wedges, but the tip stands still until nearly everything has
arrived, and a takeover in that time throws all of it away.

## The window

After each upload, its share of the window is multiplied by target / time taken, and at most doubled. That settles where an
upload takes the target. Two simpler rules were thought through and not built:

- *A fixed target* cannot tell a narrow link from a bucket that takes four seconds to answer anything, and would shrink the
  window of the second to nothing. So the target is three seconds more than the last put of the head took.
- *That alone* feeds on itself where the link is one long queue: a wider window makes the head slower, which raises the target.
  So a put of the head that takes two fifths of the lease halves the window. The emulator shares its link fairly. With it
  changed for one run to serve whole requests in turn, 400 MB went up over 5 MB/s in 128 s, in one epoch. That run was not
  repeated without the rule, so the need for it rests on argument.

## What else was a time standing in for bytes

- **The second copy** of an upload went after 3 s, and on a slow link took half of it from the first. It now waits for twice
  the last upload's time, is never made of a huge entry, and the loser is cancelled.
- **One failed upload** and five seconds made a leader hand over. It now takes two failures.
- **The watch for stalls** saw only our own writes, and the kernel takes megabytes at once. `TCP_NOTSENT_LOWAT` keeps that to
  256 KiB, and a large put gets longer for what a proxy may hold.
- **The permit** ended a put whenever the process was 100 ms late, which a put of several minutes would not survive. A put
  that is under way now waits up to 3 s for it, and sends nothing meanwhile.
- **A restore** lost all its downloads when one request had failed for five seconds. It now tries for five minutes.

## A wrong guess

We expected the window to be the whole cure, and the full run took more than twice what the link needs. The store was growing,
so a snapshot was due each time that it doubled, and four parts at a time took most of the link from the chunks. Chunks are
what makes a write safe. While they are more than 10 s behind, a snapshot now takes one step a minute.
