# known-N35: watchers behind a proxy fall far behind in an overload

**Open.** **Found by** a review of what earlier pages had left, here [760](../760-the-queue-behind-the-door.md#what-is-left).

**How it shows.** `bench overload --clients proxy --scale 0.02`, on four busy cores: a write reached its last watcher after 9 s at the median, and 18 s at most. They were current 5 s after the overload, and missed nothing.
A closed loop of 8,000 callers, with 2,000 watchers, left them under half a second behind.

**Cause.** As 760 found, events share the proxy's connection to each node with the responses, and nothing holds writes back for them.

**Left to try.** A connection of their own. No fix was tried.

**Test.** `TestWatchersBehindAProxyKeepUpInAnOverload` in `test/e2e`, with `-known`.
