# Streams that never read

Bound the outboxes' real memory as a whole, keep a reserve for each client, and reset streams that hold memory unread. 2027-01-05. Stands.

[Page 113](113-many-watches-on-one-key.md) left one case open: each outbox takes a whole revision, whatever the others hold. It was one of four. The limit on all outboxes only
shrank each to a sixteenth, and a sixteenth of a million streams is no bound. Here 300 streams never read, under a limit of 256 KiB:

    go test ./internal/watch -run NeverRead

| what they are sent | held without the bound | with it |
|---|---|---|
| one transaction of 1,000 keys | 2.5 MB | under 0.8 MB |
| a value of 40 KB from the past, which is encoded anew for each | 14.8 MB | the same |
| 500 small writes | 1.5 MB | the same |
| answers to 200 progress requests each | 6.0 MB | the same |

On three real nodes of 4 GiB, 100,000 such streams met one transaction of 16,000 keys (`go test ./test/abuse -v -full -run NeverRead`). Before, the leader passed
its 4 GiB and the test killed it. Now it peaked at 2,869 and 3,073 MiB, of which the idle streams alone take about 1,800, and the bystander's p99 was 21 and 67 ms. It used 44 and 50 s of processor time in 6 s, and I did not look into what for.

## The options

Only the last was built.

- *Share one list of events among watchers.* It helps only those with equal ranges and starts, and an attacker chooses both.
- *Make the existing count a hard limit.* That count charges each stream for a shared event in full. 50,000 watchers of one 6.7 KB value would count as 335 MB, and be parked for nothing.
- *Charge events as bytes in flight.* Watchers that hang behind a proxy would then stop its writes.
- *Count real memory.* An event counts once, from when the first outbox takes it until the last lets it go. That shares the word that already counts its holders, so it costs no more for each event.

I first kept one count for the events and for each stream's list of them. `TestSlowWatchersThatReplayAHugeDeletionShareOneCopyOfIt` failed: one revision of 80 MB
used it up, and the next watcher waited though it needed only a list. They are now counted apart, and events that an outbox already has are never refused for their size.

A bound alone would let the attacker stop everyone's events. So beyond it there are two reserves, for small revisions and for large, of which each client has an
eighth. A stream that is stuck on a response gets nothing from them, so small events still reach a bystander on the attacker's own address. That bystander's large ones may wait until the unread
streams are reset, which takes 10 to 20 s. An attacker who reads 2 KB a second on each stream is not reset, and can keep them waiting.

**The streams themselves were the larger hole.** 80,000 idle ones took 1.2 to 1.4 GB, or 16 KiB each, and the default allowed one for each 13 KB of memory. It is now one for each 24 KiB, so one
client can fill half the memory. That is still much beside a full store, but a stricter default would refuse 50,000 watchers on a node of 2 GiB.
