package etcdsnap

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/kvwire"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// loadBytes is about how much of the keys and values is loaded at a time.
	loadBytes = 4 << 20
	// pieceBytes is the size of the pieces in which a file is sent.
	pieceBytes = 256 << 10
)

// Write sends a snapshot of state piece by piece, each with the bytes of database
// that remain after it. As with etcd, the hash is a last piece of its own.
// The database names no storage version, which etcd reads as 3.5.
//
// A piece is valid until send returns, and load may use the memory of its last values again.
// While it waits for send, Write holds the versions that it has yet to send, and no more of state.
//
// The cluster goes on after the snapshot, if only to end key leases, and etcd must not use
// those revisions again. So the file is at the given revision, with all before it compacted.
// That is asked for once all the keys are written.
func Write(ctx context.Context, state *store.State, revision func() int64, load store.Loader, send func(piece []byte, remaining int64) error) error {
	nodes, err := layOut(state, revision, load)
	if err != nil {
		return err
	}
	hash, remaining := sha256.New(), int64(nodes.pages())*int64(pageBytes)
	// One piece is hashed while it is sent, and the next is made.
	var hashing sync.WaitGroup
	defer hashing.Wait()
	var spare []byte
	b := nodes.appendStart(nil)
	for i := range nodes {
		if b, err = nodes.appendNode(b, &nodes[i]); err != nil {
			return err
		}
		if len(b) < pieceBytes && i < len(nodes)-1 {
			continue
		}
		made := b
		hashing.Wait()
		hashing.Go(func() { hash.Write(made) })
		for piece := range slices.Chunk(made, 2*pieceBytes) { // large values make large nodes
			if err := ctx.Err(); err != nil {
				return err
			}
			remaining -= int64(len(piece))
			if err := send(piece, remaining); err != nil {
				return err
			}
		}
		b, spare = spare[:0], made
	}
	hashing.Wait()
	return send(hash.Sum(nil), 0)
}

func layOut(state *store.State, revision func() int64, load store.Loader) (layout, error) {
	var leases, marks list
	for _, l := range slices.SortedFunc(state.Leases(), func(a, b store.Lease) int { return cmp.Compare(uint64(a.ID), uint64(b.ID)) }) {
		key, value := encodeLease(l)
		leases = append(leases, item{key, value})
	}
	for _, mark := range slices.SortedFunc(slices.Values(compactionMarks), slices.Compare) {
		marks = append(marks, item{mark, revisionKey(0, 0)})
	}
	buckets := map[string]items{
		string(keyBucket): newVersions(state, revision, load), string(leaseBucket): leases, string(metaBucket): lateMarks{marks, revision},
		// etcdutl expects the buckets of the membership, which it replaces.
		"cluster": list{}, "members": list{}, "members_removed": list{},
	}
	if err := addPolicy(buckets, state.Policy()); err != nil {
		return nil, err
	}
	var nodes layout
	var roots list
	for _, name := range slices.Sorted(maps.Keys(buckets)) {
		root := make([]byte, bucketHeaderBytes)
		binary.LittleEndian.PutUint64(root, nodes.addTree(buckets[name], 0))
		roots = append(roots, item{[]byte(name), root})
	}
	nodes.addTree(roots, bucketFlag)
	return nodes, nil
}

// lateMarks are items whose values are the file's revision.
type lateMarks struct {
	list
	revision func() int64
}

func (m lateMarks) append(b []byte, i int) ([]byte, error) {
	return appendRevisionKey(append(b, m.list[i].key...), m.revision(), 0), nil
}

// versions are the items of the bucket of keys.
type versions struct {
	all      []version // oldest first
	revision func() int64
	load     store.Loader
	// loaded are those from the next to be appended on. They lie in batch.
	loaded, batch []*entry.KeyValue
}

type version struct {
	kv       *entry.KeyValue // nil once it is loaded
	revision int64
	place    uint32 // within that revision
	bytes    uint32
}

func newVersions(state *store.State, revision func() int64, load store.Loader) *versions {
	all := make([]version, 0, state.Keys()+1)
	add := func(kv *entry.KeyValue) bool {
		all = append(all, version{kv, kv.ModRevision, uint32(len(all)), uint32(kvwire.Size(kv))})
		return true
	}
	_ = state.Ascend(entry.KeyRange{}, add) // a State never fails
	slices.SortFunc(all, func(a, b version) int {
		if a.revision != b.revision {
			return cmp.Compare(a.revision, b.revision)
		}
		return cmp.Compare(a.place, b.place) // so far, among all keys
	})
	for i := range all {
		if all[i].place = 0; i > 0 && all[i].revision == all[i-1].revision {
			all[i].place = all[i-1].place + 1
		}
	}
	// etcdutl takes the newest version's revision for the store's, and would bump too little. So it is given a
	// version with no key, such as it makes itself. That is never the first of a leaf that a branch names.
	return &versions{all: append(all, version{bytes: kvwire.RevisionBytes}), revision: revision, load: load}
}

func (v *versions) len() int              { return len(v.all) }
func (v *versions) size(i int) (int, int) { return revisionKeyBytes, int(v.all[i].bytes) }
func (v *versions) key(i int) []byte      { return revisionKey(v.all[i].revision, int(v.all[i].place)) }

func (v *versions) append(b []byte, i int) ([]byte, error) {
	last := len(v.all) - 1
	if i == last {
		return kvwire.AppendRevision(appendRevisionKey(b, v.revision(), 0), v.revision()), nil
	}
	if len(v.loaded) == 0 {
		v.batch = v.batch[:0]
		for j, bytes := i, 0; j < last && bytes < loadBytes; j++ {
			v.batch, bytes = append(v.batch, v.all[j].kv), bytes+int(v.all[j].bytes)
			v.all[j].kv = nil
		}
		if err := v.load(v.batch); err != nil {
			return b, err
		}
		v.loaded = v.batch
	}
	b = kvwire.Append(appendRevisionKey(b, v.all[i].revision, int(v.all[i].place)), v.loaded[0])
	v.loaded = v.loaded[1:]
	return b, nil
}
