# answers-3: beside a proxy of another build, writes that change nothing hung

**Found by** an independent test of [record-A9's fix](bug-record-A9-a-first-copy-is-refused-though-applied.md), which caused it.

**How it showed.** After 250,000 failed compares through a proxy of the last release, or to its nodes, each further one hung until its deadline.

**Cause.** That fix gave first copies a new mark, and each build took the other's for a repeat. So every failed compare was logged, until its user's share of remembered ids was gone. The proxy then tried new ids until it lost patience.
We had counted only the log entry as the cost.

**Fix.** Package `client` and the proxy send `false` again, so nothing on the wire has changed. A node believes it under the ids that they make: one that ends in a bare `@`, or that names a user and comes from etcd's Go client.
A write gives up after five new ids in a row that are too old.

**Cost.** A program that makes such an id by hand, and sends `false`, is held to the conditions of `sole`. Any other that sent `false` uses up remembered ids with requests that change nothing.

**Tests.** `TestFirstCopiesAreMarkedAsEveryReleaseKnowsThem` and `TestAProxyGivesUpOnAWriteWhoseEveryNewIDIsTooOld` in internal/server/proxy failed before.
