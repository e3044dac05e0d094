# known-N46: two fixes of the protocol had no change to a model

**Found by** a review of [the second readings](../830-checking-guests.md).

**What was checked.** Both changes were read again, and nothing was run for this page.

| change | what it alters | what a model would need |
|---|---|---|
| a202dabc | A leader begins a change of voters in fewer cases. | Nothing: it only takes a step away. |
| b2f7f9dd | A leader sends a second copy of an upload in fewer cases. | Nothing: it only takes a step away. |

The models check safety over all orders of steps, so a rule that forgoes a step adds no state. What such a rule can cost is progress, which each one's story in test/sim checks.

**Left.** No model has a change of voters together with the line of succession: only the simulation has both. After a collision, an upload that hangs has no second copy, and waits for its own time limit.
