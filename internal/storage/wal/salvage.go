package wal

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A damaged log vouches for nothing, but its sound batches may be the only copy of their entries.
// Each entry names the checksum of the one before, so a recovery can tell where a piece belongs.

// runBytesMax is where a long run is split, so that a salvage needs little memory.
const runBytesMax = 16 << 20

// salvage gives keep every run of entries that can still be read. A run may be of a branch that a later one replaced.
func (l *Log) salvage(names []string, keep func(cluster uint64, run []*entry.Entry) error) error {
	segments, salted := l.segments, true
	if len(segments) == 0 { // the manifest is what is damaged
		l.guessKey()
		salted = false
		for _, name := range names {
			if file, ok := segmentNumber(name); ok {
				segments = append(segments, &segment{file: file})
			}
		}
	}
	var run []*entry.Entry
	var bytes int
	endRun := func() (err error) {
		if len(run) > 0 {
			err = keep(l.cluster, run)
		}
		run, bytes = nil, 0
		return err
	}
	for _, s := range segments {
		data, err := l.readAround(s.name())
		if err != nil {
			return err
		}
		for at := 0; at+headerBytes <= len(data); at += blockBytes {
			b := batch(data[at:])
			if salted && !b.hasHeader(s.salt) || !b.intact() {
				continue
			}
			at += wholeBlocks(headerBytes+b.length()) - blockBytes
			entries, _ := b.entries(l.key) // there are none in a batch that cannot be decoded
			for _, e := range slices.DeleteFunc(entries, func(e *entry.Entry) bool { return e.Index <= l.base.Index }) {
				if n := len(run); n > 0 && (bytes >= runBytesMax || !e.Follows(run[n-1].Position)) {
					if err := endRun(); err != nil {
						return err
					}
				}
				run, bytes = append(run, e), bytes+len(e.Bytes())
			}
		}
	}
	return endRun()
}

// guessKey takes the directory's key from a manifest that fails its checksum. The key has a check of its own.
func (l *Log) guessKey() {
	b, _ := l.fs.ReadFile(l.path(manifestName))
	r := codec.NewReader(b)
	r.Take(len(magic))
	r.Uvarint()
	if l.keys != nil {
		key, _ := l.keys.Unwrap(r.Bytes())
		l.key = cmp.Or(key, l.key)
	}
}

// readAround reads a file, with zeros for the blocks that the disk cannot read. A missing one is empty.
func (l *Log) readAround(name string) ([]byte, error) {
	data, err := l.fs.ReadFile(l.path(name))
	if errors.Is(err, syscall.EIO) {
		data = nil
		// Every read of a bad file may fail, so a segment's worth of failures ends it too.
		for failures := 0; failures*blockBytes < l.segmentBytes; {
			block, err := l.fs.ReadRange(l.path(name), int64(len(data)), blockBytes)
			if err != nil {
				block, failures = make([]byte, blockBytes), failures+1
			}
			if data = append(data, block...); len(block) < blockBytes {
				break
			}
		}
	}
	if IsDamage(err) {
		err = nil
	}
	return data, err
}
