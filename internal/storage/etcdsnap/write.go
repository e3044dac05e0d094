package etcdsnap

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"

	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// commitBytes bounds the keys and values that wait in memory for bbolt to write them.
	commitBytes = 16 << 20
	// pieceBytes is the size of the pieces in which a file is sent.
	pieceBytes = 1 << 20
)

// Write sends a snapshot of state piece by piece, each with the bytes of database
// that remain after it. As with etcd, the hash is a last piece of its own.
//
// The database is first built in dir, in a file that has no name and so cannot
// be left behind. It names no storage version, which etcd reads as 3.5.
//
// The cluster goes on after the snapshot, if only to end key leases, and etcd must not use
// those revisions again. So the file is at the given revision, with all before it compacted.
func Write(ctx context.Context, state *store.State, revision int64, load store.Loader, dir string, send func(piece []byte, remaining int64) error) error {
	f, err := os.CreateTemp(dir, "snapshot-")
	if err != nil {
		return err
	}
	defer f.Close()
	db, err := bbolt.Open(f.Name(), 0, &bbolt.Options{NoSync: true, NoGrowSync: true})
	unlinkErr := os.Remove(f.Name())
	if err != nil {
		return err
	}
	remaining, err := build(ctx, db, state, revision, load)
	if err := errors.Join(err, unlinkErr, db.Close()); err != nil {
		return err
	}
	// Pages that bbolt reserved and never used may lie beyond the file's end.
	if err := f.Truncate(remaining); err != nil {
		return err
	}

	hash := sha256.New()
	for remaining > 0 {
		piece := make([]byte, min(pieceBytes, remaining))
		if _, err := io.ReadFull(f, piece); err != nil {
			return err
		}
		hash.Write(piece)
		remaining -= int64(len(piece))
		if err := send(piece, remaining); err != nil {
			return err
		}
	}
	return send(hash.Sum(nil), 0)
}

// build fills an empty database, and returns its size.
func build(ctx context.Context, db *bbolt.DB, state *store.State, revision int64, load store.Loader) (size int64, err error) {
	keys := make([]*entry.KeyValue, 0, state.Keys()+1)
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool { // a State never fails
		keys = append(keys, kv)
		return true
	})
	slices.SortFunc(keys, func(a, b *entry.KeyValue) int {
		return cmp.Or(cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Key, b.Key))
	})

	err = db.Update(func(tx *bbolt.Tx) error { return putAllButKeys(tx, state, revision) })
	// etcdutl takes the newest version's revision for the store's, and would bump too
	// little. So it is given a version with no key, such as it makes itself.
	keys = append(keys, &entry.KeyValue{ModRevision: revision})
	w := keyWriter{keys: keys, load: load}
	for err == nil && len(w.keys) > 0 {
		err = errors.Join(ctx.Err(), db.Update(w.putSome))
	}
	if err != nil {
		return 0, err
	}
	err = db.View(func(tx *bbolt.Tx) error {
		size = tx.Size()
		return nil
	})
	return size, err
}

func putAllButKeys(tx *bbolt.Tx, state *store.State, compacted int64) error {
	// etcdutl expects the buckets of the membership, which it replaces.
	for _, name := range [][]byte{keyBucket, leaseBucket, metaBucket, []byte("cluster"), []byte("members"), []byte("members_removed")} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	for _, mark := range compactionMarks {
		if err := tx.Bucket(metaBucket).Put(mark, revisionKey(compacted, 0)); err != nil {
			return err
		}
	}
	// In any other order, one transaction's puts take quadratic time.
	for _, l := range slices.SortedFunc(state.Leases(), func(a, b store.Lease) int { return cmp.Compare(uint64(a.ID), uint64(b.ID)) }) {
		if err := tx.Bucket(leaseBucket).Put(encodeLease(l)); err != nil {
			return err
		}
	}
	return putPolicy(tx, state.Policy())
}

type keyWriter struct {
	keys     []*entry.KeyValue // still to write, oldest first
	load     store.Loader
	revision int64 // of the last one written
	place    int   // within that revision
}

func (w *keyWriter) putSome(tx *bbolt.Tx) error {
	b := tx.Bucket(keyBucket)
	b.FillPercent = 1 // nothing will be inserted between them
	n := 0
	for bytes := 0; n < len(w.keys) && bytes < commitBytes; n++ {
		bytes += revisionKeyBytes + len(w.keys[n].Key) + w.keys[n].Value.Len()
	}
	some := slices.Clone(w.keys[:n])
	if err := w.load(some); err != nil {
		return err
	}
	w.keys = w.keys[n:]
	for _, kv := range some {
		if w.place++; kv.ModRevision != w.revision {
			w.revision, w.place = kv.ModRevision, 0
		}
		value, err := proto.Marshal(store.Message(kv))
		if err != nil {
			return err
		}
		if err := b.Put(revisionKey(w.revision, w.place), value); err != nil {
			return err
		}
	}
	return nil
}
