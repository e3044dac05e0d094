package values

import "github.com/cairn-kv/cairn/internal/format/entry"

// A lifespan is how long a value is expected to last. Each has segments of its own, so that a segment's values die together
// and few need be copied. A wrong guess costs only a copy. See journal/1072-cleaning-evenly.md.
type lifespan int

const (
	brief lifespan = iota
	middling
	long
	lifespans
)

const (
	// A lifespan is brief if fewer revisions pass in it than one for each briefDivisor values that are held, and long if more than one for each.
	briefDivisor = 16
	// Fewer values are not told apart. That would make small files, and the slack has room for their garbage.
	lifespanValuesMin = 1 << 16
)

// A Change is a version whose value is large and loaded, and the version that it replaced, if any.
type Change struct{ New, Replaced *entry.KeyValue }

// lifespan expects a value to last as long as the one before it, when so many are held.
func (c Change) lifespan(values int64) lifespan {
	if c.Replaced == nil || values < lifespanValuesMin {
		return brief
	}
	switch lasted := c.New.ModRevision - c.Replaced.ModRevision; {
	case lasted < values/briefDivisor:
		return brief
	case lasted < values:
		return middling
	}
	return long
}
