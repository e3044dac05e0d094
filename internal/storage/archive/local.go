package archive

import (
	"fmt"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// The functions in this file give package checkpoint the encodings of the bucket's objects. Each makes or
// reads a run of sections that are bound to a name, and are not encrypted.

// A LocalPacker uses its memory again, so each result is good until its next call. The zero one is ready.
type LocalPacker struct{ packer }

// PackKeys encodes keys as a snapshot's part does.
func (p *LocalPacker) PackKeys(name string, keys []*entry.KeyValue) []byte {
	p.begin(nil, name, 0)
	p.appendKeys(keys, defaultBlockBytes)
	return p.object
}

// UnpackKeys undoes PackKeys.
func UnpackKeys(name string, data []byte) ([]*entry.KeyValue, error) {
	sections, err := splitSections(nil, name, 0, data)
	if err != nil {
		return nil, err
	}
	return decodeKeys(sections)
}

// PackSummaries encodes a position, and then the summaries of the entries after it as a chunk does.
func (p *LocalPacker) PackSummaries(name string, after entry.Position, entries []*entry.Entry) []byte {
	p.begin(nil, name, 0)
	p.block = entry.AppendPosition(p.block, after)
	p.endBlock()
	for i, e := range entries {
		p.appendSummary(e, i == len(entries)-1, defaultBlockBytes)
	}
	return p.object
}

// UnpackSummaries returns the run of those of PackSummaries' entries that come after one index, through another.
func UnpackSummaries(name string, data []byte, after, through entry.Index) (*store.Run, error) {
	sections, err := splitSections(nil, name, 0, data)
	if err != nil {
		return nil, err
	}
	raw, err := sections[0].unpack(nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(raw)
	run := store.NewShortRun(entry.ReadPosition(&r))
	if err := r.Finish(); err != nil {
		return nil, err
	}
	err = decodeSummaries(sections[1:], func(e *entry.Entry) error {
		switch {
		case e.Index > through:
		case !e.Follows(run.Last()):
			return errDiverged
		case e.Index <= after:
			run = store.NewShortRun(e.Position)
		default:
			run.Add(e)
		}
		return nil
	})
	run.Sort()
	return run, err
}

// PackBytes makes one section.
func PackBytes(name string, raw []byte) []byte { return appendSection(nil, nil, name, raw) }

// UnpackBytes undoes PackBytes.
func UnpackBytes(name string, data []byte) ([]byte, error) {
	sections, err := splitSections(nil, name, 0, data)
	if err != nil {
		return nil, err
	}
	if len(sections) != 1 {
		return nil, fmt.Errorf("%w: it has %d sections", codec.ErrCorrupt, len(sections))
	}
	return sections[0].unpack(nil)
}
