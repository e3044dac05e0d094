package archive

import (
	"context"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A reading is how far this process has got with the snapshot that the floor is to rise to. Unlike
// a keeper it outlives an epoch, or frequent takeovers would keep the floor where it is.
type reading struct {
	mu   sync.Mutex // guards last
	last bookmark
}

// A bookmark says that so many of a snapshot's parts were sound, counting from the first of its oldest layer.
type bookmark struct {
	snapshot head.Snapshot
	parts    int
}

func (r *reading) get() bookmark {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

func (r *reading) set(b bookmark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = b
}

// readShare checks the next parts of s and its layers against their checksums, and reports whether all its objects have
// passed. It takes no more steps than writing a whole snapshot does, so that the floor keeps up with the snapshots.
func (a *Archive) readShare(ctx context.Context, s head.Snapshot) (done bool, err error) {
	b := a.reading.get()
	if b.snapshot != s {
		b = bookmark{snapshot: s}
	}
	var all []part
	for _, layer := range s.Chain() {
		t, known := a.tables.get(objname.Meta(layer))
		if !known || b.parts == 0 {
			if _, t, err = a.readMeta(ctx, layer); err != nil {
				return false, err
			}
		}
		all = append(all, partsOf(layer, t)...)
	}
	parts := all[b.parts:min(len(all), b.parts+PartsInFlight+len(all)/snapshotSteps)]
	buffers := a.newBuffers()
	// Each counts four times, so that reading holds no more memory than writing did.
	err = pipeline(ctx, a, parts, func(p part) int64 { return 4 * p.bytes }, func(ctx context.Context, p part) (struct{}, error) {
		release, err := a.fetching.acquire(ctx, p.bytes)
		if err != nil {
			return struct{}{}, err
		}
		defer release()
		buffer := buffers.get(p.bytes)
		defer buffers.put(buffer)
		_, _, err = a.download(ctx, p.object(), 0, p.bytes, buffer)
		return struct{}{}, err
	}, func(struct{}) error {
		b.parts++
		return nil
	})
	if done = err == nil && b.parts == len(all); done {
		b = bookmark{}
	}
	a.reading.set(b)
	return done, err
}
