package head

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

const (
	// Format is the version of the head. It stands for the whole bucket's.
	Format = 12
	// oldestFormat is the oldest that opens in place. The next takeover replaces such a head with one of Format.
	oldestFormat = 10
	// identifiedFormat is the first in which a cluster that has had a leader also has an identity.
	identifiedFormat = 11
	// recordFormat is the version of all else that is stored in an envelope. A node of an earlier release passes over a record
	// of any other version, so it would not learn of its successors, and could serve from a head that was put back.
	recordFormat = 10
)

// An envelope keeps an object readable as JSON, yet versioned and checksummed.
type envelope struct {
	Format   int             `json:"format"`
	Checksum uint64          `json:"checksum,string"` // xxhash64 of Body's bytes
	Body     json.RawMessage `json:"body"`
}

func wrap(v any) []byte { return wrapAs(recordFormat, v) }

func wrapAs(format int, v any) []byte {
	body := mustMarshal(v)
	return append(append(opening(format, body), body...), '}')
}

// opening is all that precedes the body in an envelope. With it, JSON's encoder and decoder need not scan the body again.
func opening(format int, body []byte) []byte {
	return fmt.Appendf(nil, `{"format":%d,"checksum":"%d","body":`, format, xxhash.Sum64(body))
}

// asWritten returns b's envelope if wrapAs has made it, in a format that this build writes.
func asWritten(b []byte) (envelope, bool) {
	_, rest, _ := bytes.Cut(b, []byte(`"body":`))
	body, closed := bytes.CutSuffix(rest, []byte("}"))
	for _, format := range []int{Format, recordFormat} {
		if closed && bytes.Equal(b[:len(b)-len(rest)], opening(format, body)) {
			return envelope{Format: format, Body: body}, true
		}
	}
	return envelope{}, false
}

func mustMarshal(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("head: %T cannot be JSON: %v", v, err))
	}
	return b
}

// CheckEnvelope returns an error unless b is a sound head, record or description of a format that this build reads.
func CheckEnvelope(b []byte) error {
	_, err := open(b)
	return err
}

func open(b []byte) (e envelope, err error) {
	if e, ok := asWritten(b); ok {
		return e, nil
	}
	if err := json.Unmarshal(b, &e); err != nil {
		return e, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	if e.Format == 0 { // which no version has written
		return e, fmt.Errorf("%w: it is JSON, but not in Cairn's envelope", codec.ErrCorrupt)
	}
	if e.Format == backupFormat {
		return e, ErrBackup
	}
	if e.Format < oldestFormat || e.Format > Format {
		return e, fmt.Errorf("%w %d: this build reads %d to %d. %s", codec.ErrUnknownVersion, e.Format, oldestFormat, Format, codec.Migration)
	}
	if xxhash.Sum64(e.Body) != e.Checksum {
		return e, fmt.Errorf("%w: checksum mismatch", codec.ErrCorrupt)
	}
	return e, nil
}

func unwrap(b []byte, v any) error {
	e, err := open(b)
	if err != nil {
		return err
	}
	body := json.NewDecoder(bytes.NewReader(e.Body))
	kind := codec.ErrCorrupt
	if e.Format != recordFormat {
		// Each head is made from the last, so a field that a later build added would be ignored and then dropped.
		body.DisallowUnknownFields()
		kind = fmt.Errorf("%w: a later version of Cairn wrote it, so run that", codec.ErrUnknownVersion)
	}
	if err := body.Decode(v); err != nil {
		return fmt.Errorf("%w: %w", kind, err)
	}
	return nil
}
