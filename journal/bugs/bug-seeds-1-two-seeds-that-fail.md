# seeds-1, seeds-2: Two seeds of the simulation fail

**Found by** fresh seeds. Neither cause has been traced, so either may be the simulation's own fault. No fix was tried.

| | seed | how it shows | marked test |
|---|---|---|---|
| seeds-1 | 730050041 of `TestUnclaimedHeirSeeds` | A node that led, followed, and led again as an heir cannot read a value of revision 51 from its backlog. | `TestAnHeirReadsTheValuesOfItsSpill` |
| seeds-2 | 740000255 of `TestOutageSeeds` | In an outage, one of five voters is still 269 entries behind after 20 s, and does not serve. | `TestEveryConnectedVoterOfFiveServesInAnOutage` |

## The ending

**seeds-1 was the simulation's own fault, and nothing was lost.** A leader that was cut off had parked a write with two values: one to load, and one at hand, from an entry of its own that never committed.
An heir made another entry at that revision, and it was spilled. The simulation's stand-in for package history then looked in the spill for both values, and failed the run since the second is in no history.
The real loader looks only for values that are not loaded, and those are always committed. The stand-in now does the same.
`TestAWriteWaitsForAValueWhileAnEntryThatItHasReadIsDropped` fails with the old one, in the same words.

**seeds-2 was a bug.** A follower that catches up from the leader's backlog got half a window in each round trip, though the writes may fill a whole one. In that seed half a window held one entry, and 20 were written each second.
It now gets a window. `TestAFollowerCatchesUpInAnOutageThoughTheWritesNearlyFillTheWindow` has a planted mistake. A follower still does not gain if the writes of its round trip fill a window, or in [the cases of outage-2](bug-outage-2-catching-up-one-chunk-at-a-time.md).

Those two stories replace `TestAnHeirReadsTheValuesOfItsSpill` and `TestEveryConnectedVoterOfFiveServesInAnOutage`, whose seeds [mean other runs now](../945-dice-of-their-own.md).
