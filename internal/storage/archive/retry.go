package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// With these limits, a request is abandoned after about five seconds of backoff in total.
	attemptsMax  = 8
	firstBackoff = 40 * time.Millisecond
	backoffMax   = firstBackoff << (attemptsMax - 2)
	// A restore retries a request for about five minutes, and then starts over from a newer
	// head.
	restoreAttemptsMax = 15 * attemptsMax
)

// transient reports whether a retry might succeed after err.
func transient(err error) bool {
	if isDamage(err) {
		return false
	}
	for _, lasting := range []error{
		ErrGone, ErrSpillTrimmed, ErrNotRetained, ErrHeadMoved, bucket.ErrNotFound, bucket.ErrNoBucket,
		bucket.ErrConditionFailed, codec.ErrCorrupt, codec.ErrUnknownVersion,
	} {
		if errors.Is(err, lasting) {
			return false
		}
	}
	return true
}

// retry calls attempt until it succeeds, fails permanently, or has failed attemptsMax
// times. Under a context from withRestoreRetries the limit is restoreAttemptsMax. It
// stops early if the guard in ctx has closed (see bucket.WithGuard). If ctx ends
// between two attempts, it returns ctx's error.
func (a *Archive) retry(ctx context.Context, attempt func() error) error {
	var interrupted error
	backoff := wait.Backoff{First: firstBackoff, Max: backoffMax, Sleep: func(ctx context.Context, d time.Duration) error {
		interrupted = a.opts.Sleep(ctx, d)
		return interrupted
	}}
	err := backoff.Retry(ctx, attempt, func(err error, attempts int) bool {
		switch {
		case !transient(err) || ctx.Err() != nil || bucket.CheckGuard(ctx) != nil:
			return false
		case attempts%attemptsMax != 0:
			return true
		case ctx.Value(restoreRetriesKey{}) == nil || attempts == restoreAttemptsMax:
			return false
		}
		a.opts.Logger.Warn("restore is waiting for the bucket", "error", err)
		return true
	})
	return cmp.Or(interrupted, err)
}

type restoreRetriesKey struct{}

// withRestoreRetries returns a context under which requests are retried for much longer. If
// one request of a restore gave up, everything that the others had downloaded would be lost,
// which on a slow link may be many minutes of work.
func withRestoreRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, restoreRetriesKey{}, true)
}

func (a *Archive) putWithRetries(ctx context.Context, name string, data []byte) error {
	return a.retry(ctx, func() error { return a.put(ctx, name, data) })
}

func (a *Archive) getWithRetries(ctx context.Context, name string) (data []byte, err error) {
	err = a.retry(ctx, func() (err error) {
		data, _, err = a.bucket.Get(ctx, name)
		return err
	})
	return data, err
}

func (a *Archive) putHeadWithRetries(ctx context.Context, h head.Head, over string) error {
	return a.retry(ctx, func() error {
		_, err := a.PutHead(ctx, h, over)
		return err
	})
}
