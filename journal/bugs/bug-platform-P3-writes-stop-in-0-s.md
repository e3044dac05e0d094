# platform-P3: An alert said that writes stop in 0 s, when they could go on for hours

**Found by** an independent test of an outage with a light node on a small disk.

**Cause.** The rule took the least `cairn_outage_left_seconds` of all nodes, though writes need only the leader and a majority of the voters.

**Fix.** It takes the lesser of the leader's figure and the voters' median. If a voter is down or their number is even, it takes the least of the voters, which may be early and is never late. `CairnBacklogOnDisk` printed the same wrong time, and now prints the backlog's size.
The leader could work the figure out if its followers sent their room, but that would change a peer message for the sake of a report.

**The script** works the old rule out by hand, so it cannot see a change to the rule.

**Test.** The two cases of an outage in deploy/prometheus/alerts_test.yml. The first now has the roles, a light node, and a voter without room.
