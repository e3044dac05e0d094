package load

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// offeredMax replaces inFlightMax where writes may be refused. It only guards the generator's memory.
const offeredMax = 600_000

var (
	errRefused = errors.New("the write was refused")
	errInDoubt = errors.New("the write may have been applied")
)

// judgeFailure returns one of those for the first failure of a write.
func (g *Generator) judgeFailure(err error) error {
	if g.Refused(err) {
		return errRefused
	}
	g.failures.Add(1)
	g.lastFailure.Store(&err)
	return errInDoubt
}

// awaitSettling holds a write that is in doubt until the run is over, and then until its turn. The ledger needs its
// outcome, but if it were repeated at once the load would be many times what is said to be offered.
func (g *Generator) awaitSettling() (done func()) {
	<-g.settling
	return func() { g.settling <- struct{}{} }
}

func (g *Generator) startSettling() {
	for range cap(g.settling) {
		g.settling <- struct{}{}
	}
}

func (g *Generator) inFlightMax() int {
	if g.Refused != nil {
		return offeredMax
	}
	return inFlightMax
}

// giveUp notes that w was refused, in an attempt that was due then. The ledger objects if it shows later.
func (g *Generator) giveUp(w *write, due time.Duration) error {
	w.refused.Store(int64(max(g.Now()-due, 1)))
	if revision := w.revision.Load(); revision != 0 {
		return refusedButApplied(g.Fleet.Name(w.key), revision)
	}
	if g.unconfirmed.Add(-1); w.waiting.Load() > 0 {
		g.undelivered.Add(-1)
	}
	return nil
}

func refusedButApplied(key []byte, revision int64) error {
	return fmt.Errorf("a write of %q was refused, but took effect at revision %d", key, revision)
}

// WithoutRefusals returns the record of the writes that were not given up, and how long the others took to be refused.
func (r *Record) WithoutRefusals() (*Record, Latency) {
	var took []time.Duration
	kept := *r
	kept.writes = slices.DeleteFunc(slices.Clone(r.writes), func(w *write) bool {
		wait := time.Duration(w.refused.Load())
		if wait != 0 {
			took = append(took, wait)
		}
		return wait != 0
	})
	return &kept, Summarize(took)
}

// ConfirmedRate returns how many writes a second were confirmed from one time to another, whenever they were due.
func (r *Record) ConfirmedRate(from, to time.Duration) float64 {
	count := 0
	for _, w := range r.writes {
		if at := time.Duration(w.confirmed.Load()); from <= at && at < to {
			count++
		}
	}
	return float64(count) / (to - from).Seconds()
}
