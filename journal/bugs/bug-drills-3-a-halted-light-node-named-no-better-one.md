# drills-3: A halted light node could not save the keys, and named no better node

**Found by** an independent test of the operator's drills. The prefix was emptied under load. `etcdctl snapshot save` at a light node then failed with `the bucket's history is no longer this node's`.

**Cause.** Halted nodes rank their logs, and send the operator to the one that reaches furthest. A light node ranked its log with the thin entries at its end, whose values it never had. So it took itself for as good as a voter. Had it been ahead of the voters, they would have refused in its favour.

**Fix.** It ranks its log only as far as that is whole, as it already did for a takeover and a recovery. It then refuses with `Save the snapshot there`, and names the voters.
Its peers could lend the values of entries that they have yet to show. That would let it save in most cases, but not when it is ahead of them all.

**Test.** `TestALightNodeRanksItsLogOnlyAsFarAsThatIsWhole` in the simulation.
