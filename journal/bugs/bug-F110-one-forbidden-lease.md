# F110: One lease that its user might not renew made the others expire

**Found by** a tester of the clients, with real processes.

**How it showed.** A client kept eleven leases, and lost its right to the key of one. Of the other ten, none was alive after 50 s at a node, and few through a proxy or package `client`. With etcd nine or ten were. That breaks promises 17 and 64.

**Cause.** A stream's requests are renewed together, so one that was forbidden ended the stream before any was. The client then sent them all again.

**Fix.** The requests before the forbidden one are renewed and answered, and then the stream ends, as with etcd. Those behind it are not answered, since a proxy matches answers to requests by their order.
etcd's client sends them in another order each time, so it can still lose one by chance, as it does there.

**Test.** `TestRenewalsAreAnsweredUpToTheOneThatIsForbidden` in internal/server/etcdapi failed before. The tester's case then kept all ten on each of the three routes.

**Cost.** None. A node that has yet to hear of the change of rights cannot tell which lease was forbidden, and ends the stream as before.

**Attacked** at b89f418 with eight streams of one user, of which four had a forbidden lease fourth among six. That ran for 42 s at a follower and through a proxy, each with quick and with slow links between the nodes, and at a follower without voters at 1 s a put.
Every stream with that lease got three answers in order and then the refusal, until it had expired. No other stream was refused, and no lease before it expired. The slow links were meant to make renewals go user by user, which no counter confirmed.
The finder's case kept all ten on each route. Nothing was found. The test failed 5 of 5 runs without the fix, and passed 60 of 60 with it under the race detector.
