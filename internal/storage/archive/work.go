package archive

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/codec"
)

const (
	// With these a request is given up after about five seconds of waiting.
	attemptsMax  = 8
	firstBackoff = 40 * time.Millisecond
	backoffMax   = firstBackoff << (attemptsMax - 2)
	// A restore waits about five minutes, and then starts over from a newer head.
	restoreAttemptsMax = 15 * attemptsMax
	// One stall may be a connection's fault. A second is taken for the bucket's, under WithFewStalls.
	stallsMax = 2

	progressInterval = 2 * time.Second
)

// transient reports whether trying again might get past err.
func transient(err error) bool {
	if IsDamage(err) {
		return false
	}
	for _, lasting := range []error{
		ErrGone, ErrSpillTrimmed, ErrNotRetained, ErrAmbiguous, ErrHeadMoved, ErrWrongBucket, bucket.ErrNotFound, bucket.ErrNoBucket,
		bucket.ErrConditionFailed, codec.ErrCorrupt, codec.ErrUnknownVersion, errors.ErrUnsupported,
	} {
		if errors.Is(err, lasting) {
			return false
		}
	}
	return true
}

// Retry calls attempt until it succeeds, fails for good or has had its chances.
// Under a context from withRestoreRetries it has many more. It gives up early if ctx carries a guard that has closed.
func (a *Archive) Retry(ctx context.Context, attempt func() error) error {
	for n, stalls := 1, 0; ; n++ {
		err := attempt()
		if err == nil || !transient(err) || ctx.Err() != nil || bucket.CheckGuard(ctx) != nil || ctx.Value(noRetriesKey{}) != nil {
			return err
		}
		if errors.Is(err, bucket.ErrStalled) && ctx.Value(fewStallsKey{}) != nil {
			if stalls++; stalls == stallsMax {
				return err
			}
		}
		if n%attemptsMax == 0 {
			if ctx.Value(restoreRetriesKey{}) == nil || n == restoreAttemptsMax {
				return err
			}
			a.opts.Logger.Warn("restore is held up", "error", err)
		}
		if err := a.opts.Sleep(ctx, min(firstBackoff<<min(n-1, attemptsMax), backoffMax)); err != nil {
			return err
		}
	}
}

type restoreRetriesKey struct{}

// WithRestoreRetries is for a restore. If one request gave up, all that the others had
// downloaded would be lost, and on a slow link that may have taken many minutes.
func WithRestoreRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreRetriesKey{}, true)
}

type fewStallsKey struct{}

// WithFewStalls is for a caller that cannot wait the minutes that all its attempts would take at a silent bucket.
func WithFewStalls(ctx context.Context) context.Context {
	return context.WithValue(ctx, fewStallsKey{}, true)
}

type noRetriesKey struct{}

// withoutRetries is for a request that can be done without. If it hangs, each attempt holds up its caller's other work.
func withoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesKey{}, true)
}

// isHurried reports whether ctx's caller would rather fail than wait minutes for a request.
func isHurried(ctx context.Context) bool {
	return ctx.Value(noRetriesKey{}) != nil || ctx.Value(fewStallsKey{}) != nil
}

// start runs job beside its caller or, with a Parallelism of 1, before it returns.
func (a *Archive) start(group *sync.WaitGroup, job func()) {
	if a.opts.Parallelism == 1 {
		job()
	} else {
		group.Go(job)
	}
}

// pipeline is [ordered.Run] within Parallelism and TransferBytes.
func pipeline[I, R any](ctx context.Context, a *Archive, items []I, weigh func(I) int64,
	work func(context.Context, I) (R, error), use func(R) error) error {
	return ordered.Run(ctx, ordered.Limits{Items: a.opts.Parallelism, Weight: a.opts.TransferBytes}, items, weigh, work, use)
}

// collect is a pipeline whose results are all kept.
func collect[I, R any](ctx context.Context, a *Archive, items []I, work func(context.Context, I) (R, error)) ([]R, error) {
	results := make([]R, 0, len(items))
	err := pipeline(ctx, a, items, nil, work, func(r R) error {
		results = append(results, r)
		return nil
	})
	return results, err
}

func (a *Archive) putWithRetries(ctx context.Context, name string, data []byte) error {
	return a.Retry(ctx, func() error { return a.put(bucket.WithRepeats(ctx), name, data) })
}

// freeList holds memory that is done with, so that gigabytes can pass through it
// and leave no garbage.
type freeList[T any] chan T

// get returns a spare, or the zero T.
func (s freeList[T]) get() (spare T) {
	select {
	case spare = <-s:
	default:
	}
	return spare
}

func (s freeList[T]) keep(spare T) {
	select {
	case s <- spare:
	default:
	}
}

// buffers are the memory that one call downloads into.
type buffers struct {
	spares freeList[[]byte]
	// A spare of up to shareBytes may be used for anything. If a larger one were used
	// for something small, all of them would in time be as large as the largest object.
	shareBytes int64
}

func (a *Archive) newBuffers() buffers {
	return buffers{make(freeList[[]byte], a.opts.Parallelism), a.opts.TransferBytes / int64(a.opts.Parallelism)}
}

// get returns a buffer with room for so many bytes.
func (b buffers) get(bytes int64) []byte {
	spare := b.spares.get()
	if room := int64(cap(spare)); bytes <= room && room <= max(b.shareBytes, 2*bytes) {
		return spare
	}
	return make([]byte, bytes+min(bytes/8, b.shareBytes)) // the next may be a little larger
}

func (b buffers) put(buffer []byte) { b.spares.keep(buffer) }

// progress logs how far a long job has come, every couple of seconds.
type progress struct {
	opts        *Options
	job         string
	done, total int
	logged      time.Time
}

func (a *Archive) newProgress(job string, total int) *progress {
	return &progress{opts: &a.opts, job: job, total: total, logged: a.opts.Now()}
}

func (p *progress) advance() { p.reach(p.done + 1) }

func (p *progress) reach(done int) {
	p.done = done
	if now := p.opts.Now(); now.Sub(p.logged) >= progressInterval {
		p.logged = now
		p.opts.Logger.Info(p.job, "objects", p.done, "of", p.total)
	}
}
