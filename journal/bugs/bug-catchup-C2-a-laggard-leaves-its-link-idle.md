# catchup-C2: a follower that is behind leaves its link idle

**Found by** an independent study of catching up, on v0.5.0. It was part of K55.

**How it showed.** Over a round trip of 40 ms, it used two thirds of its link.

**Cause.** The leader sent a whole window as one batch, and the follower hands on nothing until a batch is whole. So packing, sending and applying took turns.

**Fix.** A batch that has reached 512 KiB is queued at once, in the middle of the step, and the next message begins another.
The trial build kept a second list of full batches until the step ended. That is not needed: a message may leave as soon as the protocol has sent it.

**Cost.** None for a step that sends a peer less. No format changes.

**Test.** `TestAPeerGetsAWindowBitByBitAndInOrder` in `internal/node`. In the study's script the follower used 89% of its link against 65, and was current after 3.3 s against 6.0.
