// Package limit is the limits that an operator sets on prefixes and users, as replicated state,
// and what each limited prefix holds. Package store enforces the sizes, and package throttle the rates.
//
// The package is deterministic: it has no clock, randomness, I/O or goroutine.
package limit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

const (
	// SubjectsMax prefixes and users may have limits.
	SubjectsMax = 1024
	// NameBytesMax bounds the name of each.
	NameBytesMax = 1024
	// AmountMax and MillisMax keep all sums far from overflowing.
	AmountMax = 1e18
	MillisMax = 10 * 365 * 24 * 3600 * 1000
)

// A Measure is what a bound counts. Its values are stored.
type Measure uint8

// The measures. Those before Writes are sizes, which only a prefix has. The rest are for each second.
const (
	Bytes Measure = iota
	Keys
	Reserve // the bytes that the prefix may hold even when the store is full
	Writes
	WrittenBytes
	ReadBytes
	Measures
)

// MeasureNames are the measures as flags and JSON name them.
var MeasureNames = [Measures]string{"bytes", "keys", "reserve", "writes", "written-bytes", "read-bytes"}

func (m Measure) String() string { return MeasureNames[m] }

// ParseMeasure takes one of MeasureNames.
func ParseMeasure(name string) (Measure, error) {
	if i := slices.Index(MeasureNames[:], name); i >= 0 {
		return Measure(i), nil
	}
	return 0, fmt.Errorf("%q is not one of %s", name, strings.Join(MeasureNames[:], ", "))
}

// IsCount reports whether m counts something other than bytes.
func (m Measure) IsCount() bool { return m == Keys || m == Writes }

// IsRate reports whether m is an amount for each second.
func (m Measure) IsRate() bool { return m >= Writes }

// A Subject is a prefix or a user.
type Subject struct {
	IsUser bool
	Name   string
}

func (s Subject) String() string {
	if s.IsUser {
		return fmt.Sprintf("user %q", s.Name)
	}
	return fmt.Sprintf("prefix %q", s.Name)
}

// Append appends s's encoding.
func (s Subject) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(b, s.IsUser), s.Name)
}

// ReadSubject reads what Append wrote.
func ReadSubject(r *codec.Reader) Subject { return Subject{r.Bool(), string(r.Bytes())} }

// A Bound is the most of one measure. The zero Bound is none.
type Bound struct {
	Amount int64
	// Until, unless it is 0, is the Unix time in milliseconds, by the object store's clock, at which Then takes the place of Amount.
	Until, Then int64
}

// A Limit is all the bounds on one subject.
type Limit struct {
	Subject
	Bounds [Measures]Bound
	// Uncounted, unless it is empty, is the key from which the prefix has yet to be counted.
	// Millions of keys are counted in many small steps, so that no write waits for that.
	Uncounted string
}

func (l *Limit) isEmpty() bool { return l.Bounds == [Measures]Bound{} }

func (l *Limit) hasSizes() bool { return [Writes]Bound(l.Bounds[:Writes]) != [Writes]Bound{} }

// Append appends l's encoding: see docs/reference/formats/effects.md.
func (l *Limit) Append(b []byte) []byte {
	b = l.Subject.Append(b)
	for _, bound := range l.Bounds {
		for _, v := range [...]int64{bound.Amount, bound.Until, bound.Then} {
			b = binary.AppendUvarint(b, uint64(v))
		}
	}
	return codec.AppendBytes(b, l.Uncounted)
}

// Read reads what Append wrote.
func Read(r *codec.Reader) Limit {
	l := Limit{Subject: ReadSubject(r)}
	for m := range l.Bounds {
		l.Bounds[m] = Bound{int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())}
	}
	l.Uncounted = string(r.Bytes())
	return l
}

// A Ref names one bound in few bytes, and is never 0.
type Ref uint32

const refMeasureBits = 3

// Ref returns the name of one of l's bounds.
func (l *Limit) Ref(m Measure) Ref { return Ref(xxhash.Sum64String(l.Name))<<refMeasureBits | Ref(m+1) }

// Remove is the amount by which a Change takes a bound away.
const Remove = -1

// A Change is what an operator asks for.
type Change struct {
	Subject
	// Amounts has 0 for each bound that is to stay as it is.
	Amounts [Measures]int64
	// ForMillis, unless it is 0, is how long the new amounts last. The lasting ones that they replace then come back.
	ForMillis int64
}

// OnlyRemoves reports whether c sets no bound.
func (c *Change) OnlyRemoves() bool { return slices.Max(c.Amounts[:]) <= 0 }

// Validate returns an error that names the flag of `cairn limit`.
func (c *Change) Validate() error {
	switch {
	case len(c.Name) > NameBytesMax:
		return fmt.Errorf("a limit's prefix or user may have %d bytes at most", NameBytesMax)
	case c.IsUser && c.Name == "":
		return errors.New("--user needs a name")
	case c.ForMillis < 0 || c.ForMillis > MillisMax:
		return errors.New("--for must be over 0, and ten years at most")
	case c.Amounts == [Measures]int64{}:
		return errors.New("give at least one of --bytes, --keys, --reserve, --writes, --written-bytes and --read-bytes")
	}
	for m := range Measures {
		switch amount := c.Amounts[m]; {
		case amount < Remove || amount > AmountMax:
			return fmt.Errorf("--%v must be from 1 to %g", m, float64(AmountMax))
		case amount > 0 && c.IsUser && !m.IsRate():
			return fmt.Errorf("--%v is only for a --prefix, since keys belong to no user", m)
		}
	}
	return nil
}

// Append appends c's encoding.
func (c *Change) Append(b []byte) []byte {
	b = binary.AppendVarint(c.Subject.Append(b), c.ForMillis)
	for _, amount := range c.Amounts {
		b = binary.AppendVarint(b, amount)
	}
	return b
}

// ReadChange reads what Append wrote of a valid change.
func ReadChange(r *codec.Reader) *Change {
	signed := func() int64 { v := r.Uvarint(); return int64(v>>1) ^ -int64(v&1) }
	c := &Change{Subject: ReadSubject(r), ForMillis: signed()}
	for m := range c.Amounts {
		c.Amounts[m] = signed()
	}
	if r.Err() == nil && c.Validate() != nil {
		r.Fail("an invalid change to a limit")
	}
	return c
}

// isOutlastedBy reports whether c would end before a temporary bound that it replaces. A Bound has no room to bring that one back.
func (c *Change) isOutlastedBy(l *Limit, now int64) bool {
	for m, amount := range c.Amounts {
		if amount > 0 && c.ForMillis != 0 && l.Bounds[m].Until > now+c.ForMillis {
			return true
		}
	}
	return false
}

// applyTo makes the change at a Unix time in milliseconds.
func (c *Change) applyTo(l *Limit, now int64) {
	for m, amount := range c.Amounts {
		switch b := &l.Bounds[m]; {
		case amount == 0:
		case amount == Remove:
			*b = Bound{}
		case c.ForMillis == 0:
			*b = Bound{Amount: amount}
		case b.Until == 0:
			*b = Bound{amount, now + c.ForMillis, b.Amount}
		default:
			*b = Bound{amount, now + c.ForMillis, b.Then}
		}
	}
}
