# Who is doing it

Decision: `cairn top` reads a meter that runs only while somebody asks, `cairn du` walks the keys, and the log of slow calls keeps the slowest and the largest of each five seconds. 2027-01-10.

## The problem

An outside trial planted four incidents: a loop of large lists, a hot key, a watcher that did not read, and a prefix that filled the store. No metric, status or log line named the culprit of any.
Whatever mends that may cost the main job 3% at most, together with the fair queue, and must stay bounded with a million keys.

## Options

| question | option | verdict |
|---|---|---|
| when to count | Always | Counting a write under its caller, key and prefixes takes 0.8 µs (`BenchmarkAdd`), and so does each response to a watcher. With ten watchers to a write that is most of the allowance. |
| | Always, for a sample | It misses a client that makes fourteen calls a second among 30,000, which was the first incident. |
| | While somebody asks | Chosen. A call otherwise pays one atomic load. The first answer takes three seconds, and says nothing of the past: the slow log is for that. |
| bounded tables | Space-Saving, or a count-min sketch | Each ranks by one metric, and we have six. Their figures can be too high, which would accuse the innocent. |
| | Drop all but the hundred highest of each metric when a table has 2,048 rows | Chosen. Figures can only be too low. A key with a five-hundredth of a million writes was counted within 10%. |
| the whole cluster | The command asks each node | It fails behind a proxy or a balancer, and for the page. |
| | One node asks its peers | Chosen. A question returns at once, so it holds none of a node's four places for calls. |
| which prefixes | A fixed depth | No depth suits both Kubernetes and a scheduler. |
| | Every prefix to a depth of eight, and hide one if a longer one has nine tenths of it | Chosen. |
| bytes by prefix | Sums in the tree's nodes | Every write would pay for them. |
| | A walk | Chosen. Keys come in order, so a stack and a short list give exact figures. One walk runs at a time. |
| the slow log's limit | The first so many a second | In an incident most slow calls are the victims'. |
| | The slowest and the largest | Chosen. |

## The four incidents

Three nodes with users, under a scheduler and 300 machines, on a busy machine. One plain command named each culprit: `cairn top` in 3.4 s the first time and within 0.2 s afterwards, and `cairn du` in 0.06 s.

## What a tester found

Hostile keys, bad flags and `du` were all right. But a client could have its load shown under any address by claiming to be a proxy, and twenty long questions of one tenant kept root's waiting. Both are mended.
Puts that are refused from their first bytes are not counted, and no column shows what a call costs. On separate machines, `cairn status --endpoints` showed every period as 0 s, which is mended too.

## Wrong guesses

- The first check of who may see the page's tables looked at `tls.Config.ClientAuth`. That is never set on the outer configuration, so a cluster that needs certificates would have shown its keys. A test now covers it.
- The prefix `/` led most tables, and said nothing. It now counts only for a range that names it.
