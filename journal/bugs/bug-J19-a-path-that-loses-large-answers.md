# J19. A node whose path lost only large packets kept getting new callers

**Found** by [reading](../176-a-node-that-half-works.md#what-is-left), and reproduced with a relay that stops a connection at its first large piece.

**How it showed.** The node was left, as `quiet`. But the padded request tests only the way to the node, and only 1,500 bytes. So if the loss was on the way back, or began at 8,400 bytes, the next
connection was admitted, and every third new caller was dealt to it. Each return counted as a mistake, so those callers waited 2, 2, 3, 5.5 and 10 s, and so on. No answer was wrong.

**The fix.** A node that is left as `quiet` or `unanswered` twice within two minutes is passed over for a minute, as long as another is ready. It is still used as the last one, and for `MoveLeader`.

**Turned down.** More padding, in both directions. Every connection of a fleet would pay for it, just when [the nodes can least afford that](bug-X8-when-to-leave-a-slow-node.md).

**Test.** `TestANodeWhoseLargeAnswersAreLostIsPassedOverWhileAnotherIsReady` in internal/failover failed before. It was not run on a real network.

**Its cost.** A node that was only slow twice gets none of that client's calls for a minute. While the fault lasts, the callers that reach it as each minute ends still wait about 2 s.

**The other half** of J19, a node whose watchers lag while its reads do not, was not reproduced. By reading, such a node is still kept.

**Attacked** with a real proxy and package `client`, behind relays. One node fell silent four times, and in between the other two fell silent or reset their connections. No call failed and no event was missed.
The longest put and get took 3.4 s, and 3.3 s before the fix. With every node silent for 15 s, callers of the proxy waited 17.9 s, and 15.1 s before, in one run each.
