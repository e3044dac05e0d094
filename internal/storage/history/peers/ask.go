package peers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// A peer is late once it has taken lateFactor times as long as such questions usually do.
	lateFactor = 4
	// silenceMax is how long a hurried caller waits for the last peer to be asked.
	silenceMax = time.Second
	// A peer that was late is asked last for lateFor. One that has failed is left out by hurried callers for failedFor.
	lateFor, failedFor = 5 * time.Second, 2 * time.Second
)

var errWrongValue = errors.New("a value does not match its name")

// An answer has a checked value, or nil, for each of some places.
type answer struct {
	from   string
	places []int
	values [][]byte
	err    error
}

// ask puts one question to the peers in turn, until it has all the values. It returns nil for each that it lacks.
func (f *Fetcher) ask(ctx context.Context, manner Manner, pace *pace, kvs []*entry.KeyValue) [][]byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	values, lacking, unasked := make([][]byte, len(kvs)), len(kvs), f.names(manner)
	answers := make(chan answer, len(unasked))
	var awaited []string
	late := time.NewTimer(time.Hour)
	defer late.Stop()
	for lacking > 0 && len(unasked)+len(awaited) > 0 {
		if len(unasked) > 0 {
			name, places := unasked[0], placesOfNil(values)
			unasked, awaited = unasked[1:], append(awaited, name)
			go func() { answers <- f.askOne(ctx, pace, name, kvs, places) }()
		}
		if len(unasked) > 0 {
			late.Reset(pace.patience())
		} else if late.Stop(); manner == Hurried {
			late.Reset(silenceMax)
		}
		select {
		case a := <-answers:
			awaited = slices.DeleteFunc(awaited, func(name string) bool { return name == a.from })
			if a.err != nil && ctx.Err() == nil {
				f.logger.Debug("cannot fetch values from a peer", "peer", a.from, "error", a.err)
				f.doubts.note(true, a.from)
			}
			for j, value := range a.values {
				if i := a.places[j]; value != nil && values[i] == nil {
					values[i], lacking = value, lacking-1
				}
			}
		case <-late.C:
			if f.doubts.note(len(unasked) == 0, awaited...); len(unasked) == 0 {
				awaited = nil
			}
		case <-ctx.Done():
			unasked, awaited = nil, nil
		}
	}
	f.fetched.Add(int64(len(kvs) - lacking))
	return values
}

func placesOfNil(values [][]byte) []int {
	places := make([]int, 0, len(values))
	for i, value := range values {
		if value == nil {
			places = append(places, i)
		}
	}
	return places
}

func (f *Fetcher) askOne(ctx context.Context, pace *pace, name string, kvs []*entry.KeyValue, places []int) answer {
	wanted := make([]*entry.KeyValue, len(places))
	for j, i := range places {
		wanted[j] = kvs[i]
	}
	began := time.Now()
	given, err := f.nodes.Values(ctx, name, wanted)
	a := answer{from: name, places: places, err: err}
	if err != nil {
		return a
	}
	pace.note(time.Since(began))
	a.values = make([][]byte, len(places))
	for j, value := range given[:min(len(given), len(places))] {
		if wanted[j].ValueID().Matches(value) {
			a.values[j] = value
		} else if len(value) > 0 {
			a.err = errWrongValue
		}
	}
	return a
}

// A pace is how long questions of one kind take. Without it, a slow link would carry every answer several times.
type pace struct {
	least time.Duration // of patience
	usual atomic.Int64
}

func (p *pace) note(took time.Duration) {
	usual := p.usual.Load() // an update that is lost to another does no harm
	p.usual.Store(usual + (int64(took)-usual)/8)
}

func (p *pace) patience() time.Duration {
	return min(max(p.least, lateFactor*time.Duration(p.usual.Load())), silenceMax)
}

// doubts are what speaks against some peers.
type doubts struct {
	mu     sync.Mutex
	byName map[string]doubt
}

type doubt struct{ lateUntil, failedUntil time.Time }

// note takes in that some peers were late, or have failed.
func (d *doubts) note(failed bool, names ...string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byName == nil {
		d.byName = map[string]doubt{}
	}
	for _, name := range names {
		doubt := d.byName[name]
		if doubt.lateUntil = time.Now().Add(lateFor); failed {
			doubt.failedUntil = time.Now().Add(failedFor)
		}
		d.byName[name] = doubt
	}
}

// names returns whom to ask, in order.
func (f *Fetcher) names(manner Manner) (sound []string) {
	all, now, d := f.nodes.Names(), time.Now(), &f.doubts
	d.mu.Lock()
	defer d.mu.Unlock()
	var doubted []string
	for _, name := range all {
		switch doubt := d.byName[name]; {
		case now.After(doubt.lateUntil):
			delete(d.byName, name)
			sound = append(sound, name)
		case manner == Patient || now.After(doubt.failedUntil):
			doubted = append(doubted, name)
		}
	}
	return append(sound, doubted...)
}
