// Package pace tells a leader whose machine is starved when another voter's is much quicker.
//
// It goes by the share that a process gets of the processor time that it asks for. That does not depend on its role, as the
// time of a write or a sync would: an overload keeps any leader busy, but nobody else withholds anything from it.
// It decides only when to hand over, and to whom. See journal/1111-a-slow-leader-hands-over.md.
package pace

import (
	"encoding/binary"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A Reading is what a process has had of its machine so far.
type Reading struct {
	// At is on the process's own steady clock.
	At time.Duration
	// Its threads Ran, and Waited for a processor while they could have run.
	Ran, Waited time.Duration
	// The machine's processors were Busy, and its host has Stolen more that they would have been.
	Busy, Stolen time.Duration
	// MilliCores is what it may use.
	MilliCores uint64
	// Place is the same for processes that share their processors.
	Place uint64
	// Declines says that it should not be handed the lease.
	Declines bool
}

func (r *Reading) times() []*time.Duration {
	return []*time.Duration{&r.At, &r.Ran, &r.Waited, &r.Busy, &r.Stolen}
}

// Encode returns r as docs/reference/formats/peer.md has it.
func (r Reading) Encode() (b []byte) {
	for _, t := range r.times() {
		b = binary.AppendUvarint(b, uint64(*t))
	}
	return codec.AppendBool(binary.AppendUvarint(binary.AppendUvarint(b, r.MilliCores), r.Place), r.Declines)
}

// Decode undoes Encode.
func Decode(b []byte) (r Reading, _ error) {
	in := codec.NewReader(b)
	for _, t := range r.times() {
		*t = time.Duration(in.Uvarint())
	}
	r.MilliCores, r.Place, r.Declines = in.Uvarint(), in.Uvarint(), in.Bool()
	return r, in.Finish()
}

// A Pace is how a process has fared between two readings.
type Pace struct {
	// Share is what it got of the time that it asked for, from 0 to 1.
	Share float64
	// Cores is how many it used.
	Cores float64
}

// limitShare is how much of its MilliCores a process uses once they are what holds it back.
const limitShare = 0.75

// paceBetween reports false if the readings show nothing, as across a restart.
func paceBetween(a, b Reading) (_ Pace, ok bool) {
	passed, ran, waited, busy, stolen := b.At-a.At, b.Ran-a.Ran, b.Waited-a.Waited, b.Busy-a.Busy, b.Stolen-a.Stolen
	if a.At == 0 || passed <= 0 || passed > spanMax || ran <= 0 || min(waited, busy, stolen) < 0 {
		return Pace{}, false
	}
	part := func(got, lost time.Duration) float64 { return 1 - float64(lost)/float64(max(got+lost, 1)) }
	cores := float64(ran) / float64(passed)
	// Its threads also wait for each other, which they would do on any machine. But at a limit of its own they wait for that.
	if atLimit := cores >= limitShare*float64(b.MilliCores)/1000; !atLimit && busy > 0 {
		waited = time.Duration(float64(waited) * part(max(busy-ran, 0), ran))
	}
	return Pace{part(ran, waited) * part(busy, stolen), cores}, true
}
