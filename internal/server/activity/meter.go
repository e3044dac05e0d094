package activity

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// SecondsMax is the longest time that a Meter reports on.
	SecondsMax = 30
	// lingerTime is how long it goes on counting after it was last asked.
	lingerTime = (SecondsMax + 5) * time.Second
	// shards keep busy goroutines from waiting for each other.
	shards = 8
)

// A Meter counts one node's load, second by second. It counts only while somebody
// keeps asking, so at other times a call pays for one atomic load.
type Meter struct {
	on     atomic.Bool
	shards [shards]struct {
		sync.Mutex
		tally *Tally // is nil while the meter is off
	}

	mu      sync.Mutex // guards the rest
	askedAt time.Time
	seconds []second // the newest last
	asked   chan struct{}
}

// A second is what has been counted in about that long.
type second struct {
	tally *Tally
	took  time.Duration
}

// NewMeter returns a Meter that is off.
func NewMeter() *Meter { return &Meter{asked: make(chan struct{}, 1)} }

// On reports whether Add counts.
func (m *Meter) On() bool { return m.on.Load() }

// Add counts some load, and keeps none of its arguments' memory.
func (m *Meter) Add(c Caller, keys entry.KeyRange, load Load) {
	s := &m.shards[rand.N(shards)]
	s.Lock()
	defer s.Unlock()
	if s.tally != nil {
		s.tally.add(c, keys, &load)
	}
}

// Run counts whenever the meter has lately been asked, until ctx ends. It calls sample at the end of each second, to Add what only lasts.
func (m *Meter) Run(ctx context.Context, sample func()) {
	for {
		select {
		case <-m.asked:
			if m.wanted() {
				m.count(ctx, sample)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (m *Meter) count(ctx context.Context, sample func()) {
	m.swap(NewTally)
	m.on.Store(true)
	defer m.swap(func() *Tally { return nil })
	defer m.on.Store(false)
	for began := time.Now(); m.wanted() && wait.Sleep(ctx, time.Until(began.Add(time.Second))) == nil; {
		sample()
		now := time.Now()
		m.keep(second{m.swap(NewTally), now.Sub(began)})
		began = now
	}
}

// swap gives each shard a new tally, and returns the sum of the old ones.
func (m *Meter) swap(fresh func() *Tally) *Tally {
	var old [shards]*Tally
	for i := range m.shards {
		s := &m.shards[i]
		s.Lock()
		old[i], s.tally = s.tally, fresh()
		s.Unlock()
	}
	sum := NewTally()
	for _, t := range old {
		if t != nil {
			sum.Merge(t)
		}
	}
	sum.prune()
	return sum
}

// wanted reports whether the meter has lately been asked. If not, it forgets what it has counted.
func (m *Meter) wanted() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.askedAt) > lingerTime {
		m.seconds = nil
		return false
	}
	return true
}

func (m *Meter) keep(s second) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seconds = append(slices.Clone(m.seconds[max(0, len(m.seconds)+1-SecondsMax):]), s)
}

// A Reading is a node's mean load in its last Seconds.
type Reading struct {
	Tally   *Tally
	Seconds int
}

// Read returns at once, with up to so many seconds. It turns the meter on, so a later Read has more.
func (m *Meter) Read(seconds int) Reading {
	m.mu.Lock()
	m.askedAt = time.Now()
	last := m.seconds[max(0, len(m.seconds)-max(seconds, 0)):]
	m.mu.Unlock()
	wait.Wake(m.asked)
	var took time.Duration
	for _, s := range last {
		took += s.took
	}
	mean := NewTally()
	for _, s := range last {
		mean.merge(s.tally, took.Seconds())
	}
	mean.prune()
	return Reading{mean, len(last)}
}
