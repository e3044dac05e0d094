package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// An Op is one arrival: a read of Key if Writers is 0, and otherwise that many
// compare-and-sets, which all start from the same revision.
type Op struct {
	Key     Key
	Writers int
	Kind    Kind
}

// A Kind says what a write does.
type Kind uint8

// A job is a key that comes and goes. It lies beside a task, and has a value like that task's.
const (
	Update Kind = iota
	Create      // a job beside the key
	Delete      // the oldest job
)

// Arrivals of each kind, for every hundred writes.
const (
	heartbeats = 40 // each machine's once in 10 s, at the peak rate
	updates    = 56
	races      = 2 // of two writers
	reads      = 10
	jobs       = 5 // created, and as many deleted, in place of heartbeats in a fleet that churns
	arrivals   = heartbeats + updates + races + reads
)

const (
	// settingsEvery makes the settings change once a second at the peak rate. In a larger fleet it grows with that
	// rate. The key's watchers grow too, so otherwise its deliveries would grow with the square of the scale.
	settingsEvery = PeakRate * arrivals / 100
	// The task of rank r is chosen in proportion to 1/(r+zipfOffset). With no
	// offset one key would take 7% of all updates, and the benchmark would
	// measure how many compare-and-sets can follow each other on one key.
	zipfOffset = 100
	// Without tasks, half of the heartbeats come in turn, and half by Zipf's law. The rate is far higher then, so the offset is too.
	heartbeatsZipfOffset = 1000
)

// Traffic is an endless sequence of arrivals, fixed by its seed.
type Traffic struct {
	fleet         *Fleet
	random        *rand.Rand
	count, beats  int
	settingsEvery int
}

// Traffic starts a sequence of arrivals.
func (f *Fleet) Traffic(seed uint64) *Traffic {
	larger := 1.0
	if f.tasks > 0 {
		larger = max(larger, f.scale)
	}
	return &Traffic{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), settingsEvery: scaled(settingsEvery, larger)}
}

// Gap returns the time until the next arrival, at rate writes a second.
func (t *Traffic) Gap(rate float64) time.Duration {
	if t.fleet.tasks > 0 {
		rate = rate * arrivals / 100
	}
	return time.Duration(t.random.ExpFloat64() / rate * float64(time.Second))
}

// Next returns the next arrival.
func (t *Traffic) Next() Op {
	if t.count++; t.count%t.settingsEvery == 0 {
		return Op{t.fleet.Settings(), 1, Update}
	}
	switch n := t.random.IntN(arrivals); {
	case t.fleet.tasks == 0 && n%2 == 0:
		return Op{t.fleet.heartbeat(t.zipf(t.fleet.machines, heartbeatsZipfOffset)), 1, Update}
	case t.fleet.churns && n < jobs:
		return Op{t.task(), 1, Create}
	case t.fleet.churns && n < 2*jobs:
		return Op{t.task(), 1, Delete}
	case n < heartbeats || t.fleet.tasks == 0:
		t.beats++
		return Op{t.fleet.heartbeat(scatter(t.beats, t.fleet.machines)), 1, Update}
	case n < heartbeats+updates:
		return Op{t.task(), 1, Update}
	case n < heartbeats+updates+races:
		return Op{t.task(), 2, Update}
	default:
		return Op{t.task(), 0, Update}
	}
}

// NextWrite returns the key of the next arrival that writes.
func (t *Traffic) NextWrite() Key {
	for {
		if op := t.Next(); op.Writers > 0 {
			return op.Key
		}
	}
}

func (t *Traffic) task() Key {
	return t.fleet.task(t.zipf(t.fleet.machines*t.fleet.tasks, zipfOffset/float64(max(1, t.fleet.shares))))
}

// zipf draws a number below n. The likeliest ones are scattered.
func (t *Traffic) zipf(n int, offset float64) int {
	return scatter(int(offset*math.Pow(1+float64(n)/offset, t.random.Float64())-offset), n)
}

// scatter permutes the numbers below n, so that neighbours land far apart.
func scatter(i, n int) int {
	const prime = 2_654_435_761
	return int(uint64(i%n) * prime % uint64(n))
}
