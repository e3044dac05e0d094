package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

func withChecksum(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b)) }

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, manifestName), withChecksum(append([]byte(magic), version+1)), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, _, err := Open(OS, dir, Options{Incarnation: 1}); !errors.Is(err, codec.ErrUnknownVersion) {
			t.Fatalf("Open = %v", err)
		}
	}
}

func TestABatchOfAnySizeReadsBack(t *testing.T) {
	var c encoder
	random := rand.NewChaCha8([32]byte{})
	for size := 1; size < 2*batchBytesMax; size = size*3/2 + 1 {
		for _, noisy := range []int{size / 3, size} {
			value := make([]byte, size)
			_, _ = random.Read(value[:noisy])
			e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Effects: value})
			b, _ := c.encode([]*entry.Entry{e}, nil)
			if got, err := b.entries(nil); err != nil || !b.intact() || len(got) != 1 || got[0].Position != e.Position {
				t.Fatalf("%d bytes, %d of them noise: %v", size, noisy, err)
			}
		}
	}
}

// The fuzzers put checksums right, so as to reach the code behind them.

func FuzzManifest(f *testing.F) {
	m := manifest{node: "a", incarnations: []entry.Incarnation{1}, segments: []*segment{{file: 1, size: blockBytes}}}
	file := m.encode()
	f.Add(file[:len(file)-8])
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := decodeManifest(withChecksum(b[:len(b):len(b)])); err == nil {
			if _, err := decodeManifest(m.encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// oneFile is a file system in which every file reads the same.
type oneFile struct {
	FS
	data []byte
}

func (fs oneFile) ReadFile(string) ([]byte, error) { return fs.data, nil }

func FuzzSegment(f *testing.F) {
	for _, size := range []int{10, 2 * blockBytes} {
		e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Effects: make([]byte, size)})
		b, _ := new(encoder).encode([]*entry.Entry{e}, nil)
		f.Add([]byte(b[:headerBytes+b.length()]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b := append(batch{}, data...)
		if len(b) >= headerBytes {
			if b.length() <= len(b)-headerBytes {
				binary.LittleEndian.PutUint64(b[16:], xxhash.Sum64(b.payload()))
			}
			b.finishHeader(b.serial(), 0)
		}
		l := Log{fs: oneFile{data: b}}
		if _, err := l.readSegment(&segment{size: len(b)}, nil); err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}

func TestABatchReadsBackWhicheverOfItsEntriesCameInParcels(t *testing.T) {
	var entries []*entry.Entry
	var frames [][]byte
	for last := entry.Origin; len(entries) < 10; last = entries[len(entries)-1].Position {
		e := entry.Next(last, 1, entry.Stamp{}, entry.Body{Effects: bytes.Repeat([]byte(last.String()), 1000)})
		entries, frames = append(entries, e), append(frames, e.Bytes())
	}
	replaced := entry.Next(entries[5].Position, 2, entry.Stamp{}, entry.Body{})
	parcels := []*parcel.Parcel{parcel.New(frames[1:3]), parcel.New(frames[3:4]), parcel.New([][]byte{frames[5], replaced.Bytes()}), parcel.New(frames[7:])}
	for from := range entries {
		for to := from + 1; to <= len(entries); to++ {
			b, _ := new(encoder).encode(entries[from:to], parcels)
			got, err := b.entries(nil)
			if err != nil || !slices.EqualFunc(got, entries[from:to], func(a, b *entry.Entry) bool { return a.Position == b.Position }) {
				t.Fatalf("entries %d to %d: found %d, %v", from, to, len(got), err)
			}
		}
	}

	// Only what came in a parcel is not compressed again.
	clear(frames[3])
	b, _ := new(encoder).encode(entries, parcels)
	if _, err := b.entries(nil); err != nil {
		t.Errorf("a parcel was not used: %v", err)
	}
}

func TestALogKeepsItsEarlierVersionUntilItIsGivenANewEntry(t *testing.T) {
	old := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	next := entry.Next(old.Position, 2, entry.Stamp{}, entry.Body{})
	for name, c := range map[string]struct {
		use   func(*Log) error
		keeps bool
	}{
		"prepared":              {(*Log).Prepare, true},
		"emptied":               {func(l *Log) error { return l.Replace(next.Position, nil) }, true},
		"written afresh":        {func(l *Log) error { return l.Replace(entry.Origin, []*entry.Entry{old}) }, true},
		"appended to":           {func(l *Log) error { return l.Append([]*entry.Entry{next}) }, false},
		"replaced by a new one": {func(l *Log) error { return l.Replace(old.Position, []*entry.Entry{next}) }, false},
	} {
		dir, o := t.TempDir(), Options{Cluster: 1, Incarnation: 1, SegmentBytes: 4 * blockBytes}
		l, _, err := Open(OS, dir, o)
		if err == nil {
			err = l.Append([]*entry.Entry{old})
			l.earlier = true
			err = errors.Join(err, l.Close())
		}
		if err == nil {
			l, _, err = Open(OS, dir, o)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []func(*Log) error{c.use, (*Log).Close} {
			err := step(l)
			file, _ := os.ReadFile(filepath.Join(dir, manifestName))
			if stored := file[len(magic)]; err != nil || (stored == oldestVersion) != c.keeps {
				t.Errorf("once it is %s it has version %d: %v", name, stored, err)
			}
		}
	}
}

// A child that an embedding program is starting has a copy of every descriptor.
func TestADirectoryIsUnlockedThoughACopyOfItsLockIsStillOpen(t *testing.T) {
	dir := t.TempDir()
	lock, err := OS.Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range []*os.File{lock.(osLock).File, lock.(osLock).folder} {
		copied, err := syscall.Dup(int(f.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		defer syscall.Close(copied)
	}
	if err = lock.Close(); err == nil {
		lock, err = OS.Lock(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	lock.Close()
}
