package etcdapi

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/squeeze"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// A packer packs the large values of this node's clients, once for the whole cluster. A value that is packed alone
// shares no bytes with its neighbours, so some stay plain, to be compressed with those in each stream and block:
//
//   - all that have much in common with each other, which samples show;
//   - all while the cluster is not busy. Packing would then add 6% to its processors' time, and as much to the bytes between zones.
//
// See journal/1000-a-value-is-packed-once.md.
type packer struct {
	history *history.History

	gauge   squeeze.Gauge
	rate    rateGauge
	packing atomic.Int64 // prompt writes, on goroutines of their own
	idle    chan *trip   // is unbuffered
	waiting atomic.Int64 // goroutines, on idle
}

const (
	// busyRate is the bytes of values a second, in the whole cluster, from which the streams are spared. It is a little
	// less than it takes to flood one, and twice the fleet's.
	busyRate     = 24 << 20
	rateInterval = 50 * time.Millisecond
	// packScratchBytesMax is the largest buffer that is kept for the next write.
	packScratchBytesMax = 4 << 20
)

// A rateGauge tells whether a count grows at over busyRate.
type rateGauge struct {
	mu    sync.Mutex // guards the next three
	at    time.Time
	count int64
	rate  float64
	busy  atomic.Bool
}

func (g *rateGauge) isBusy(now time.Time, count int64) bool {
	if g.mu.TryLock() {
		defer g.mu.Unlock()
		if passed := now.Sub(g.at); passed >= rateInterval {
			weight := min(1, passed.Seconds()/(4*rateInterval).Seconds())
			g.rate += weight * (float64(count-g.count)/passed.Seconds() - g.rate)
			g.at, g.count = now, count
			g.busy.Store(g.rate > busyRate)
		}
	}
	return g.busy.Load()
}

func (p *packer) streamsHaveTime() bool {
	return !p.rate.isBusy(time.Now(), p.history.WrittenBytes())
}

// screen drops the values that c cannot write, and reports whether it is then worth a call of pack. It is quick.
func (p *packer) screen(c *store.Command) (wanted bool) {
	hasAny := false
	for range c.PackableValues() {
		hasAny = true
	}
	if !hasAny {
		return false
	}
	*c = c.WithoutStaleValues(p.history.Current())
	for value := range c.PackableValues() {
		wanted = len(value) >= squeeze.LoneBytesMin || !p.streamsHaveTime() && p.gauge.Count() || wanted
	}
	return wanted
}

var packScratches = sync.Pool{New: func() any { return new([]byte) }}

// pack packs c's values, unless it has only been given them as samples.
func (p *packer) pack(c *store.Command) {
	worthIt := false
	for value := range c.PackableValues() {
		worthIt = len(value) >= squeeze.LoneBytesMin || p.gauge.PacksWellAlone(value) || worthIt
	}
	if worthIt {
		scratch := packScratches.Get().(*[]byte)
		if *c = c.Packed(scratch); cap(*scratch) <= packScratchBytesMax {
			packScratches.Put(scratch)
		}
	}
}

// prepare does both, for a write that has a goroutine.
func (p *packer) prepare(c *store.Command) {
	if p.screen(c) {
		p.pack(c)
	}
}

// packAndStart takes over a prompt write's trip, if its values are to be packed first. That happens beside the connection's
// other calls. But if every processor has many to pack already, it happens here, and so slows the client down.
func (s *Server) packAndStart(t *trip) (taken bool) {
	p := &s.packer
	if !p.screen(&t.proposal.Command) {
		return false
	}
	const waitingPerProcessor = 16
	if p.packing.Load() >= waitingPerProcessor*processors() {
		p.pack(&t.proposal.Command)
		return false
	}
	p.packing.Add(1)
	select {
	case p.idle <- t:
	default:
		go s.keepPacking(t)
	}
	return true
}

// keepPacking stays for the next trip, unless enough others do. A new goroutine would have to grow its stack each time.
func (s *Server) keepPacking(t *trip) {
	for p := &s.packer; t != nil; {
		p.pack(&t.proposal.Command)
		p.packing.Add(-1)
		s.startTrips([]*replica.Call{&t.call})
		if t = nil; p.waiting.Add(1) <= processors() {
			select {
			case t = <-p.idle:
			case <-s.running.Done():
			}
		}
		p.waiting.Add(-1)
	}
}

var processors = sync.OnceValue(func() int64 { return int64(runtime.GOMAXPROCS(0)) })
