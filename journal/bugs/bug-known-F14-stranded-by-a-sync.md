# known-F14: etcd's Go client with `AutoSyncInterval` can be left with no address that works (open)

**Found by** a test of the clients, with real processes. [Its first page](bug-F14-stranded-by-a-sync.md) has the attempts. Nothing more has been tried since.

**Why it is open.** A voter that is down leaves the member list. To keep it there was built and undone: its address can pass to another cluster, to which that client then writes.

**Test.** `TestAStockClientThatSyncsKeepsTheVotersThatAreDown` in test/e2e is marked.
