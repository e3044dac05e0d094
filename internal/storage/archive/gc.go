package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// Garbage collection. A delete may take effect at any later time, even under a later leader,
// so the Maintainer deletes only objects that no head can ever name again. Such an object is
// not named by the last head that this leader wrote, and is one of these:
//
//   - An object of an earlier epoch. A leader adds to the head only objects that it made
//     itself.
//   - A chunk of this epoch that ends at or before the tip. Chunks are added only at the tip.
//   - An index or snapshot of this epoch, other than the one being written. Their names are
//     never used twice.
//
// These are kept all the same:
//
//   - Other attempts at a live chunk. They differ in which previous values they omit, and a
//     rebuilt index could name any of them.
//   - Objects of a later epoch, and objects whose names Cairn did not make.
//   - Everything from before a recovery, until the floor has passed the recovery. An operator
//     may want the entries that the recovery dropped.
//
// Policy.DeleteGrace runs from the time at which the Maintainer found the object unnamed, by
// its own clock. Modification times are never used.

// deletesPerStep bounds the objects that one Step deletes, so that other tasks are not
// delayed.
const deletesPerStep = 128

// gcState is the state of garbage collection, which alternates between listing the bucket and
// deleting what the listing found.
type gcState struct {
	listed  bool      // the last listing is current: the head has dropped nothing since
	garbage []string  // found by that listing, and not yet deleted
	dueAt   time.Time // the earliest time to delete the garbage, or to list again
}

func (mt *Maintainer) collectGarbage(ctx context.Context) error {
	a := mt.archive
	switch {
	case a.opts.Now().Before(mt.gc.dueAt):
		return nil
	case len(mt.gc.garbage) > 0:
		return mt.deleteGarbage(ctx)
	case mt.gc.listed:
		return nil
	}
	err := mt.findGarbage(ctx)
	mt.gc.dueAt = a.opts.Now().Add(mt.policy.DeleteGrace)
	mt.gc.listed = err == nil
	return err
}

func (mt *Maintainer) deleteGarbage(ctx context.Context) error {
	a := mt.archive
	return pipeline(ctx, a, mt.gc.garbage[:min(len(mt.gc.garbage), deletesPerStep)], nil, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, a.retry(ctx, func() error { return a.bucket.Delete(ctx, name) })
	}, func(struct{}) error {
		mt.gc.garbage = mt.gc.garbage[1:]
		return nil
	})
}

// findGarbage lists the bucket, and adds the objects that may be deleted to gc.garbage. It
// also reports live objects that are missing or have the wrong size.
func (mt *Maintainer) findGarbage(ctx context.Context) error {
	m := mt.holder.Head().Manifest
	before, err := mt.archive.liveObjects(ctx, m)
	if err != nil {
		return err
	}
	for _, c := range m.Chunks {
		if c.Inline != "" { // an inline chunk need not have an object yet, so its absence is no damage
			delete(before, ChunkName(c))
		}
	}
	listed, err := mt.listWhileIndexing(ctx)
	if err != nil {
		return err
	}
	h := mt.holder.Head()
	named, err := mt.archive.liveObjects(ctx, h.Manifest)
	if err != nil {
		return err
	}
	kept := map[parsedName]bool{}
	for _, o := range listed {
		if _, live := named[o.Name]; live && o.kind == chunksPrefix {
			kept[o.withoutSerial()] = true
		}
	}
	for _, o := range listed {
		bytes, live := named[o.Name]
		if !live && mt.mayDelete(o, h) && !kept[o.withoutSerial()] {
			mt.gc.garbage = append(mt.gc.garbage, o.Name)
		}
		if !live || bytes == 0 || bytes == o.Bytes {
			delete(before, o.Name)
		}
	}
	// What is left in before was missing from the listing, or had the wrong size. That is
	// damage if the object was live both before and after the listing.
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if _, live := named[name]; live {
			_ = mt.archive.damaged(name, errors.New("it is missing or has the wrong size"))
		}
	}
	return nil
}

// mayDelete applies the rules at the top of this file to an object that h does not name.
func (mt *Maintainer) mayDelete(o dataObject, h head.Head) bool {
	switch {
	case o.writer < h.Recovered && h.Floor.Epoch < h.Recovered:
		return false
	case o.writer != h.Epoch:
		return o.writer < h.Epoch
	case o.kind == chunksPrefix:
		return o.last <= h.Tip.Index
	}
	return mt.snapshot == nil || !strings.HasPrefix(o.Name, SnapshotName(mt.snapshot.Snapshot))
}

// liveObjects maps the name of each object that m needs to its size, or to 0 if the size is
// unknown.
func (a *Archive) liveObjects(ctx context.Context, m head.Manifest) (map[string]int64, error) {
	indexes, err := a.indexes(ctx, m)
	if err != nil {
		return nil, err
	}
	chunks, err := a.AllChunks(ctx, m)
	if err != nil {
		return nil, err
	}
	named := make(map[string]int64, len(chunks))
	for _, x := range indexes {
		named[IndexName(x)] = x.Bytes
	}
	for _, c := range chunks {
		named[ChunkName(c)] = c.Bytes
	}
	for _, s := range m.Snapshots {
		for _, name := range snapshotObjects(s) {
			named[name] = 0
		}
	}
	return named, nil
}

// listWhileIndexing lists the immutable objects, and keeps building indexes meanwhile. Listing
// hours of small chunks takes many seconds, and the head would otherwise grow for all that
// time.
func (mt *Maintainer) listWhileIndexing(ctx context.Context) ([]dataObject, error) {
	a := mt.archive
	cluster := mt.holder.Head().Cluster
	var (
		objects []dataObject
		listErr error
		lister  sync.WaitGroup
	)
	listing, listed := context.WithCancel(ctx)
	a.start(&lister, func() {
		defer listed()
		objects, listErr = a.listData(listing, cluster)
	})
	var indexErr error
	for indexErr == nil && listing.Err() == nil && a.opts.Sleep(listing, time.Second) == nil {
		indexErr = mt.buildIndex(ctx)
	}
	listed()
	lister.Wait()
	if indexErr != nil {
		return nil, indexErr
	}
	return objects, listErr
}
