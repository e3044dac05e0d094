package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	magic   = "cairnwal"
	version = 5
	// oldestVersion has the same files. Its entries lack what later ones may hold. A log keeps that version
	// until it is given a new entry, so the release that wrote it can run on it again if an upgrade is given up.
	oldestVersion = 4

	incarnationsMax = 1024
)

// The manifest says whose log this is and which files hold it. It is replaced
// by rename. docs/reference/formats/wal.md draws its bytes.
type manifest struct {
	cluster      uint64
	node         string
	incarnations []entry.Incarnation // oldest first
	base         entry.Position      // the log is the entries after this
	first        uint64              // the serial of the first batch in the segments
	next         uint64              // every batch with a lower serial has been synced
	counter      uint64              // numbers files and salts; only grows
	witnesses    uint64              // the number of their file
	segments     []*segment          // in the order of writing: full ones, the current one, spares
	wrappedKey   []byte              // see key.go
	earlier      bool                // it is of oldestVersion
}

// A segment is one use of one file, whose size never changes.
type segment struct {
	file         uint64
	size         int
	salt         uint64 // differs with each use, so that an earlier use's batches are noise
	preallocated bool   // its blocks were written beforehand, so a sync touches no metadata

	// These are not stored; Open finds them again.
	end     int         // where the next batch would go
	batches uint64      // how many it holds
	highest entry.Index // of all entries in it, replaced ones included
}

func (s *segment) name() string { return fmt.Sprintf("%016x%s", s.file, segmentSuffix) }

func (m *manifest) encode() []byte {
	v := uint64(version)
	if m.earlier {
		v = oldestVersion
	}
	b := binary.AppendUvarint([]byte(magic), v)
	if m.wrappedKey != nil {
		b = codec.AppendBytes(binary.AppendUvarint([]byte(magic), v+codec.Encrypted), m.wrappedKey)
	}
	b = codec.AppendBytes(b, m.node)
	b = entry.AppendPosition(b, m.base)
	for _, v := range [...]uint64{m.cluster, m.first, m.next, m.counter, m.witnesses, uint64(len(m.incarnations))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, incarnation := range m.incarnations {
		b = binary.LittleEndian.AppendUint64(b, uint64(incarnation))
	}
	b = binary.AppendUvarint(b, uint64(len(m.segments)))
	for _, s := range m.segments {
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.file), uint64(s.size))
		b = codec.AppendBool(binary.LittleEndian.AppendUint64(b, s.salt), s.preallocated)
	}
	return appendChecksum(b)
}

func appendChecksum(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b)) }

func cutChecksum(file []byte) ([]byte, error) {
	n := len(file) - 8
	if n < 0 || binary.LittleEndian.Uint64(file[n:]) != xxhash.Sum64(file[:n]) {
		return nil, fmt.Errorf("%w: checksum mismatch", codec.ErrCorrupt)
	}
	return file[:n], nil
}

func isReadable(v uint64) bool { return oldestVersion <= v && v <= version }

func decodeManifest(file []byte) (manifest, error) {
	// The checksum goes first, so that damage never passes for a newer version.
	b, err := cutChecksum(file)
	if err != nil {
		return manifest{}, err
	}
	r := codec.NewReader(b)
	if string(r.Take(len(magic))) != magic {
		r.Fail("not a log's manifest")
	}
	var wrappedKey []byte
	v := r.Uvarint()
	if isReadable(v - codec.Encrypted) {
		v, wrappedKey = v-codec.Encrypted, r.Bytes()
	} else if r.Err() == nil && !isReadable(v) {
		return manifest{}, fmt.Errorf("%w %d: this build reads %d to %d. %s", codec.ErrUnknownVersion, v, oldestVersion, version, codec.Migration)
	}
	m := manifest{earlier: v == oldestVersion, wrappedKey: wrappedKey, node: string(r.Bytes()), base: entry.ReadPosition(&r)}
	m.cluster, m.first, m.next, m.counter, m.witnesses = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	for range r.Count() {
		m.incarnations = append(m.incarnations, entry.Incarnation(r.Uint64()))
	}
	for range r.Count() {
		m.segments = append(m.segments, &segment{file: r.Uvarint(), size: int(r.Uvarint()), salt: r.Uint64(), preallocated: r.Bool()})
	}
	if err := r.Finish(); err != nil {
		return manifest{}, err
	}
	return m, nil
}
