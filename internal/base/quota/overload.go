package quota

import "time"

// PatientWritesMax is how many writes etcd lets wait before it refuses any. So many are no overload, but a heavy client's turn.
const PatientWritesMax = 5000

const (
	lookInterval = 100 * time.Millisecond
	// A queue is too long with more than was answered in queueLooks, and more than PatientWritesMax.
	queueLooks = 4
	// It may grow for hiccupLooks, and for restartLooks after writes have stopped.
	hiccupLooks  = 4
	restartLooks = 15
	// calmLooks without a refusal end an overload.
	calmLooks = 10
)

// overload tells one from a queue that only has to be waited through: a burst and what a failover
// has left both shrink, and a heavy client's stays level. An overload's is long, and goes on growing.
type overload struct {
	answered int // since the last look

	looks        int
	recent       [queueLooks]int // answered, at the last looks
	last         GateStats       // at the last look
	shortest     int             // that the queue has been since it became too long, or 0
	judgeAt      int             // the first look at which it may be found to grow
	endsAt       int             // the look, unless more are refused
	crowdedUntil int
}

// isCrowded reports whether writes have lately been refused, or have waited in vain.
func (o *overload) isCrowded() bool { return o.looks < o.crowdedUntil }

// judge is called at each look, and returns how many writes may wait.
func (o *overload) judge(queue int, stats GateStats, stopped bool) (limit int) {
	o.looks++
	moved, lately := o.answered > 0, 0
	o.recent[o.looks%queueLooks], o.answered = o.answered, 0
	for _, n := range o.recent {
		lately += n
	}
	if o.queueGrows(queue, lately, moved, stopped) || stats.Refused > o.last.Refused && !stopped {
		o.endsAt, o.crowdedUntil = o.looks+calmLooks, o.looks+calmLooks
	}
	if stats.Expired > o.last.Expired && !stopped {
		o.crowdedUntil = o.looks + calmLooks
	}
	if o.last = stats; o.looks >= o.endsAt {
		return waitingMax
	}
	return min(max(PatientWritesMax, lately/queueLooks), waitingMax-1)
}

// queueGrows reports whether the queue is too long, and has grown by an eighth since. It is measured only when it has just moved.
func (o *overload) queueGrows(queue, lately int, moved, stopped bool) bool {
	switch {
	case stopped:
		o.shortest, o.judgeAt = 0, o.looks+restartLooks
	case queue <= max(lately, PatientWritesMax):
		o.shortest, o.judgeAt = 0, max(o.judgeAt, o.looks+hiccupLooks)
	case !moved:
	case o.shortest == 0 || queue < o.shortest || o.looks+hiccupLooks < o.judgeAt:
		o.shortest = queue
	default:
		return o.looks > o.judgeAt && queue > o.shortest+o.shortest/8
	}
	return false
}
