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

// A bookmark says that so many of a snapshot's parts were sound.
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

// readShare checks the next parts of s against their checksums, and reports whether all its objects have
// passed. It takes no more steps than writing s did, so that the floor keeps up with the snapshots.
func (a *Archive) readShare(ctx context.Context, s head.Snapshot) (done bool, err error) {
	b := a.reading.get()
	if b.snapshot != s {
		b = bookmark{snapshot: s}
	}
	t, known := a.tables.get(objname.Meta(s))
	if !known || b.parts == 0 {
		if _, t, err = a.readMeta(ctx, s); err != nil {
			return false, err
		}
	}
	parts := partsOf(s, t)[b.parts:]
	parts = parts[:min(len(parts), PartsInFlight+s.Parts/snapshotSteps)]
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
		_, _, err = a.download(ctx, snapshotObject(s, p.name), 0, p.bytes, buffer)
		return struct{}{}, err
	}, func(struct{}) error {
		b.parts++
		return nil
	})
	if done = err == nil && b.parts == s.Parts; done {
		b = bookmark{}
	}
	a.reading.set(b)
	return done, err
}
