# F87: A proxy of an earlier build was not refused, and failed calls

**Found by** a tester of upgrades, who ran the promise checker with proxies of 5f183ba before nodes of 785a99f.

**How it showed.** With users, about 300 calls ended as unknown outcomes when connections broke. Neither build does that alone. No answer was wrong.

**Cause.** The additions to etcd's API had no version, though the guide says that every wire format has one. By reading, it was the rules of `Resolve` that had changed.

**Fix.** The request for a node's view begins with a version. A node refuses another, and no proxy or client sends a call before it has a view.

**Test.** `TestAClientOfAnotherVersionGetsNoView` in internal/server/etcdapi failed before.

**Cost.** Proxies and programs with package `client` must be upgraded with the nodes, whenever that version changes.

**Attacked** at e13a727, with real processes. A proxy of 785a99f was refused, logged why, and passed on no write. Its callers saw only their deadlines. A new proxy before a node of 785a99f is not refused, since that node takes the version for padding.

A second reader found the changed test in abuse_test.go as strict as before. It catches two planted mistakes.
