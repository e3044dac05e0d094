package protocol

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// The records may have been put back with the head. What was flushed since is still there as
// a rule, for to put objects back deletes none. So whoever goes by the records also looks for that.
//
//  1. A chunk after the tip that ends in an entry of a later epoch is a trace, and counts as a record does. A recovery's jump is none.
//  2. So is an index that goes on from the tip, in any epoch, or a later one beyond a gap, which the retention may have made.
//  3. A winner looks once after its bid has landed, and appends nothing before that. For it an entry of its own epoch is a trace too.
//  4. Chunks beyond the tip by the head's own leader are no trace: see tail.go.

// readEvidence is one attempt at both. A winner looks by itself, and only once: see traceWin.
// Each request is hedged by itself, so the attempt takes as long as the slowest of their fastest copies.
//
// After a read has failed the look waits for the records, since a bucket that throttles must have reads left for them.
func (m *Machine) readEvidence(copies int, except string, done func([]head.Node, error)) {
	var rest []request // of the look, once the records are read
	switch l := m.leader; {
	case l == nil: // it only spares a bid that would begin a second branch, so it may fail
		rest = []request{func(answered func(error)) { m.trace(1, func(error) { answered(nil) }) }}
	case l.opened():
		rest = m.traces(1, true)
	}
	var nodes []head.Node
	requests := []request{func(answered func(error)) {
		m.readRecords(copies, except, func(found []head.Node, err error) {
			nodes = found
			answered(err)
		})
	}}
	if mayFail := m.leader == nil; rest != nil && m.readFailures == 0 {
		requests = append(requests, func(answered func(error)) {
			m.trace(copies, func(err error) {
				if err == nil || mayFail {
					rest = nil
				}
				answered(nil)
			})
		})
	}
	together(requests, func(err error) {
		if err != nil {
			done(nodes, err)
			return
		}
		m.insist(rest, func(err error) { done(nodes, err) })
	})
}

func (m *Machine) readRecords(copies int, except string, done func([]head.Node, error)) {
	sent := m.now
	hedge(copies, func(done func([]head.Node, error)) { m.env.ReadNodes(except, done) }, func(nodes []head.Node, err error) {
		if l := m.leader; l != nil && err == nil {
			l.win.look.recordsSent = max(l.win.look.recordsSent, sent)
		}
		m.listRefused = err != nil && len(nodes) == 0
		done(nodes, err)
	})
}

// A look is a winner's, for what others have flushed.
type look struct {
	done          bool
	answered      int // of the requests that it has made singly
	sent, retryAt MonoTime
	recordsSent   MonoTime // when the latest read of the records that succeeded was
}

// traceWin reports whether a winner has looked since its bid landed, and nothing speaks against its head.
func (l *leader) traceWin() bool {
	k := &l.win.look
	switch {
	case l.opened():
		return true
	case k.done && l.othersSaw.Check(&l.head.Head) != nil:
		l.readHead(l.Heartbeat) // which tells an ordinary successor from a rollback
		return false
	case !k.done && l.lookIsDue():
		singly := k.sent != 0 // a bucket that throttles may never answer them all at once
		requests := l.traces(l.copies(!singly), singly)
		through := len(requests)
		if singly {
			through = k.answered + 1
		}
		k.sent, k.retryAt = l.now, l.now+l.BucketTimeout
		together(requests[k.answered:through], func(err error) {
			if err == nil && singly {
				k.answered = max(k.answered, through)
			}
			k.done, k.retryAt = k.done || err == nil && through == len(requests), l.now+l.winnersPause()
			if w := &l.win; !k.done && l.now >= max(w.warnAt, l.since+l.warnAfter()) {
				w.warnAt = l.now + l.Lease
				l.logger.Error("cannot serve before the objects that follow the head are read", "error", err)
			}
		})
	}
	return k.done && l.hasTail()
}

// lookIsDue lets the records go first, since the bucket may be throttling: the first attempt follows their read
// by a step, and any other waits for its answer. One that a later read has overtaken is taken to hang.
func (l *leader) lookIsDue() bool {
	k := &l.win.look
	if k.sent == 0 {
		return k.recordsSent != 0 || l.win.listAt != 0 && l.win.listAt < l.now+l.BucketTimeout
	}
	return k.recordsSent != 0 && l.now >= k.retryAt || k.recordsSent > k.sent
}

// trace is one attempt to look, and takes in what it finds.
func (m *Machine) trace(copies int, done func(error)) { together(m.traces(copies, false), done) }

// traces returns the requests of a look. If they are to be made singly, each is one listing.
func (m *Machine) traces(copies int, singly bool) []request {
	// A bucket that throttles must have reads left for the records.
	switch l := m.leader; {
	case l == nil:
	case !l.opened() && m.regime() != bucketMode:
		copies = (copies + 1) / 2
	case !l.opened() || l.quorumActive(): // each copy is two listings, or no write waits for it
		copies = (copies + 3) / 4
	}
	var requests []request
	ask := func(note func(entry.Position), look func(func(entry.Position, error))) {
		requests = append(requests, func(answered func(error)) {
			hedge(copies, look, func(found entry.Position, err error) {
				if found.Index != 0 {
					note(found)
				}
				answered(err)
			})
		})
	}
	away := m.mayHaveMissedFlushes()
	wide := away || m.regime() == bucketMode // a successor's first chunk is then inside its head
	parts := [][]entry.Index{nil}
	if wide && singly {
		parts = [][]entry.Index{{0}, {1}}
	} else if wide {
		parts = [][]entry.Index{{0, 1}}
	}
	for _, h := range m.headsToTrace() {
		if l := m.leader; l != nil && l.mayLackTail() { // which takes the place of the first listing
			if requests, parts = append(requests, l.traceTail(copies, h)), nil; wide {
				parts = [][]entry.Index{{1}}
			}
		} else if l != nil && l.opened() && m.regime() == quorumMode && h.Tip.Epoch == m.epoch {
			requests = append(requests, l.traceOwnChunks(copies, h))
			continue
		}
		for _, thousands := range parts {
			ask(m.noteMade, func(done func(entry.Position, error)) { m.env.TraceSuccessor(h, thousands, done) })
		}
	}
	if away {
		ask(m.noteFlushed, func(done func(entry.Position, error)) { m.env.TraceFlush(m.head.Head, done) })
	}
	return requests
}

type request func(answered func(error))

// together makes the requests, and calls done once all are answered, with the first error.
func together(requests []request, done func(error)) {
	var failure error
	awaited := len(requests) + 1
	answered := func(err error) {
		if failure, awaited = cmp.Or(failure, err), awaited-1; awaited == 0 {
			done(failure)
		}
	}
	for _, r := range requests {
		r(answered)
	}
	answered(nil)
}

// headsToTrace returns those from which another leader may have gone on.
func (m *Machine) headsToTrace() []head.Head {
	switch l, h := m.leader, m.head.Head; {
	case l != nil && !l.opened():
		h.Epoch, h.Award = h.Epoch-1, head.Award{} // it stands for the head that was bid over
		return []head.Head{h}
	case l != nil && regimeOf(h.Voters) == bucketMode && l.unrivalled():
		return nil // the voters' last words would not rule that out: they may have waited out a pause in a socket
	case m.put != nil && m.put.head.Tip != h.Tip:
		return []head.Head{h, m.put.head}
	default:
		return []head.Head{h}
	}
}

// mayHaveMissedFlushes reports whether this node may have been left behind by a leader that has long gone on
// without it. The indexes can be slow to list, so an ordinary failover does not.
func (m *Machine) mayHaveMissedFlushes() bool {
	if l := m.leader; l != nil && l.opened() {
		return m.now >= l.leaseEnd+l.head.Lease
	} else if l != nil {
		return m.bidLate
	}
	v := m.vacancy
	justWoke := v != nil && m.stalled <= v.since && v.since < m.stalled+m.socketDelay() // what it has heard since may have waited in a socket
	return !m.mayPutHead() || justWoke || v != nil && m.now >= v.since+2*m.commonSilence
}

func (m *Machine) noteFlushed(tip entry.Position) {
	m.noteSeen(head.Mark{Cluster: m.head.Cluster, Epoch: tip.Epoch, Tip: tip})
}

// noteMade takes in an entry that a chunk ends in. No head may ever have named that chunk, so as a rule only its epoch counts.
//
// But if this process has won that epoch and made no entry, another has won it too. Only this process can tell that.
// To any other the chunk is one that the head's holder did not live to name. So its record tells of the entry, in place of its win.
func (m *Machine) noteMade(made entry.Position) {
	k := head.Mark{Cluster: m.head.Cluster, Epoch: made.Epoch, Tip: entry.Position{Revision: made.Revision}}
	if made.Epoch == m.unopenedEpoch() {
		if k.Tip = made; m.rival.Epoch != k.Epoch {
			// An earlier look may have left a weaker mark of that epoch.
			m.rival, m.othersSaw = k, append(slices.Clip(m.othersSaw), k)
			m.recordNow()
		}
	}
	m.noteSeen(k)
}

// unopenedEpoch returns the epoch that this process has won and has made no entry of, or 0.
func (m *Machine) unopenedEpoch() entry.Epoch {
	switch l := m.leader; {
	case l != nil && !l.opened():
		return m.epoch
	case l == nil && m.put != nil && m.put.landing != nil:
		return m.put.head.Epoch
	}
	return 0
}
