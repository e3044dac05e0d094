*From a branch that never landed. Deferred with [240](240-the-proxys-own-client.md).*

# Credit that follows a stream's rate, from one budget

Decision: a stream's window is what its caller read in the last 250 ms, and a larger response is paid for whole before the node may send it. 2027-01-05. Superseded in part by [285](285-callers-that-do-not-read.md), which changes when a caller that does not read is cut off.

## The problem

Every stream of a proxy had a window of 1 MiB. That was too little for a watcher of a whole collection, and 3,000 watches that were never read took 3.5 GB.

## Why a window is not enough

A caller may be given a revision only once all of it has arrived, or a failover would leave it with half a message. So the proxy must hold a whole response, and
a replay's responses are 256 KiB each: 750 MB for those 3,000 watches, whatever the window. The options were weighed on paper.

| option | why not, or why |
|---|---|
| Pass the caller's own credit on to the node, and hold nothing | A node's death would tear a message of every slow reader, whose stream would then fail. |
| Hold what comes, and when memory is short drop it and ask again | The node does a replay twice, just when it is busiest. A response that is half written cannot be dropped anyway. |
| **Pay for a response that outgrows its window, in turn** | Callers that never read can hold all of that memory. So once a response has waited a second, those callers are cut off, as a node does with its own. |

Windows, small responses and large ones have separate accounts. Waiting for a window would be pointless, and a list of 30 MB at the front of one queue would hold up every event.

HTTP/2 cannot take credit back. A watcher that replays fast and then goes quiet would keep its megabytes for ever, so after ten seconds they no longer
count. If the node then uses them while the memory is full, that one stream is resumed.

## Results

    go test ./test/e2e -run TestAProxyStays -v

| | `--memory-bytes` | the most that it held, in single runs |
|---|---|---|
| 300 watchers replay at 200 KB/s each | 256MiB | 137 and 123 MiB |
| 3,000 watches are never read, beside one that is | 512MiB | 386 and 397 MiB |
| 50 callers send large requests, and read no answers | 128MiB | 56 MiB |

## What we got wrong

- **Requests were a second hole.** Each stream kept up to 4 MiB of unanswered requests that nobody counted, so the third row was 213 MiB. The proxy now
  keeps 16 KiB, and the rest waits where it counts against its caller.
- **Small responses first had only a sixteenth of the memory.** A slow reader holds one response all the time, so 128 of them would have used it up. They now borrow from the large ones.
- **Windows gave memory back only when half was spare,** and quiet streams may have half of the account. After a storm it was full, with nothing left for a fast stream.
- **Our first test left 3,000 replays unread, and its one good watcher starved.** So does one that goes straight to a node: it had not read 2 MB after 25 s. The node's
  outboxes are full, and all of them belong to one client. That is not mended, and behind a proxy every anonymous caller is that client.
