package etcdsnap

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sample returns a state whose last revision left no key, and in which keys share revisions.
func sample(keys, valueBytes int) *store.State {
	seed := store.Seed{Revision: 1000, Leases: []store.Lease{{ID: 7, TTL: 60}, {ID: -7, TTL: 5}}}
	for i := range int64(keys) {
		seed.Keys = append(seed.Keys, &entry.KeyValue{
			Key: fmt.Append(nil, "key-", i), Value: entry.ValueOf(bytes.Repeat([]byte{byte(i)}, valueBytes)),
			CreateRevision: 2, ModRevision: 900 - i%7, Version: 1 + i, Lease: 7 * (i%3 - 1),
		})
	}
	return must(seed.State())
}

func save(t *testing.T, state *store.State) (file []byte) {
	// Write gets what a node has: a state without its large values.
	var keys []*entry.KeyValue
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		keys = append(keys, kv.Unloaded())
		return true
	})
	load := func(kvs []*entry.KeyValue) error {
		for i, kv := range kvs {
			if kv.NeedsLoading() {
				kvs[i] = state.Get(kv.Key)
			}
		}
		return nil
	}
	if err := Write(t.Context(), must(store.Load(state.AppendMeta(nil), [][]*entry.KeyValue{keys})), func() int64 { return state.Revision() + entry.JumpMin }, load, func(piece []byte, _ int64) error {
		file = append(file, piece...)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return file
}

func load(t *testing.T, file []byte, allowNoHash bool) (*store.State, error) {
	path := filepath.Join(t.TempDir(), "snapshot")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(t.Context(), path, ReadOptions{AllowNoHash: allowNoHash, Logger: slog.New(slog.DiscardHandler)})
}

func contents(s *store.State) []any {
	all := []any{s.Revision() - s.Compacted(), slices.Collect(s.Leases()), slices.Collect(s.LeaseKeys(7))}
	_ = s.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		all = append(all, *kv)
		return true
	})
	return all
}

func TestWhatIsWrittenIsReadBack(t *testing.T) {
	for _, state := range []*store.State{sample(0, 0), sample(1000, 10), sample(40, loadBytes/4)} {
		if got := must(load(t, save(t, state), false)); !reflect.DeepEqual(contents(got), contents(state)) {
			t.Errorf("a state of %d keys came back different, with %d", state.Keys(), got.Keys())
		}
	}
}

func TestBboltFindsNoFaultInAFileAndCanChangeIt(t *testing.T) {
	sound := func(tx *bbolt.Tx) (err error) {
		for fault := range tx.Check() {
			err = errors.Join(err, fault)
		}
		return err
	}
	// The sizes leave every remainder for a last leaf, and make up to two levels of branches.
	states := []*store.State{sample(30_000, 100), sample(251, 1300), sample(300, 4096), sample(5, 1<<20)}
	for keys := range 12 {
		states = append(states, sample(keys, 900), sample(3*122+keys, 1220))
	}
	for _, state := range states {
		file := save(t, state)
		if got := must(load(t, file, false)); !reflect.DeepEqual(contents(got), contents(state)) {
			t.Errorf("a state of %d keys came back different, with %d", state.Keys(), got.Keys())
		}
		deleteTwoThirds := func(tx *bbolt.Tx) error {
			b := tx.Bucket(keyBucket)
			var keys [][]byte
			must(0, b.ForEach(func(key, _ []byte) error { keys = append(keys, key); return nil }))
			for i, key := range keys {
				if b.Get(key) == nil {
					t.Fatalf("of %d keys, the branches do not lead to %x", state.Keys(), key)
				}
				if i%3 != 0 || i > len(keys)-5 {
					must(0, b.Delete(key))
				}
			}
			return errors.Join(b.Put(revisionKey(1<<60, 0), nil), tx.Bucket([]byte("members")).Put([]byte("a"), nil))
		}
		edited(t, file, sound, deleteTwoThirds, sound)
	}
}

func TestAFileIsSentAsItsValuesAreLoaded(t *testing.T) {
	var loaded, sent int
	var left int64 = -1
	load := func(kvs []*entry.KeyValue) error {
		if loaded-sent > loadBytes {
			t.Errorf("%d bytes are loaded and only %d sent", loaded, sent)
		}
		for _, kv := range kvs {
			loaded += kv.Value.Len()
		}
		return nil
	}
	must(0, Write(t.Context(), sample(2000, 10_000), func() int64 { return entry.JumpMin }, load, func(piece []byte, remaining int64) error {
		if left > 0 && remaining != left-int64(len(piece)) || left == 0 && len(piece) != sha256.Size {
			t.Errorf("%d bytes were left, and %d after a piece of %d", left, remaining, len(piece))
		}
		sent, left = sent+len(piece), remaining
		return nil
	}))
	if left != 0 || sent < loaded || sent > loaded*8/7 {
		t.Errorf("%d bytes of values made a file of %d, with %d left", loaded, sent, left)
	}
}

func TestAFileStartsBeyondTheRevisionsThatItsSourceGoesOnToUse(t *testing.T) {
	state := sample(10, 10)
	if got := must(load(t, save(t, state), false)); got.Revision() != state.Revision()+entry.JumpMin {
		t.Errorf("a state at revision %d came back at %d", state.Revision(), got.Revision())
	}
}

func TestADamagedFileIsRefused(t *testing.T) {
	file := save(t, sample(1000, 100))
	database := file[:len(file)-sha256.Size]
	if _, err := load(t, database, false); !errors.Is(err, ErrNoHash) {
		t.Errorf("without its hash: %v", err)
	}
	if _, err := load(t, database, true); err != nil {
		t.Errorf("without its hash, which was allowed: %v", err)
	}
	for _, size := range []int{0, 100, len(database) / 2} {
		if _, err := load(t, database[:size], true); err == nil {
			t.Errorf("its first %d bytes were accepted", size)
		}
	}
	file[len(file)/2]++
	if _, err := load(t, file, true); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("with a wrong byte: %v", err)
	}
}

func TestWritingStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Write(ctx, sample(10, 10), func() int64 { return entry.JumpMin }, func([]*entry.KeyValue) error { return nil }, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func FuzzRecords(f *testing.F) {
	_, lease := encodeLease(store.Lease{ID: -1, TTL: 10})
	f.Add(lease)
	f.Add(append(revisionKey(5, 1), 't'))
	f.Fuzz(func(t *testing.T, b []byte) {
		if revision, _, err := parseRevisionKey(b); err == nil && !bytes.HasPrefix(b, revisionKey(revision, 0)[:9]) {
			t.Errorf("%x is not revision %d", b, revision)
		}
		if l, err := decodeLease(b); err == nil {
			if _, again := encodeLease(l); must(decodeLease(again)) != l {
				t.Errorf("%v does not survive encoding", l)
			}
		}
	})
}
