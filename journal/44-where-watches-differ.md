# Where watches differ from etcd's, and why

The rule is to do what etcd 3.7 does, oddities included: a compacted watch keeps its id until it is canceled, its last
response has revision 0, and an event at the compaction revision has no previous value. These are the exceptions.

**A watch without a start revision asks the leader first.** etcd starts it at the member's own revision, so on a
follower that is behind it can deliver a write that the client had already seen confirmed. We wait for the same check
as a linearizable read. With no leader for the read timeout, we could start from what the node has (the very thing to
avoid), end the stream (its other watches are sound), or wait for ever. We refuse that one watch, with etcd's "no
leader". A watch that names its start never waits, so resuming after a failover needs no leader. The price: a stream's
requests are handled in order, so a client that sends many at once pays a round trip to the leader for each.

**A progress request waits for watches that are catching up.** etcd drops it. But etcd sends a watch's last old event
and makes it current in one step, and we don't, so a client that asked just after that event would sometimes get no
answer. As in etcd, there is no answer while a watch starts in the future: its client may have seen that future on
another node, and the Go client resumes from any notice that it gets.

**Events of several revisions may share a response**, up to 256 KiB, whenever the client is behind; etcd does this
only for watches that are catching up. The header has the revision of the last event, never the store's: a client that
resumes from the header then misses nothing. Merging has one trap. An event that joins a response queued before a
progress notice overtakes the notice, which then takes the client back in time; so a notice closes all before it.

## Do the tests have teeth?

`TestEveryWatchGetsExactlyItsEventsWhateverHappens` checks random histories against a model, with tiny budgets,
compactions, skips, a failing bucket and clients that stop; 1,500 seeds passed (`-seeds 1500`). Of nine mistakes put
into the watch and history packages on purpose, the tests caught eight. The ninth let a pass read only its members'
blocks although another watcher had boarded while it consulted the index: a silent gap. It now has a test of its own.

## A short past in one response

The test that compares the JSON gateway with etcd's failed once: a watch from ten revisions back got its first event in a
response of its own. The hub had queued them one at a time, and the stream's goroutine happened to be awake. Nothing was
lost, and no client may count on batches; but it also cost writes after a failover. So the test stayed as it was, and the hub
now queues all that a joining watch has missed under one lock.
