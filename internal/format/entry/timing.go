package entry

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A Timing is what a leader knew, as it made an entry, of when things happened. Only the lookup of a time reads it.
// It is zero in the entries of bucket formats 10 and 11, and in those that a command has made.
type Timing struct {
	// Committed, unless it is 0, is an earlier entry. Its leader committed it Took milliseconds after it had stamped it.
	// If that is the same leader, it had committed no later one yet.
	Committed Index
	Took      uint32
	// If Took is over SlowCommitMillis, the Before entries before that one committed at most Spread milliseconds sooner.
	// No entry was made in between that could tell of them.
	Before, Spread uint16
	Skew           Skew
}

// SlowCommitMillis is how long a commit may take before it matters to the lookup of a time.
const SlowCommitMillis = 1000

// A Skew compares a leader's wall clock with the clock of the object store.
type Skew struct {
	// Seconds is 0 if they agree. Otherwise it is how far the store's may be ahead or, if it is negative, behind.
	Seconds int32
	// Known is false until the leader has read the store's clock.
	Known bool
}

// SkewOf returns the Skew of a store whose clock is between least and most ahead.
func SkewOf(least, most time.Duration) Skew {
	var seconds float64
	if least > 0 {
		seconds = min(math.Ceil(most.Seconds()), math.MaxInt32)
	} else if most < 0 {
		seconds = max(math.Floor(least.Seconds()), math.MinInt32)
	}
	return Skew{Seconds: int32(seconds), Known: true}
}

// Milliseconds returns Seconds in the unit of a stamp.
func (s Skew) Milliseconds() int64 { return int64(s.Seconds) * 1000 }

// timingBytesMax bounds the encoding of a Timing.
const timingBytesMax = binary.MaxVarintLen64 + 2*binary.MaxVarintLen32 + 2*binary.MaxVarintLen16

// append encodes t for the entry of that index. The zero Timing takes no bytes.
func (t Timing) append(b []byte, index Index) []byte {
	if t == (Timing{}) {
		return b
	}
	var back, skew uint64
	if t.Committed != 0 {
		back = uint64(index - t.Committed)
	}
	if s := t.Skew.Seconds; t.Skew.Known {
		skew = 1 + uint64(uint32(s<<1^s>>31)) // zigzag
	}
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, back), uint64(t.Took)), skew)
	if t.Took > SlowCommitMillis {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(t.Before)), uint64(t.Spread))
	}
	return b
}

func readTiming(r *codec.Reader, index Index) Timing {
	back, took, skew := Index(r.Uvarint()), r.Uvarint(), r.Uvarint()
	var before, spread uint64
	if took > SlowCommitMillis {
		before, spread = r.Uvarint(), r.Uvarint()
	}
	if back >= index || took > math.MaxUint32 || skew > 1+math.MaxUint32 || max(before, spread) > math.MaxUint16 {
		r.Fail("impossible timing")
	}
	t := Timing{Took: uint32(took), Before: uint16(before), Spread: uint16(spread)}
	if back != 0 {
		t.Committed = index - back
	}
	if zigzag := skew - 1; skew != 0 {
		t.Skew = Skew{Seconds: int32(zigzag>>1) ^ -int32(zigzag&1), Known: true}
	}
	return t
}
