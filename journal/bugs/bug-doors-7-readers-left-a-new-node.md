# doors-7: clients that read serializably did not spread onto a new node

**Found by** an independent test of the clients, with real processes. 13136ef0 has it too.

**How it showed.** 40 clients watched, wrote, and read serializably every 30 ms. A fourth node was added, and got 1 or 2 of them, where its share is 10. No answer was wrong.

**Cause.** A client that had moved found the new node, a learner, a moment behind what it had seen. The repeat of its read avoided that node, and took the client along for good.

**Fix.** Such a read is sent to the same node five more times before it goes to another.

**Cost.** A read at a node that stays behind waits up to 150 ms longer, and five round trips. A client still leaves a node that lags by more than that.

**Test.** `TestANodeThatIsBehindHasAMomentToCatchUpBeforeItIsLeft` in internal/failover failed before. In four runs of the original case, on an overloaded machine, the new node got 5, 9, 5 and 5 clients. That is still under its share, and why is not known.

**Still open.** One cause that is left: a client that has left the node does not try it again, however soon it catches up. `TestANewNodeKeepsItsShareOfReadersThoughItWasOnceBehind` in internal/failover is marked as expected to fail.
After one lag of 300 ms the node has none of its readers, and after one of 50 ms it has all. That this is what those four runs met is not proved.
A fifth gave it 7 of 40. With 200 real clients that each watched only its own key, and began to read once the node served, it got its full share.

**Fixed** after v0.4.0, as far as that cause goes. A client that has left a node only because it was behind goes back after 5 to 15 s, and after twice as long each further time, up to 16 minutes.
A node that stays behind thus costs each of its readers one slow read now and then. The marked test passes. The runs with real clients have not been repeated.
