package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// An extent is a run of whole sections of an object. If bytes is 0, it is the whole object.
type extent struct {
	name          string
	offset, bytes int64
}

// An object identifies the source of a download.
type object struct {
	name    string
	inline  head.Inline // its bytes, if the head carries them
	spilled bool        // it is on the local disk, and not in the bucket
	// namedBy reports whether a newer manifest still needs the object. It tells damage from
	// deletion when the object is not found.
	namedBy func(context.Context, head.Manifest) bool
}

// download reads and checks a range of o, with retries, perhaps into buffer.
func (a *Archive) download(ctx context.Context, o object, offset, bytes int64, buffer []byte) (data []byte, sections []section, err error) {
	// Bytes can also be corrupted in transit, so a corrupt range is downloaded a second time.
	for range 2 {
		err = a.retry(ctx, func() (err error) {
			data, err = a.read(bucket.WithBuffer(ctx, buffer), o, offset, bytes)
			return err
		})
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			return nil, nil, a.explainMissing(ctx, o)
		case err != nil:
			return nil, nil, fmt.Errorf("get %s: %w", o.name, err)
		case int64(len(data)) < bytes:
			err = fmt.Errorf("%w: truncated", codec.ErrCorrupt)
		default:
			sections, err = splitSections(o.name, offset, data)
		}
		if !errors.Is(err, codec.ErrCorrupt) {
			return data, sections, err
		}
	}
	return nil, nil, a.damaged(o.name, err)
}

// downloads tracks the downloads in flight, so that concurrent readers can share them.
type downloads struct {
	mu       sync.Mutex
	inFlight map[extent]*sharedDownload
}

type sharedDownload struct {
	done      chan struct{} // closed once the other fields are set
	sections  []section
	err       error
	abandoned bool // the context of the call that started it ended, so a waiter must try again
}

// share runs download unless another call is already running it for e, and
// returns the result either way.
func (a *Archive) share(ctx context.Context, e extent, download func() ([]section, error)) ([]section, error) {
	if a.opts.Parallelism == 1 {
		return download()
	}
	all := &a.downloads
	for {
		all.mu.Lock()
		d, joined := all.inFlight[e]
		if !joined {
			if all.inFlight == nil {
				all.inFlight = make(map[extent]*sharedDownload)
			}
			d = &sharedDownload{done: make(chan struct{})}
			all.inFlight[e] = d
		}
		all.mu.Unlock()

		if !joined {
			var release func()
			release, d.err = a.grow(ctx, a.fetching, e.bytes)
			if d.err == nil {
				d.sections, d.err = download()
				release()
			}
			d.abandoned = d.err != nil && ctx.Err() != nil
			all.mu.Lock()
			delete(all.inFlight, e)
			all.mu.Unlock()
			close(d.done)
			return d.sections, d.err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-d.done:
			if !d.abandoned {
				return d.sections, d.err
			}
		}
	}
}

// fetch is like download, but concurrent calls for the same range share one request.
func (a *Archive) fetch(ctx context.Context, o object, offset, bytes int64) ([]section, error) {
	return a.share(ctx, extent{o.name, offset, bytes}, func() ([]section, error) {
		_, sections, err := a.download(ctx, o, offset, bytes, nil)
		return sections, err
	})
}

// fetchCached is fetch through the disk cache.
func (a *Archive) fetchCached(ctx context.Context, o object, offset, bytes int64) ([]section, error) {
	e := extent{o.name, offset, bytes}
	return a.share(ctx, e, func() ([]section, error) {
		if sections := a.cached(e, e); sections != nil {
			return sections, nil
		}
		data, sections, err := a.download(ctx, o, offset, bytes, nil)
		if err == nil && !o.spilled {
			a.cache.write(e, data)
		}
		return sections, err
	})
}

// cached returns the sections of want, which lies inside the extent within. It returns nil
// unless the disk cache has an intact copy of them.
func (a *Archive) cached(within, want extent) []section {
	data := a.cache.read(within, want)
	if data == nil {
		return nil
	}
	sections, _ := splitSections(want.name, want.offset, data)
	return sections
}
