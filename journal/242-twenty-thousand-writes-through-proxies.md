*From a branch that never landed. Deferred with [240](240-the-proxys-own-client.md).*

# 20,000 writes a second through proxies: not reached

Decision: whoever makes room on a connection copies the messages of the calls that wait, which replaces the overtaking that this page first tried. 2027-01-05. Stands.

Proxies carry 16,000 writes a second, and the last section says why not 20,000.

## The problem

We expected [windows that follow a stream's rate](241-credit-from-one-budget.md) to cure the seconds that watchers lagged at the highest rates. They
halved them. At 20,000 writes a second the p99 through three proxies was still 1.5 to 3.1 s, and 93 ms without proxies.

## Our guess

A node's calls that wait for a connection take turns by waking one another, and nobody may pass them. With hundreds of streams on a proxy's connection, that queue
might never empty. So a message of up to 64 KiB may now go ahead, from room that the waiting calls cannot use.

One run on a quiet machine went from 7.6 to 5.5 s. With one proxy and half a fleet at 9,000 writes a second, one pair went from 22 to 11 ms at the median, and from 131 to 410 ms at the p99.
Three pairs on starved cores were all worse with it, but the load there changed too fast to compare them. That is no proof
of a gain. It stays only because the storm and the routes' mix were checked with it, and it should go unless alternate runs show one.

## What the runs do show

The writes themselves are late: the confirm p99 is 5.1 of those 5.5 s. So it is no longer the watchers' windows. The nodes use fewer cores than without proxies, 10.6 against 14.7,
and so does the generator. That points to something serial, most likely on the one connection between each proxy and each node. We have not looked at which of these it is:

- the node's one reader of that connection, which gives way to other goroutines as it opens calls;
- the proxy's one reader, which also forwards events, and holds the lock that every new call needs;
- the node's one writer.

The figures were worse after the admission queue was added, though in another sitting. A few connections to each node would relieve all three.

## Later: where the calls waited

Dumps of the goroutines at 20,000 writes a second showed 4,000 to 15,000 of them in the proxies, waiting to write an answer to the generator, and almost none in the nodes.
None of the three suspects above was the place. A backlog of 2 MiB in place of 128 KiB did not help (3.2, 7.1 and 6.4 s against 9.8, 7.0 and 5.5), nor did turning off the readers' pacing
(9.4, 6.0 and 9.2 s against 12.0, 10.1 and 5.9). Each was one changed constant, and was not committed.

We removed the chain of wake-ups altogether. Whoever makes room now copies the waiting messages in order, and then wakes their senders. Then there is never room while a call waits, so
nothing needs to overtake, and the code is shorter. That did not cure 20,000 a second either. But only 3 to 6 of the 32 cores were ever idle there, and the generator got 7 where it needs about 12.
So it is the generator that does not read, and its failed compares then multiply. Below that rate the change shows. These are alternate runs on a machine that ran nothing else:

    go run ./bench compare --systems cairn --rows steady --tasks 4 --duration 7s --warm-up 2s --rate 16000 --proxies 3    # or 0

| p99 to the last watcher, ms | direct | overtaking | copying |
|---|---|---|---|
| 12,000 writes a second | 17, 14, 18 | 216, 32, 91 | 23, 41, 66 |
| 16,000 | 29, 28, 33 | 302, 251, 112 | 102, 74, 87 |

At 16,000 the nodes take 8.7 cores, the proxies 7.5 to 8.5 and the generator 8.5. The p99 is about three times the direct one, where the goal is twice.
