package wal

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A damaged log vouches for nothing, but its sound batches may be the only copy of their entries.
// Each entry names the checksum of the one before, so a recovery can tell where a piece belongs.

const (
	// runBytesMax is where a long run is split, so that a salvage needs little memory.
	runBytesMax = 16 << 20
	// manifestBytesMax has room for all the incarnations and hundreds of segments.
	manifestBytesMax = 16 << 10
)

// A wreck is a damaged log, as far as Open has read it.
type wreck struct {
	fs           FS
	dir          string
	names        []string
	segmentBytes int
	manifest
	key       *crypt.Key
	keep      func(cluster uint64, run []*entry.Entry) error
	forgotten func()         // or nil
	last      entry.Position // the highest that salvage has found
}

// newWreck returns a crypt.Mismatch if the log's key is sound, and under another than the given ones.
func (l *Log) newWreck(names []string, o Options) (_ *wreck, err error) {
	w := &wreck{fs: l.fs, dir: l.dir, names: names, segmentBytes: l.segmentBytes, manifest: l.manifest, key: l.key, keep: o.Salvage, forgotten: o.Forgotten}
	if len(w.segments) == 0 {
		if w.wrappedKey == nil && w.cluster == 0 {
			w.wrappedKey = l.readSpareKey()
		}
		b, _ := l.fs.ReadFile(l.path(manifestName))
		if w.mendManifest(b[:min(len(b), manifestBytesMax)]); w.wrappedKey != nil || w.cluster != 0 {
			w.key, err = w.unwrapKey(l.keys)
		}
	}
	return w, err
}

// mendManifest looks for one flipped bit, since the log of an earlier release has no spare key.
func (w *wreck) mendManifest(b []byte) {
	for bit := range 8 * len(b) {
		b[bit/8] ^= 1 << (bit % 8)
		if m, err := decodeManifest(b); err == nil {
			w.manifest = m
			return
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
}

// clearWreck salvages and deletes a damaged log that a full disk has left in place. As with
// any log, one that ends no later than base may go though there is still no room.
func (l *Log) clearWreck(base entry.Position) error {
	if l.wreck == nil {
		return nil
	}
	if err := l.wreck.salvage(); err != nil && (!isFull(err) || l.wreck.last.Compare(base) > 0) {
		return err
	}
	if err := l.discard(); err != nil {
		return err
	}
	l.removeUnusedSegments()
	return l.beginEmptied()
}

// salvage offers keep every run of entries that can still be read. A run may be of a branch that a later one replaced.
func (w *wreck) salvage() (failure error) {
	segments, salted := w.segments, true
	if len(segments) == 0 { // the manifest is beyond mending
		salted = false
		for _, name := range w.names {
			if file, ok := segmentNumber(name); ok {
				segments = append(segments, &segment{file: file})
			}
		}
	}
	var run []*entry.Entry
	var bytes int
	endRun := func() {
		if n := len(run); n > 0 {
			failure = cmp.Or(w.keep(w.cluster, run), failure)
			w.last = slices.MaxFunc([]entry.Position{w.last, run[n-1].Position}, entry.Position.Compare)
		}
		run, bytes = nil, 0
	}
	for _, s := range segments {
		data, err := w.readAround(s.name())
		if err != nil {
			return err
		}
		for at := 0; at+headerBytes <= len(data); at += blockBytes {
			b := batch(data[at:])
			if salted && !b.hasHeader(s.salt) || !b.intact() {
				continue
			}
			at += wholeBlocks(headerBytes+b.length()) - blockBytes
			entries, _ := b.entries(w.key) // there are none in a batch that cannot be decoded
			for _, e := range slices.DeleteFunc(entries, func(e *entry.Entry) bool { return e.Index <= w.base.Index }) {
				if n := len(run); n > 0 && (bytes >= runBytesMax || !e.Follows(run[n-1].Position)) {
					endRun()
				}
				run, bytes = append(run, e), bytes+len(e.Bytes())
			}
		}
	}
	endRun()
	return failure
}

// readAround reads a file, with zeros for the blocks that the disk cannot read. A missing one is empty.
func (w *wreck) readAround(name string) ([]byte, error) {
	data, err := w.fs.ReadFile(filepath.Join(w.dir, name))
	if errors.Is(err, syscall.EIO) {
		data = nil
		// Every read of a bad file may fail, so a segment's worth of failures ends it too.
		for failures := 0; failures*blockBytes < w.segmentBytes; {
			block, err := w.fs.ReadRange(filepath.Join(w.dir, name), int64(len(data)), blockBytes)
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
