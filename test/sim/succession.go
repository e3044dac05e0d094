package sim

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// heirs is what is kept of the epochs that began without a head.
type heirs struct {
	heir       *node // of the latest turn,
	turn       entry.Epoch
	turnsTaken int
	// recoverableAt is when a recovery from the newest head would have waited out its outage lease.
	recoverableAt time.Duration
}

// drawSuccession has dice of its own, like drawValues. In some runs each process has a setting of its own.
func (p *plan) drawSuccession(d dice) {
	p.config.Succession = pick(d, protocol.SuccessionAuto, protocol.SuccessionAlways, protocol.SuccessionAlways)
	p.mixedSuccession = d.chance(0.15)
	if d.chance(0.8) { // fewer have no voter to spare
		p.config.Replicas = max(p.config.Replicas, 3)
		p.nodeCount = max(p.nodeCount, p.quorum()+1)
	}
}

// succession returns the setting for a process that starts.
func (n *node) succession() protocol.Succession {
	w := n.w
	if w.mixedSuccession && n.luck.life.chance(0.4) {
		return pick(n.luck.life, protocol.SuccessionOff, protocol.SuccessionAuto, protocol.SuccessionAlways)
	}
	return w.config.Succession
}

// beginEpoch notes that every earlier epoch is over, and reports whether that is news.
func (w *world) beginEpoch(epoch entry.Epoch) (news bool) {
	for int(epoch) >= len(w.epochBegan) {
		w.epochBegan, news = append(w.epochBegan, w.now), true
	}
	return news
}

// noteTurn is called after each step. An heir may commit for as long as a recovery would wait.
func (p *process) noteTurn() {
	if p.head.Award.ID == 0 {
		return
	}
	w, route := p.w, p.replica.Route()
	if route.Leader != p.self.Name || route.Epoch <= max(p.head.Epoch, p.turn) {
		return
	}
	p.turn, p.commitEnd = route.Epoch, w.recoverableAt
	w.turnsTaken++
	if !w.headLost && w.head.Epoch < p.turn && w.head.Award != p.head.Award {
		w.fail("%v takes a turn by an award that has been replaced", p.self)
	}
	if w.beginEpoch(route.Epoch) {
		w.heir, w.turn = p.node, route.Epoch
		w.moment(leaseWon, p.node)
	}
}

// checkAward is given each head that lands, and when it was first sent.
func (w *world) checkAward(old, h *head.Version, sent time.Duration) {
	end := sent + w.longest(max(h.Lease, h.OutageLease()))
	if w.headLost {
		end = max(end, w.recoverableAt)
	}
	if w.recoverableAt = end; !w.headLost && h.Epoch < w.turn && (h.Award != old.Award || !h.SameTerms(&old.Head)) {
		w.fail("epoch %d changes the award under the heir of epoch %d", h.Epoch, w.turn)
	}
}
