# drills-2: a wrong clock hid the backup's lag

**Found by** an independent drill with the operator's tools, on v0.5.0.

**How it showed.** With the nodes' clocks an hour ahead and a slow link to the bucket, the lag read 1 s while the backup was 55 s behind.

**Cause.** A stamp that was ahead of the copier's clock counted as the present.

**Fix.** The head's `Written` is of the same clock as its holder's stamps, so their difference is a lag whatever that clock shows. The metric is at least that, also just after a start. Stamps of earlier leaders are left out. A leader's clock that is behind still makes it too high, which raises an alert and hides nothing.

**Test.** `TestTheLagIsTrueThoughTheLeadersClockIsAhead`.
