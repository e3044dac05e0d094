package entry

import "slices"

// A thin entry is one that has large values, and is without them: its encoding is its summary. That carries the chain of checksums
// and all that a state keeps, so it can be applied and shown. It must never be stored. Only light nodes are sent such entries.

// Thin reports whether e has left out its large values.
func (e *Entry) Thin() bool { return e.thin }

// Thinned returns e, which must have a large value, as a thin entry.
func (e *Entry) Thinned() *Entry {
	t := new(entryWithChange).entry()
	changes := append(t.Changes, e.Changes...)
	for i := range changes {
		if v := &changes[i].Value; v.Large() {
			v.bytes = nil
		}
	}
	*t = *e
	t.Changes, t.encoded, t.thin = changes, slices.Clip(e.Summary()), true
	return t
}

// decodeThinOrWhole is Decode that takes a thin entry too.
func (e *Entry) decodeThinOrWhole(b []byte) (*Entry, error) {
	if !IsSummary(b) {
		return e.Decode(b)
	}
	if _, err := e.DecodeSummary(b); err != nil {
		return nil, err
	}
	e.encoded = b
	for i := range e.Changes {
		e.thin = e.thin || e.Changes[i].Value.Large()
	}
	return e, nil
}
