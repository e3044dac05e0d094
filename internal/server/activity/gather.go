package activity

import (
	"bytes"
	"context"
	"encoding/gob"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// askTimeout is how long a node that does not answer holds up the others' figures.
	askTimeout = time.Second
	// slack allows for a meter's seconds being a little long.
	slack = 200 * time.Millisecond
)

// A Source returns one node's Meter.Read.
type Source func(ctx context.Context, seconds int) (Reading, error)

// Encode returns r as one node sends it to another. Only the same peer protocol decodes it.
func (r Reading) Encode() []byte {
	var b bytes.Buffer
	_ = gob.NewEncoder(&b).Encode(r) // which fails only for types that it cannot encode
	return b.Bytes()
}

// DecodeReading is the inverse of Reading.Encode.
func DecodeReading(b []byte) (Reading, error) {
	r := Reading{Tally: NewTally()}
	return r, gob.NewDecoder(bytes.NewReader(b)).Decode(&r)
}

// Gather sums the nodes' loads over their last seconds. It waits for those whose
// meters were off, and returns the names of those that have given no figures.
func Gather(ctx context.Context, nodes map[string]Source, seconds int) (sum *Tally, missing []string) {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex // guards the results
	)
	sum = NewTally()
	for name, source := range nodes {
		asking.Go(func() {
			r, err := source.read(ctx, seconds)
			if err == nil && r.Seconds < seconds && wait.Sleep(ctx, time.Duration(seconds-r.Seconds)*time.Second+slack) == nil {
				r, err = source.read(ctx, seconds)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil || r.Seconds == 0 {
				missing = append(missing, name)
			} else {
				sum.Merge(r.Tally)
			}
		})
	}
	asking.Wait()
	slices.Sort(missing)
	return sum, missing
}

func (s Source) read(ctx context.Context, seconds int) (Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return s(ctx, seconds)
}
