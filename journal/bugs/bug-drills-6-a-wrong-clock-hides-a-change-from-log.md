# drills-6: a wrong clock hid a change from `log --since`

**Found by** an independent drill with the operator's tools, on v0.5.0.

**How it showed.** A leader whose clock was an hour behind confirmed a deletion. `cairn log --since "10m ago"` left it out, and exited with 0.

**Cause.** It went by the stamps alone, though each says how far the store's clock was from its leader's.

**Fix.** A change is left out only if both clocks put it outside the span. The chunks beyond a cut are skipped only once the chunk at the cut has such a stamp, since all before it are earlier. That costs one more read for each bound. To read the whole history would be simpler, and a thousand times slower for ten minutes of a week's backup.

**Test.** `TestASpanOfTimeHasEveryChangeThatWasMadeInItWhateverALeadersClockSaid` in internal/tool/authors, which is generated.
