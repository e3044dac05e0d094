package quota

import (
	"context"
	"log/slog"
	"math/rand/v2"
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
// The zero Door is wide open. It is safe for concurrent use.
type Door struct {
	// Voterless, if not nil, reports whether each commit waits for the bucket. The door is then wide open: a long queue only shows that
	// a put is slow, and a put takes all that waits. So a limit would lower the rate, and that the limit. The backlog bounds the queue.
	Voterless func() bool
	// Unsent, if not nil, returns how many writes have left the door, and wait for their clients to take the responses. They are part of
	// the queue. But they take no place from others, or a client that has stopped would keep the door shut: give less room to their own.
	Unsent func() int64

	underWay atomic.Int64
	limit    atomic.Int64 // on underWay, or 0 while the door is wide open
	answered atomic.Int64 // since the last look
	refused  atomic.Bool  // since then

	// Only look touches these.
	looks    int
	recent   [queueLooks]int64 // answered, at the last looks
	shortest int64             // that the queue has been since it became too long, or 0
	judgeAt  int               // the first look at which it may be found to grow
	opensAt  int               // the look, unless more are refused
	trialAt  int               // the look at which the next trial begins
	least    int64             // that the limit may be
	unsent   int64             // at the last look,
	unsentAt int               // and the look at which that last changed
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

// IsFull reports whether the door is narrow, and there are room more writes than its limit.
func (d *Door) IsFull(room int64) bool {
	limit := d.limit.Load()
	return limit > 0 && d.underWay.Load()-limit >= room
}

// Enter counts a write as under way, unless the door is full.
func (d *Door) Enter(room int64) (entered bool) {
	if d.IsFull(room) {
		d.NoteRefusal()
		return false
	}
	d.underWay.Add(1)
	return true
}

// NoteRefusal narrows the door, or keeps it so.
func (d *Door) NoteRefusal() {
	if !d.refused.Load() {
		d.refused.Store(true)
	}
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
	for wait.Sleep(ctx, lookInterval) == nil {
		was := d.limit.Load()
		d.look(state())
		switch limit := d.limit.Load(); {
		case was == 0 && limit > 0:
			logger.Warn("writes come faster than they can be served, so some are refused", "under_way", d.underWay.Load())
		case was > 0 && limit == 0:
			logger.Info("no more writes are refused for overload")
		}
	}
}

func (d *Door) look(stopped bool, commitTook time.Duration) {
	d.looks++
	answered := d.answered.Swap(0)
	d.recent[d.looks%queueLooks] = answered
	var lately int64
	for _, n := range d.recent {
		lately += n
	}
	if grows := d.queueGrows(stopped, answered > 0, lately); d.refused.Swap(false) || grows {
		if d.looks > min(d.trialAt, d.opensAt) {
			d.trialAt = d.looks + trialLooks + rand.N(trialLooks)
		}
		d.opensAt = d.looks + calmLooks
	}
	if d.Voterless != nil && d.Voterless() {
		d.opensAt = 0
	}
	switch {
	case d.looks < d.trialAt:
		d.least = limitMin
	case d.looks < d.trialAt+fillLooks:
		d.least = PatientWritesMax
	case d.looks == d.trialAt+fillLooks:
		d.least = min(max(d.underWay.Load(), limitMin)*3/2, PatientWritesMax)
	}
	var limit int64
	if d.looks < d.opensAt {
		limit = max(d.least, lately*int64(queueTime+min(commitTook, commitTimeMax))/int64(queueLooks*lookInterval))
	}
	d.limit.Store(limit)
}

// queueGrows reports whether the queue is too long, and has grown by an eighth since. It
// is measured only when it has just moved, since commits through the bucket come in lumps.
func (d *Door) queueGrows(stopped, moved bool, lately int64) bool {
	switch underWay := d.underWay.Load() + d.movingUnsent(); {
	case stopped:
		d.shortest, d.judgeAt = 0, d.looks+restartLooks
	case underWay <= max(lately, PatientWritesMax):
		d.shortest, d.judgeAt = 0, max(d.judgeAt, d.looks+hiccupLooks)
	case !moved:
	case d.shortest == 0 || underWay < d.shortest || d.looks+hiccupLooks < d.judgeAt:
		d.shortest = underWay
	default:
		return d.looks > d.judgeAt && underWay > d.shortest+d.shortest/8
	}
	return false
}

// movingUnsent returns Unsent, or 0 if that stands still. Its client has then stopped, and others' writes do not wait behind those.
func (d *Door) movingUnsent() int64 {
	if d.Unsent == nil {
		return 0
	}
	if unsent := d.Unsent(); unsent != d.unsent {
		d.unsent, d.unsentAt = unsent, d.looks
	}
	if d.looks >= d.unsentAt+queueLooks {
		return 0
	}
	return d.unsent
}
