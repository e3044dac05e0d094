package quota

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

// A Door keeps a node or a proxy from taking in more writes than get through. A write that is refused
// there costs a few microseconds. One that is let in costs more if its caller gives up than if it is served.
//
// It counts writes from when they are taken until they are answered, so it does not matter whether they wait for the leader, a link,
// a disk or this process. It narrows when the leader turns writes away, or when a queue that is long and slow goes on
// growing. So a burst waits its turn, as does what has piled up in a failover. See journal/670-a-door-for-overload.md.
//
// Writes that have left, and wait for their client to take the responses, are part of that client's queue and of no other's.
// So the door can be narrow for one account alone.
//
// The zero Door is wide open. An Account may be used at only one. A Door is safe for concurrent use.
type Door struct {
	// Voterless, if not nil, reports whether each commit waits for the bucket. The door is then wide open: a long queue only shows that
	// a put is slow, and a put takes all that waits. So a limit would lower the rate, and that the limit. The backlog bounds the queue.
	Voterless func() bool

	underWay atomic.Int64
	answered atomic.Int64 // since the last look
	common   gauge        // of underWay
	own      sync.Map     // the set of the accounts that have a gauge

	// Only look touches these.
	looks  int
	recent [queueLooks]int64 // answered, at the last looks
}

// A gauge judges one queue, and limits it.
type gauge struct {
	limit   atomic.Int64 // or 0 while there is none
	refused atomic.Bool  // since the last look

	// Only look touches these.
	shortest int64 // that the queue has been since it became too long, or 0
	judgeAt  int   // the first look at which it may be found to grow
	opensAt  int   // the look, unless more are refused
	trialAt  int   // the look at which the next trial begins
	least    int64 // that the limit may be
	unsent   int64 // of its account, at the last look,
	unsentAt int   // and the look at which that last changed
}

// A pace is how writes were getting through at one look.
type pace struct {
	look               int
	lately             int64 // were answered in queueLooks
	moved              bool  // some were since the last look
	stopped, voterless bool
	commitTook         time.Duration
}

// PatientWritesMax is how many writes etcd lets wait before it refuses any. So many are no overload, but a heavy client's turn.
const PatientWritesMax = 5000

const (
	lookInterval = 100 * time.Millisecond
	// A queue is too long with more than was answered in queueLooks, and more than PatientWritesMax.
	queueLooks = 4
	// It may grow for hiccupLooks, and for restartLooks after writes have stopped.
	hiccupLooks  = 4
	restartLooks = 15
	// calmLooks without a refusal open the door again.
	calmLooks = 10
	// A narrow door lets in what is answered in queueTime, and in the time of a commit up to commitTimeMax. That is at least limitMin.
	queueTime     = 100 * time.Millisecond
	commitTimeMax = time.Second
	limitMin      = 500
	// A heavy client that repeats what is refused would keep the door narrow for ever, though it would only wait its turn if that were
	// open. So after trialLooks, and up to as many again, the door takes PatientWritesMax for fillLooks, and then half as many again
	// as have come. Such a client has sent all that it has by then. An overload goes on growing, and the first refusal ends the trial.
	trialLooks = 30
	fillLooks  = 2
)

// IsFull reports whether the door is narrow for a, and there are room more writes than its limit.
// A room below 0 stands for a's unsent writes.
func (d *Door) IsFull(a *Account, room int64) bool { return d.fullGauge(a, room) != nil }

// Refuses is IsFull for a write that is then refused, which keeps the door narrow.
func (d *Door) Refuses(a *Account, room int64) bool {
	g := d.fullGauge(a, room)
	if g != nil {
		g.noteRefusal()
	}
	return g != nil
}

// Enter counts a write as under way, unless the door refuses it.
func (d *Door) Enter(a *Account, room int64) (entered bool) {
	if d.Refuses(a, room) {
		return false
	}
	d.underWay.Add(1)
	return true
}

// NoteRefusal narrows the door for everyone, or keeps it so.
func (d *Door) NoteRefusal() { d.common.noteRefusal() }

// fullGauge returns that of the queue which leaves a no room, or nil.
func (d *Door) fullGauge(a *Account, room int64) *gauge {
	over := func(g *gauge, room int64) bool {
		limit := g.limit.Load()
		return limit > 0 && d.underWay.Load()-limit >= room
	}
	switch own := d.gaugeOf(a); {
	case over(&d.common, max(room, 0)):
		return &d.common
	case own != nil && (over(own, room) || over(&d.common, room)):
		return own
	}
	return nil
}

// gaugeOf returns a's own gauge, or nil. It gets one as soon as it writes while it has unsent writes.
func (d *Door) gaugeOf(a *Account) *gauge {
	if a.gauge.Load() == nil && a.UnsentWrites() > 0 && a.gauge.CompareAndSwap(nil, new(gauge)) {
		d.own.Store(a, nil)
	}
	return a.gauge.Load()
}

// Leave undoes Enter, for a write that has been answered or else given up.
func (d *Door) Leave(answered bool) {
	if d.underWay.Add(-1); answered {
		d.answered.Add(1)
	}
}

// Tend narrows and opens the door until ctx ends. state says whether writes have stopped, as for
// want of a leader, so that a queue says nothing of the load. It also says how long a write takes once it has left the queue.
func (d *Door) Tend(ctx context.Context, logger *slog.Logger, state func() (stopped bool, commitTook time.Duration)) {
	for narrow := false; wait.Sleep(ctx, lookInterval) == nil; {
		was := narrow
		switch narrow = d.look(state()); {
		case narrow && !was:
			logger.Warn("writes come faster than they can be served, so some are refused", "under_way", d.underWay.Load())
		case was && !narrow:
			logger.Info("no more writes are refused for overload")
		}
	}
}

// look reports whether the door is now narrow for anyone.
func (d *Door) look(stopped bool, commitTook time.Duration) (narrow bool) {
	d.looks++
	answered := d.answered.Swap(0)
	d.recent[d.looks%queueLooks] = answered
	p := pace{look: d.looks, moved: answered > 0, stopped: stopped, voterless: d.Voterless != nil && d.Voterless(), commitTook: commitTook}
	for _, n := range d.recent {
		p.lately += n
	}
	narrow = d.common.judge(p, d.underWay.Load())
	for key := range d.own.Range {
		a := key.(*Account)
		g, unsent := a.gauge.Load(), a.UnsentWrites()
		if g.judgeAt == 0 { // it is new
			g.judgeAt = max(d.common.judgeAt, p.look+hiccupLooks-1)
		}
		if g.judge(p, d.underWay.Load()+g.moving(p, unsent)) {
			narrow = true
		} else if unsent == 0 {
			d.own.Delete(a)
			a.gauge.Store(nil)
		}
	}
	return narrow
}

func (g *gauge) noteRefusal() {
	if !g.refused.Load() {
		g.refused.Store(true)
	}
}

// judge sets the limit for a queue of that length, and reports whether there is one.
func (g *gauge) judge(p pace, queue int64) (narrow bool) {
	if grows := g.queueGrows(p, queue); g.refused.Swap(false) || grows {
		if p.look > min(g.trialAt, g.opensAt) {
			g.trialAt = p.look + trialLooks + rand.N(trialLooks)
		}
		g.opensAt = p.look + calmLooks
	}
	if p.voterless {
		g.opensAt = 0
	}
	switch {
	case p.look < g.trialAt:
		g.least = limitMin
	case p.look < g.trialAt+fillLooks:
		g.least = PatientWritesMax
	case p.look == g.trialAt+fillLooks:
		g.least = min(max(queue, limitMin)*3/2, PatientWritesMax)
	}
	var limit int64
	if p.look < g.opensAt {
		limit = max(g.least, p.lately*int64(queueTime+min(p.commitTook, commitTimeMax))/int64(queueLooks*lookInterval))
	}
	g.limit.Store(limit)
	return limit > 0
}

// queueGrows reports whether the queue is too long, and has grown by an eighth since. It
// is measured only when it has just moved, since commits through the bucket come in lumps.
func (g *gauge) queueGrows(p pace, queue int64) bool {
	switch {
	case p.stopped:
		g.shortest, g.judgeAt = 0, p.look+restartLooks
	case queue <= max(p.lately, PatientWritesMax):
		g.shortest, g.judgeAt = 0, max(g.judgeAt, p.look+hiccupLooks)
	case !p.moved:
	case g.shortest == 0 || queue < g.shortest || p.look+hiccupLooks < g.judgeAt:
		g.shortest = queue
	default:
		return p.look > g.judgeAt && queue > g.shortest+g.shortest/8
	}
	return false
}

// moving returns unsent, or 0 if that stands still. Their process has then stopped, and
// the writes of others with the same account do not wait behind those.
func (g *gauge) moving(p pace, unsent int64) int64 {
	if unsent != g.unsent {
		g.unsent, g.unsentAt = unsent, p.look
	}
	if p.look >= g.unsentAt+queueLooks {
		return 0
	}
	return unsent
}
