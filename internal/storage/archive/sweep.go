package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// Deleting. A delete may land at any later time, under any later leader, so the
// keeper deletes only what no head can ever name again. That is an object which
// the last head it wrote does not name, and which is
//
//   - of an earlier epoch: a leader adds to the head only what it made itself, or the head has as its draft;
//   - its own epoch's chunk, ending at or before the tip: chunks are added only at the tip;
//   - its own index or snapshot, other than the one it is working on: it never
//     uses a name twice.
//
// A snapshot's layers are named with it. A new snapshot names old layers again, but only those that the head named as it
// was begun. So no keeper had condemned them by then. This one spares them from then on, and a later one finds them in the
// head's draft, or else this one can no longer change the head.
//
// Two attempts at one chunk may have omitted different previous values. Rebuilding the
// indexes could name either, so both stay for as long as one is named. So does any chunk within a gap or the prelude,
// and any that could take the place of a sound one: see mayDisplace.
// Objects of a later epoch, and names that Cairn did not make, are left alone. So is
// all from before a recovery, for as long as the history before it can be restored:
// an operator may want what the recovery passed over.
// The grace period runs from when the keeper found the object unnamed, by its own
// clock, or from when an earlier keeper in this process did. Modification times are never consulted.

const (
	// deleters work side by side, and each makes up to deletesPerStep in a step. At 175 ms a request they
	// delete 360 objects a second, which is over ten times what the busiest cluster makes.
	deleters       = 64
	deletesPerStep = 128
	// Only folding goes on beside a listing, until that has taken longListing. Hours of chunks can take a minute.
	longListing = 3 * time.Second
	// deleteRetryTime has room for all the attempts of a delete that fails quickly.
	deleteRetryTime = 5 * time.Second
)

// unnamed is the garbage of the last listing. Unlike a keeper, it outlives an epoch.
type unnamed struct {
	mu    sync.Mutex // guards since
	since map[string]time.Time
}

type gcState struct {
	listed  bool      // the head has dropped nothing since the last listing
	garbage []string  // found by that listing, and not yet deleted
	overdue []string  // more of it, whose grace had passed already
	dueAt   time.Time // for deleting it, and then for listing again
}

func (k *Maintainer) collectGarbage(ctx context.Context) error {
	a := k.archive
	switch {
	case len(k.overdue) > 0:
		return k.deleteGarbage(ctx, &k.overdue)
	case a.opts.Now().Before(k.dueAt):
		return nil
	case len(k.garbage) > 0:
		return k.deleteGarbage(ctx, &k.garbage)
	case k.listed:
		return nil
	}
	err := k.findGarbage(ctx)
	k.dueAt, k.listed = a.opts.Now().Add(k.policy.DeleteGrace), err == nil
	if err != nil {
		return err
	}
	return k.deleteGarbage(ctx, &k.overdue) // the epoch may not last for another step
}

func (k *Maintainer) deleteGarbage(ctx context.Context, names *[]string) error {
	if len(*names) == 0 {
		return nil
	}
	a := k.archive
	var (
		mu         sync.Mutex // guards names, and these
		failure    error
		passedOver bool
	)
	// A deleter stops at its first failure, and the others go on.
	deleteSome := func(ctx context.Context) {
		mu.Lock()
		defer mu.Unlock()
		for n := 0; n < deletesPerStep && len(*names) > 0; n++ {
			name := (*names)[0]
			*names = (*names)[1:]
			mu.Unlock()
			err := a.delete(ctx, name)
			fenced := err != nil && (ctx.Err() != nil || bucket.CheckGuard(ctx) != nil)
			mu.Lock()
			if fenced { // which says nothing of the object
				*names = append(*names, name)
			}
			if err != nil {
				failure, passedOver = cmp.Or(failure, err), passedOver || !fenced
				return
			}
		}
	}
	// The indexes are not rebuilt meanwhile, since that may find a use for what was garbage.
	err := k.beside(ctx, k.upkeep, func(ctx context.Context) error {
		var group sync.WaitGroup
		for range min(deleters, a.opts.Parallelism) {
			a.start(&group, func() { deleteSome(ctx) })
		}
		group.Wait()
		return failure
	})
	k.listed = k.listed && !passedOver // the next listing finds it again
	return err
}

// delete tries again after a quick failure, but not after one that hung: the next listing is waiting.
func (a *Archive) delete(ctx context.Context, name string) (err error) {
	began := a.opts.Now()
	_ = a.Retry(ctx, func() error {
		if err = a.bucket.Delete(bucket.WithRepeats(ctx), name); err != nil && a.opts.Now().Sub(began) < deleteRetryTime {
			return err
		}
		return nil
	})
	return err
}

func (k *Maintainer) findGarbage(ctx context.Context) error {
	m := k.holder.Head().Manifest
	before, err := k.archive.liveObjects(ctx, m)
	if err != nil {
		return err
	}
	for _, c := range m.Chunks {
		if c.Inline != "" { // it need not be there yet, but must be spared if it is
			delete(before, objname.Chunk(c))
		}
	}
	var listed, garbage []DataObject
	current := k.holder.Head()
	longAt := k.archive.opts.Now().Add(longListing)
	meanwhile := func(ctx context.Context) error {
		if k.archive.opts.Now().Before(longAt) {
			return k.buildIndex(ctx)
		}
		return k.upkeep(ctx)
	}
	// A chore that fails meanwhile must not cost the listing.
	choreErr := k.beside(ctx, meanwhile, func(ctx context.Context) error {
		if listed, err = k.archive.ListData(ctx, current.Cluster); err == nil {
			garbage, err = k.archive.spentLogs(ctx, current)
		}
		return nil
	})
	if err != nil || k.inDoubt != nil {
		return errors.Join(choreErr, err)
	}
	if choreErr != nil {
		k.archive.opts.Logger.Warn("housekeeping in the bucket failed, and will be tried again", "error", choreErr)
	}
	h := k.holder.Head()
	named, err := k.archive.liveObjects(ctx, h.Manifest)
	if err != nil {
		return err
	}
	chunks, err := k.archive.AllChunks(ctx, h.Manifest)
	if err != nil {
		return err
	}
	kept := map[objname.Parsed]bool{}
	for _, o := range listed {
		if _, live := named[o.Name]; live && o.Kind == objname.ChunksPrefix {
			kept[o.WithoutSerial()] = true
		}
	}
	gaps := gapsAmong(named)
	// A chunk that cannot be read is spared, and holds up nothing else. After one, no more are tried.
	var unread error
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	for _, o := range listed {
		bytes, live := named[o.Name]
		if !live && !inGap(o, gaps) && k.mayDelete(o, h) && !kept[o.WithoutSerial()] {
			if spared, err := k.archive.mayDisplace(reading, o, h, chunks); err != nil {
				unread = cmp.Or(unread, err)
				stopReading()
			} else if !spared {
				garbage = append(garbage, o)
			}
		}
		if !live || bytes == 0 || bytes == o.Bytes {
			delete(before, o.Name)
		}
	}
	k.schedule(garbage)
	// The listing doubles as a check on what was named all through it.
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if _, live := named[name]; live {
			_ = k.archive.damaged(name, errNotAsListed)
		}
	}
	return unread
}

// schedule has the garbage deleted once its grace has passed. What is garbage stays so,
// and if each epoch began the grace again, frequent takeovers would leave it for ever.
func (k *Maintainer) schedule(garbage []DataObject) {
	a := k.archive
	a.unnamed.mu.Lock()
	defer a.unnamed.mu.Unlock()
	now, before := a.opts.Now(), a.unnamed.since
	a.unnamed.since = make(map[string]time.Time, len(garbage))
	for _, o := range garbage {
		since, known := before[o.Name]
		if !known {
			since = now
		}
		if a.unnamed.since[o.Name] = since; known && now.Sub(since) >= k.policy.DeleteGrace {
			k.overdue = append(k.overdue, o.Name)
		} else {
			k.garbage = append(k.garbage, o.Name)
		}
	}
}

// mayDelete applies the rule above to an object that h does not name.
func (k *Maintainer) mayDelete(o DataObject, h head.Head) bool {
	switch {
	case o.Writer < h.Recovered && h.Floor.Epoch < h.Recovered:
		return false
	case inDraft(h.Manifest, o.Name):
		return false
	case k.snapshot.needs(o.Name), k.outline.needs(o.Name):
		return false
	case o.Kind == objname.ChunksPrefix && h.Prelude.Spans(o.Last): // even if one is lost, and the chain to the rest with it
		return false
	case o.Writer != h.Epoch:
		return o.Writer < h.Epoch
	case o.Kind == objname.ChunksPrefix:
		return o.Last <= h.Tip.Index
	}
	return true
}

// liveObjects returns the objects that m keeps alive, with their sizes or 0 if unknown.
func (a *Archive) liveObjects(ctx context.Context, m head.Manifest) (map[string]int64, error) {
	indexes, err := a.indexes(ctx, m)
	if err != nil {
		return nil, err
	}
	snapshots, chunks, err := a.Live(ctx, m)
	if err != nil {
		return nil, err
	}
	named := make(map[string]int64, len(chunks))
	for _, x := range indexes {
		named[objname.Index(x)] = x.Bytes
	}
	for _, c := range chunks {
		named[objname.Chunk(c)] = c.Bytes
	}
	for _, s := range head.WithLayers(snapshots) {
		for _, name := range objname.SnapshotObjects(s) {
			named[name] = 0
		}
	}
	return named, nil
}

// beside runs a slow job, and a chore each second meanwhile: hours of small chunks take many seconds to list, and a delete may hang.
func (k *Maintainer) beside(ctx context.Context, meanwhile, job chore) error {
	var (
		a      = k.archive
		jobErr error
		worker sync.WaitGroup
	)
	working, done := context.WithCancel(ctx)
	a.start(&worker, func() {
		defer done()
		jobErr = job(working)
	})
	var choreErr error
	for k.inDoubt == nil && working.Err() == nil && a.opts.Sleep(working, time.Second) == nil {
		choreErr = cmp.Or(choreErr, meanwhile(ctx))
	}
	done()
	worker.Wait()
	return errors.Join(choreErr, jobErr)
}
