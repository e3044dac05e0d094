package setting

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A Change gives some settings a value, and takes that of others away. The zero Change does neither.
type Change struct {
	Set   Values
	unset [Count]bool
}

// ParseChange reads assignments of the form NAME=VALUE, and the names to unset.
func ParseChange(assignments, unset []string) (c Change, _ error) {
	newName := func(text string) (Name, error) {
		n, err := ParseName(text)
		if err == nil && (c.Set.Has(n) || c.unset[n]) {
			err = fmt.Errorf("%v is given twice", n)
		}
		return n, err
	}
	for _, assignment := range assignments {
		name, text, found := strings.Cut(assignment, "=")
		if !found {
			return Change{}, fmt.Errorf("%q: write NAME=VALUE with no spaces, as in retention=24h", assignment)
		}
		n, err := newName(name)
		if err != nil {
			return Change{}, err
		}
		value, err := n.Parse(text)
		if err != nil {
			return Change{}, err
		}
		c.Set = c.Set.With(n, value)
	}
	for _, name := range unset {
		n, err := newName(name)
		if err != nil {
			return Change{}, err
		}
		c.unset[n] = true
	}
	return c, nil
}

// After returns v as c leaves it.
func (v Values) After(c *Change) (after Values) {
	for n := range Count {
		if value, ok := c.Set.Get(n); ok {
			after = after.With(n, value)
		} else if value, ok := v.Get(n); ok && !c.unset[n] {
			after = after.With(n, value)
		}
	}
	return after
}

// Append appends v's encoding: see docs/reference/formats/effects.md.
func (v Values) Append(b []byte) []byte {
	b = appendFlags(b, v.has)
	for n, has := range v.has {
		if has {
			b = binary.AppendUvarint(b, uint64(v.value[n]))
		}
	}
	return b
}

// ReadValues reads what Append wrote.
func ReadValues(r *codec.Reader) (v Values) {
	for n, has := range readFlags(r) {
		if !has {
			continue
		}
		name, value := Name(n), int64(r.Uvarint())
		if _, err := name.Parse(name.Format(value)); err != nil {
			r.Fail("an impossible setting")
		}
		v = v.With(name, value)
	}
	return v
}

// Append appends c's encoding.
func (c *Change) Append(b []byte) []byte { return appendFlags(c.Set.Append(b), c.unset) }

// ReadChange reads what Append wrote.
func ReadChange(r *codec.Reader) *Change { return &Change{ReadValues(r), readFlags(r)} }

func appendFlags(b []byte, flags [Count]bool) []byte {
	var bits uint64
	for n, set := range flags {
		if set {
			bits |= 1 << n
		}
	}
	return binary.AppendUvarint(b, bits)
}

func readFlags(r *codec.Reader) (flags [Count]bool) {
	bits := r.Uvarint()
	if bits>>Count != 0 {
		r.Fail("an unknown setting")
	}
	for n := range flags {
		flags[n] = bits>>n&1 == 1
	}
	return flags
}
