package entry

import "github.com/cairn-kv/cairn/internal/format/codec"

// Peek is Decode without the checksums, for a look at bytes that this process has already checked or made.
func (e *Entry) Peek(b []byte) (*Entry, error) {
	summary := summaryOf(b)
	if len(summary) < prefixBytes {
		return nil, codec.ErrCorrupt
	}
	if err := e.parseSummary(summary); err != nil {
		return nil, err
	}
	return e, e.attachValues(b)
}
