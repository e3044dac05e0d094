# P2: a leader was ready after an outage that only its followers had met

`TestNoNodeIsReadyUntilTheBucketHasTheWritesOfAShortOutage` failed about one run in five. An outside check found the cause.

An idle leader with a long flush interval puts only its record, seconds apart. If the followers' puts failed first, the leader was unready only by quoting them.
It never noted which writes the bucket was owed, so it was ready as soon as they were, with those writes still outside the bucket.

The test could have waited for the leader's own words instead. But an operator's script does not, so the product was mended: `outageLasts` now counts the followers' trouble.
While only they see it, the leader goes on quoting them, since its own puts may be landing.
`TestALeaderIsNotReadyUntilTheBucketHasTheWritesOfAnOutageThatOnlyItsFollowersMet` fails without that. The first test is unchanged.
