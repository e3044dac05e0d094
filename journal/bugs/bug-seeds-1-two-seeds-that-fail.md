# seeds-1, seeds-2: Two seeds of the simulation fail (open)

**Found by** fresh seeds. Neither cause has been traced, so either may be the simulation's own fault. No fix was tried.

| | seed | how it shows | marked test |
|---|---|---|---|
| seeds-1 | 730050041 of `TestUnclaimedHeirSeeds` | A node that led, followed, and led again as an heir cannot read a value of revision 51 from its backlog. | `TestAnHeirReadsTheValuesOfItsSpill` |
| seeds-2 | 740000255 of `TestOutageSeeds` | In an outage, one of five voters is still 269 entries behind after 20 s, and does not serve. | `TestEveryConnectedVoterOfFiveServesInAnOutage` |
