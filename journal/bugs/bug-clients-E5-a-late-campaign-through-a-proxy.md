# clients-E5: through a proxy, a `Campaign` that was given up undid a `Proclaim` or a `Resign`

**Found by** an independent test of the clients, with real processes. K113 is the same for calls with ids, and K52 for those that have none.

**How it showed.** The caller's connection to the proxy fell silent. It campaigned again at a node, and proclaimed or resigned. The proxy's copy then put the old value back, or the key.

**Cause.** The node relied on a ping, which the proxy answered.

**Fix.** The revision in the place's id guards the put, on every route: see [1380](../1380-one-guard-for-a-place.md), which has the options and the cost.

**Tests.** `TestNoMessageOfACampaignThatWasGivenUpUndoesALaterStep` in internal/server/proxy holds up the read, the put or the withdrawal, past one to four later steps, through no, one or two proxies, with and without an id. Twenty of the 48 cases of a read or a put failed before.
