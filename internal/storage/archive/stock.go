package archive

import (
	"context"
	"math"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A Stock is what a listing showed of some objects, by name. One that is missing has the zero Object.
type Stock map[string]bucket.Object

// A Doubt covers the versions that an object may have held.
type Doubt struct {
	after, last int64 // revisions
	keys        entry.KeyRange
}

// Covers reports whether the object may have held kv's value.
func (d Doubt) Covers(kv *entry.KeyValue) bool {
	return d.after < kv.ModRevision && kv.ModRevision <= d.last && d.keys.Contains(kv.Key)
}

// TakeStock lists the bucket, and returns a doubt for each of m's chunks and snapshots' objects that has gone, or has been
// written to, since before, which may be nil. It reads none of them: only a read of a value tells whether that is lost.
func (a *Archive) TakeStock(ctx context.Context, cluster uint64, m head.Manifest, before Stock) (now Stock, doubts []Doubt, err error) {
	chunks, err := a.chunksAfter(ctx, m, m.Floor.Index)
	if IsDamage(err) { // not even the name of what is lost is known
		return before, []Doubt{{last: math.MaxInt64}}, nil
	}
	if err != nil {
		return nil, nil, err
	}
	listed, err := a.listStock(ctx, objname.Folder(objname.ChunksPrefix, cluster), objname.Folder(objname.SnapshotsPrefix, cluster))
	if err != nil {
		return nil, nil, err
	}
	now = Stock{}
	changed := func(name string, bytes int64) bool {
		o := listed[name]
		now[name] = o
		if was, known := before[name]; known {
			return !sameObject(o, was)
		}
		return !fits(o, bytes)
	}
	for _, c := range chunks {
		if c.Inline == "" && changed(objname.Chunk(c), c.Bytes) {
			doubts = append(doubts, Doubt{after: c.After.Revision, last: c.Last.Revision})
		}
	}
	for _, s := range head.WithLayers(m.SnapshotsAndSalvage()) {
		for i, name := range objname.SnapshotObjects(s) {
			if changed(name, 0) {
				a.tables.remove(name) // or this node could still read what no other can
				doubts = append(doubts, Doubt{after: s.Layers.Through(), last: s.At.Revision, keys: a.keysOfPart(ctx, s, i-1)})
			}
		}
	}
	return now, doubts, nil
}

func (a *Archive) listStock(ctx context.Context, prefixes ...string) (Stock, error) {
	lists, err := collect(ctx, a, prefixes, a.List)
	listed := Stock{}
	for _, o := range slices.Concat(lists...) {
		listed[o.Name] = o
	}
	return listed, err
}

// keysOfPart returns the range that a part of s holds. If there is no such part, or no telling, it returns all keys.
func (a *Archive) keysOfPart(ctx context.Context, s head.Snapshot, part int) (keys entry.KeyRange) {
	if part < 0 {
		return keys
	}
	contents, err := a.contents(ctx, s)
	if err != nil {
		return keys
	}
	if keys.Start = contents.parts[part].firstKey; part+1 < len(contents.parts) {
		keys.End = contents.parts[part+1].firstKey
	}
	return keys
}
