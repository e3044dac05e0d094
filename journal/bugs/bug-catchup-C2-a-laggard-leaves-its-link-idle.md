# catchup-C2: a follower that is behind leaves its link idle

**Found by** an independent study of catching up, on v0.5.0. It is open, as known issue 55.

**How it shows.** Over a round trip of 40 ms, it used two thirds of its link.

**Cause.** The leader sends a whole window as one batch, and the follower hands on nothing until that is whole. So packing, sending and applying take turns.

**What was tried.** A trial build that cuts the batches used over 90% of the link. It is not merged.

**Test.** None: the batches are made by the real transport, and only timing shows the fault.
