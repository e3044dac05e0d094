package deputy

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// A leader is busy once its chunks come to busyChunks whole ones within busyWithin, which by default is 32 MiB a second.
	// Below that, their work is under a fifth of a core, and not worth one more request to the bucket for each chunk.
	busyChunks, busyWithin = 4, 2 * time.Second
	// Chunks that are set to be smaller than chunkBytesMin take less work than an order does.
	chunkBytesMin = 1 << 20
	// A deputy has up to ordersMax orders, and one more for each orderInterval that the bucket takes to answer.
	ordersMax, orderInterval = 6, 40 * time.Millisecond
	// A deputy rests once an order has taken slowAfter longer than the bucket may, or failuresMax in a row have failed. Any store fails a request now and then.
	slowAfter   = 2 * time.Second
	failuresMax = 3
	// Rests double until an order goes well. The first is short, since orders fail in any takeover, and a new leader needs the help most.
	restMin, restMax = time.Second, 30 * time.Second
)

// A Rota chooses who uploads each chunk. It has no clock, and is not safe for concurrent use.
type Rota struct {
	// ChunkBytes is the size of a whole chunk.
	ChunkBytes int64
	// Latency is how long the bucket now takes to answer the leader's own small puts. A deputy is not to blame for that.
	Latency time.Duration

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
	rest, restUntil  time.Duration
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
		if s.orders < ordersMax+int(r.Latency/orderInterval) && now >= s.restUntil && (chosen == nil || s.lastTurn < chosen.lastTurn) {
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
	if r.bytes += bytes; r.bytes >= busyChunks*max(r.ChunkBytes, chunkBytesMin) {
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
	switch slow := now-given >= slowAfter+2*r.Latency; {
	case given < s.restUntil: // it has had its rest for that
	case slow || s.failures >= failuresMax:
		s.rest = min(max(2*s.rest, restMin), restMax)
		s.restUntil = now + s.rest
		return true
	case !failed:
		s.rest = 0
	}
	return false
}
