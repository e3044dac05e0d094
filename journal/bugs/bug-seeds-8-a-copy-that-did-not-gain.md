# seeds-8: a node copied the backlog no faster than it was written

**Found by** fresh seed 3100003011 of `TestGuestSeeds`, which fails on a747acb9 too. Two of five nodes were not ready a minute after the faults had ended. Nothing was lost.

**How it shows.** The leader drains its spill, and the writes keep that about a hundred entries long. The two nodes copy one file in each round trip, are overtaken by the head, restore from the bucket, and begin again.

**Cause.** An answer was meant to hold several files. It had a window, or half of the backlog, which in this seed were both 2 KiB. Each write had 3 KiB, so each file took two round trips.

**Fix.** An answer may always have 16 KiB. No real node was affected, since its window is 4 MiB or more.

**Wrong guess.** "It has no sound file of the backlog that goes on from this node's" fills the trace, and looked like the cause. It follows from being overtaken.

**Test.** `TestAFollowerCatchesUpInAnOutageThoughTheBacklogIsSmallerThanTwoWrites`, and a planted mistake.
The new floor is enough for the story that had shown the need for half of the backlog, so that term has a new story with larger writes, and a mistake of its own.

**Cost.** None.
