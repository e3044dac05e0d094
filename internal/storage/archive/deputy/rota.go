package deputy

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// A leader is busy once its chunks come to busyBytes within busyWithin. Below that, its work
	// is under a fifth of a core, and not worth one more request to the bucket for each chunk.
	busyBytes, busyWithin = 64 << 20, 2 * time.Second
	// ordersMax bounds the memory that one deputy gives to chunks.
	ordersMax = 6
	// A deputy gets no order for restTime once one has taken slowAfter, or failuresMax in a row have failed. Any store fails a request now and then.
	slowAfter, restTime = 2 * time.Second, 20 * time.Second
	failuresMax         = 3
)

// A Rota chooses who uploads each chunk. It has no clock, and is not safe for concurrent use. The zero one is ready.
type Rota struct {
	bytes      int64 // of the chunks since meteredAt
	meteredAt  time.Duration
	busyUntil  time.Duration
	cutThrough entry.Position
	turns      int
	deputies   map[string]*standing
}

type standing struct {
	orders, lastTurn int
	failures         int // in a row
	restUntil        time.Duration
}

// Choose returns which of the able followers is to upload a chunk of so many plain bytes, or "" if
// the leader is. A chunk that has been tried before is the leader's. Each choice needs a call of Done.
func (r *Rota) Choose(now time.Duration, last entry.Position, bytes int64, able []string) (name string) {
	if last.Compare(r.cutThrough) <= 0 {
		return ""
	}
	if r.cutThrough = last; !r.busy(now, bytes) {
		return ""
	}
	var chosen *standing
	for _, candidate := range able {
		s := r.standingOf(candidate)
		if s.orders < ordersMax && now >= s.restUntil && (chosen == nil || s.lastTurn < chosen.lastTurn) {
			name, chosen = candidate, s
		}
	}
	if chosen != nil {
		r.turns++
		chosen.orders, chosen.lastTurn = chosen.orders+1, r.turns
	}
	return name
}

// busy counts a chunk. It goes by the earlier ones, so the chunk of a lone huge write stays with the leader.
func (r *Rota) busy(now time.Duration, bytes int64) bool {
	busy := now < r.busyUntil
	if now-r.meteredAt > busyWithin {
		r.bytes, r.meteredAt = 0, now
	}
	if r.bytes += bytes; r.bytes >= busyBytes {
		r.bytes, r.meteredAt, r.busyUntil = 0, now, now+busyWithin
	}
	return busy
}

func (r *Rota) standingOf(name string) *standing {
	if r.deputies == nil {
		r.deputies = map[string]*standing{}
	}
	if r.deputies[name] == nil {
		r.deputies[name] = new(standing)
	}
	return r.deputies[name]
}

// Done takes in how an order that was given at some time has ended. It reports whether that begins a rest.
func (r *Rota) Done(name string, given, now time.Duration, failed bool) (rests bool) {
	s := r.standingOf(name)
	if s.orders, s.failures = s.orders-1, s.failures+1; !failed {
		s.failures = 0
	}
	if now < s.restUntil || s.failures < failuresMax && now-given < slowAfter {
		return false
	}
	s.restUntil = now + restTime
	return true
}
