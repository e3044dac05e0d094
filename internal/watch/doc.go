// Package watch serves a node's watches. A watch gets every change from its start revision, once
// and in order, or else a response that says why it cannot: the revision was compacted, or the
// history in the bucket is damaged. The package takes all that it delivers from package history,
// which shows only committed revisions. It knows nothing of gRPC: package etcdapi does the sending.
//
// # The design
//
// The simple design gives each watcher a goroutine and a buffer, and lets one that is behind read
// history for itself. With 50,000 watchers, each write would then wake thousands of goroutines, and
// a storm of reconnections would read the bucket 50,000 times.
//
// So a watcher here is only a cursor: a key range, and the next revision that it must be sent. It
// has no buffer, and is always in one of three states, or on its way between two:
//
//   - Live (etcd's "synced"). It is in the hub's live group, and gets each new revision.
//   - Parked (etcd's "victim"). Its stream's outbox was full, or all the outboxes together were.
//     It waits in its stream's list, and costs nothing, until the client reads again.
//   - In replay (etcd's "unsynced"). It is behind, and shares a pass over history with other
//     watchers that are about as far behind.
//
// A change of state changes who advances the cursor and nothing else, which is why none can lose or
// repeat an event. Every watcher that is new, resumed or caught up goes through Hub.place.
//
// # Goroutines
//
// Hub.Run starts these, and waits for them:
//
//   - The hub's goroutine (Hub.loop) owns the live group. It delivers new revisions, places
//     watchers, and queues every progress notification. Other goroutines send it tasks.
//   - The replayer (replayer.run) assigns watchers that are behind to passes.
//   - One goroutine for each pass (pass.run) owns that pass's group. While a pass reads the bucket,
//     history's decoding goroutines call group.match for it, several blocks ahead.
//   - A fixed number of senders (sendQueue) write to the streams that can be written to at once.
//   - One goroutine frees the events of large revisions (sharedEvents.run), and a short-lived one
//     returns shed watchers to the hub (Hub.shed).
//
// The caller supplies two more for each stream. One makes the client's requests. The other runs
// Stream.Send, and is the only one that waits for the connection. It also loads the previous values
// that need a wait. A pass may wait for room in an outbox, but only within its waitBudget.
//
// # Locks
//
// A lock on the left may be held while one to its right is taken:
//
//	Stream.sending  ->  Stream.mu  ->  outboxMemory.mu
//	group.matching  ->  sharedEvents.mu
//	replayer.mu
//	replayer.arrivedMu
//
// No lock is held together with one from another line. The locks of packages history and admission
// come after all of these. Only Stream.sending is ever held during a wait, so the hub and the
// senders take it only with TryLock. Hub.post may wait for the hub's goroutine, so it is never
// called with a lock other than Stream.sending.
//
// # Invariants
//
//  1. A watcher has one owner at a time: the live group, a pass, the replayer, its stream's parked
//     list, or a task on its way to the hub. Only the owner moves its cursor.
//  2. A cursor passes a revision only when the watcher's events of that revision are in its
//     stream's outbox, or it has none. So a group never takes a watcher that it has passed.
//  3. A watcher's events of one revision are queued all together or not at all, and one response
//     holds them all.
//  4. An outbox sends each watcher's responses in order. Later events may be merged into a queued
//     response, but never into one that comes before a progress notification (outbox.open).
//  5. A progress notification is queued by the hub's goroutine, between revisions, and speaks only
//     for live watchers. So it follows every event through its revision, and precedes all later ones.
//  6. Once watcher.ended is set, no event is queued for the watcher.
//  7. The hub's goroutine never waits for a client or the bucket. If one client's watchers would
//     keep it busy for long, it moves them to replay (Hub.shed).
//  8. An outbox holds at most four times Options.StreamBytes and one revision, and all the outboxes
//     together have a limit as well (outboxMemory). A watcher that finds no room is parked.
//
// # The path of one live event
//
//  1. The replica commits an entry and calls History.Publish, which wakes Hub.loop.
//  2. Hub.catchUp takes the new records from History.Recent, and calls Hub.deliverRecord for each.
//  3. group.match looks up each changed key in the interval tree. It encodes the change once, as
//     an Event, and lists one delivery for each watcher that wants it.
//  4. group.deliver offers each watcher its events, and Stream.queueEvents puts them in the outbox.
//     If the outbox is full, Stream.park sets the watcher aside at this revision.
//  5. The hub calls sendAll itself for the first few streams, and adds the rest to a sendQueue.
//  6. Stream.trySend writes the response through the DirectSender. If that would have to wait, the
//     stream's own goroutine is woken, and sends the response from Stream.Send.
//  7. Stream.finish releases the response. An Event's memory is reused when no outbox holds it.
//
// docs/design/life-of-a-lagging-watch.md follows a watcher through parking and replay.
package watch
