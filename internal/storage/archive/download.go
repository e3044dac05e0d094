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

// An extent is a run of whole sections of an object. Zero bytes means all of it.
type extent struct {
	name          string
	offset, bytes int64
}

// An object is what a download needs to know of its source.
type object struct {
	name    string
	inline  head.Inline // its bytes, if the head carries them
	spilled bool        // it is on the local disk, and not in the bucket
	// namedBy reports whether a newer manifest still needs it.
	namedBy func(context.Context, head.Manifest) bool
}

// download reads and checks a range of o, with retries, perhaps into buffer.
func (a *Archive) download(ctx context.Context, o object, offset, bytes int64, buffer []byte) (data []byte, sections []section, err error) {
	// Bytes can also go bad on the way, so corruption gets a second look.
	for range 2 {
		err = a.Retry(ctx, func() (err error) {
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
			sections, err = splitSections(a.opts.Keys, o.name, offset, data)
		}
		if !errors.Is(err, codec.ErrCorrupt) {
			return data, sections, err
		}
	}
	return nil, nil, a.damaged(o.name, err)
}

// downloads are those in flight that other readers may join.
type downloads struct {
	mu       sync.Mutex
	inFlight map[extent]*sharedDownload
}

type sharedDownload struct {
	done      chan struct{} // closed once the rest is set
	sections  []section
	err       error
	abandoned bool // its starter's context ended
}

// share runs download unless another call is already running it for e, and
// returns the result either way.
func (a *Archive) share(ctx context.Context, o object, e extent, download func(object) ([]section, error)) ([]section, error) {
	if a.opts.Parallelism == 1 {
		return download(o)
	}
	for all := &a.downloads; ; {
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
			release, d.err = a.fetching.acquire(ctx, e.bytes)
			if d.err == nil {
				// To tell why o is missing may take another download, which must not wait for this one's budget.
				release = sync.OnceFunc(release)
				d.sections, d.err = download(o.beforeExplaining(release))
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

func (o object) beforeExplaining(first func()) object {
	namedBy := o.namedBy
	o.namedBy = func(ctx context.Context, m head.Manifest) bool {
		first()
		return namedBy(ctx, m)
	}
	return o
}

// fetch is download for concurrent readers, who share the request.
func (a *Archive) fetch(ctx context.Context, o object, offset, bytes int64) ([]section, error) {
	return a.share(ctx, o, extent{o.name, offset, bytes}, func(o object) ([]section, error) {
		_, sections, err := a.download(ctx, o, offset, bytes, nil)
		return sections, err
	})
}

// fetchCached is fetch through the disk cache.
func (a *Archive) fetchCached(ctx context.Context, o object, offset, bytes int64) ([]section, error) {
	e := extent{o.name, offset, bytes}
	return a.share(ctx, o, e, func(o object) ([]section, error) {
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

// cached returns want if the cache has a sound copy, inside within, or else nil.
func (a *Archive) cached(within, want extent) []section {
	data := a.cache.read(within, want)
	if data == nil {
		return nil
	}
	sections, _ := splitSections(a.opts.Keys, want.name, want.offset, data)
	return sections
}
