*From a branch that never landed. Not ported.*

# Callers that do not read, after a failover

Decision: the proxy cuts off a caller after three seconds unread, and also when it is a node that is short of memory. 2027-01-05. Stands, and amends [241](241-credit-from-one-budget.md).

## The problem

The test with 3,000 watches that are never read failed once under load. We found three ways in which the proxy's memory tests can.

- **Its one good watcher did not read until all was written.** When the writes were slow, the proxy rightly took it for one of the others. It now reads all along.
- **A second is too short.** gRPC gives no credit while its caller works on a response. A thousand watchers that read 200 KB/s each, through 256MiB, did not all last.
- **After a move the good watcher starved.** The unread watches then replay, and fill the node's outboxes before they fill the proxy. So the proxy saw no reason
  to cut anybody off, and the node ended about 360 of them every ten seconds. A busy machine can cause that move, since a probe has 1.2 s.

## Options

A node aborts a stream as unread only when it is short of memory, so the proxy can take that as news. We paused the node for 4 s during the test's writes, and timed the good watcher
from the first write. Each row ran twice, all ten at once on a busy machine.

| unread for | heeds the node | seconds |
|---|---|---|
| 1 s, as it was | no | 39, 49 |
| 5 s | no | over 73, over 73 |
| 1 s | yes | 17, 18 |
| **3 s** | **yes** | 25, 25 |
| 5 s | yes | 36, 36 |

Our first mend was the second row. It kept the steady readers, passed six runs of seven, and made the starving worse.

## What is left

Watchers that must replay still wait ten seconds or more behind thousands that never read, since a node counts all the anonymous callers of a proxy as one client.
