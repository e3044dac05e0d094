// Package check finds out whether a store is safe for Cairn, and how quick it is.
// It works under probes/, so it can run beside a cluster, and deletes what it puts.
package check

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/internal/remote"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// The two together are under a minute.
	timeout, cleanUpTimeout = 45 * time.Second, 12 * time.Second
	// The tests that repeat stop after so many rounds, or begin no more after roundsTime.
	probesMax, cyclesMax = 100, 40
	roundsTime           = 6 * time.Second
	parallelism          = 8

	smallBytes, largeBytes = 4 << 10, 8 << 20
	// A link that moves less than largeBytes in transferTimeout is only called slow.
	transferTimeout = 8 * time.Second
	// attemptsMax rides out the errors that any store has now and then.
	attemptsMax, retryPause = 4, 100 * time.Millisecond
)

// Run writes a line to out for each test. The endpoints are one bucket, by at least one address. It returns nil
// if that seems safe, [bucket.ErrUnsafe] if it is shown not to be, and any other error if it could not tell.
func Run(ctx context.Context, out io.Writer, endpoints ...bucket.Bucket) (err error) {
	c := &checker{out: out, prefix: "probes/check-" + rand.Text() + "/"}
	written := new(sync.Map)
	for _, b := range endpoints {
		c.endpoints = append(c.endpoints, folder{b, c.prefix, written})
	}
	c.Bucket = c.endpoints[0]
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the store is too slow to be checked in %v", timeout))
	defer cancel()
	if err := c.rights(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.cleanUp(context.WithoutCancel(ctx))) }()
	for _, test := range []func(context.Context) error{c.sameBucket, c.consistency, c.races, c.checksums, c.oneName, c.lifecycle, c.throughput} {
		if err := test(ctx); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	return nil
}

type checker struct {
	bucket.Bucket // the first endpoint
	endpoints     []bucket.Bucket
	prefix        string
	out           io.Writer
}

func (c *checker) say(topic, format string, args ...any) {
	fmt.Fprintf(c.out, "%-12s %s\n", topic, fmt.Sprintf(format, args...))
}

// rights comes before any put, which could not be taken back without them.
func (c *checker) rights(ctx context.Context) error {
	if _, err := list(ctx, c, ""); err != nil {
		return err
	}
	if _, err := get(ctx, c, "none"); !errors.Is(err, bucket.ErrNotFound) {
		return cmp.Or[error](err, unsafe("a get found an object that nobody put"))
	}
	return bucket.CheckRights(ctx, c)
}

func (c *checker) sameBucket(ctx context.Context) error {
	if err := put(ctx, c, "mark", nil); err != nil {
		return err
	}
	for _, other := range c.endpoints[1:] {
		if _, err := get(ctx, other, "mark"); errors.Is(err, bucket.ErrNotFound) {
			return unsafe("what was put by one URL is missing by another, so they are two buckets, or one lags")
		} else if err != nil {
			return err
		}
	}
	c.say("rights", "ok: get, put, list and delete")
	return nil
}

// consistency takes objects through their lives, and looks after each step, by another endpoint if there is one.
func (c *checker) consistency(ctx context.Context) error {
	var took [3][cyclesMax]time.Duration // of puts, gets and listings
	done, err := repeat(ctx, cyclesMax, func(i int) error {
		name, writer, reader := fmt.Sprintf("cycle/%d/x", i), c.endpoints[i%len(c.endpoints)], c.endpoints[(i+1)%len(c.endpoints)]
		for _, want := range [][]byte{random(smallBytes), random(smallBytes + 1), nil} {
			var err error
			if want == nil {
				err = retry(ctx, nil, func() error { return writer.Delete(ctx, name) })
			} else {
				err = retry(ctx, &took[0][i], func() error { _, err := writer.Put(ctx, name, want, bucket.Condition{}); return err })
			}
			if err != nil {
				return err
			}
			// Side by side, so that neither gives the other time to catch up.
			var looks errgroup.Group
			looks.Go(func() error { return wantListed(ctx, &took[2][i], reader, name, want) })
			looks.Go(func() error { return wantRead(ctx, &took[1][i], reader, name, want) })
			if err := looks.Wait(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.say("consistency", "ok: each of %d puts and deletes was seen at once", 3*done)
	for i, operation := range []string{"put 4 KiB", "get 4 KiB", "list"} {
		times := slices.Sorted(slices.Values(took[i][:done]))
		c.say(operation, "median %v, slowest %v", times[done/2].Round(10*time.Microsecond), times[done-1].Round(10*time.Microsecond))
	}
	return nil
}

// wantRead takes a nil want for no object.
func wantRead(ctx context.Context, took *time.Duration, b bucket.Bucket, name string, want []byte) error {
	var got []byte
	if want == nil {
		took = nil
	}
	err := retry(ctx, took, func() (err error) { got, _, err = b.Get(ctx, name); return err })
	switch {
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		return err
	case !bytes.Equal(got, want):
		return unsafe("a get did not show the last put or delete")
	case want == nil:
		return nil
	}
	if err = retry(ctx, nil, func() (err error) { got, err = b.GetRange(ctx, name, 100, 200); return err }); err == nil && !bytes.Equal(got, want[100:300]) {
		return unsafe("a get of a range gave other bytes")
	}
	return err
}

func wantListed(ctx context.Context, took *time.Duration, b bucket.Bucket, name string, want []byte) error {
	var listed []bucket.Object
	if err := retry(ctx, took, func() (err error) { listed, err = b.List(ctx, name[:len(name)-1]); return err }); err != nil {
		return err
	}
	if len(listed) != min(len(want), 1) || want != nil && (listed[0].Bytes != int64(len(want)) || listed[0].Modified.IsZero()) {
		return unsafe("a listing did not show the last put or delete, with its size and time")
	}
	return nil
}

func (c *checker) races(ctx context.Context) error {
	done, err := repeat(ctx, probesMax, func(int) error { return bucket.Probe(ctx, c, c.endpoints[1:]...) })
	if err == nil {
		c.say("conditions", "ok: each of %d races had one winner", 2*done)
	}
	return err
}

// checksums passes a store that tests none, since TLS does that too.
func (c *checker) checksums(ctx context.Context) error {
	data, refusals := random(smallBytes), 0
	for attempt := range attemptsMax {
		name := fmt.Sprint("garbled/", attempt)
		_, err := c.Put(remote.WithGarbling(ctx, smallBytes/2), name, data, bucket.Condition{})
		if remote.Status(err)/100 == 4 && !errors.Is(err, bucket.ErrThrottled) {
			refusals++ // which may have had another, passing cause
			continue
		}
		if got, _ := get(ctx, c, name); bytes.Equal(got, data) {
			return nil // there is no wire on which it could change
		} else if got != nil {
			c.say("checksums", "WARNING: a put that changed on the way was stored, which can lose a write. Reach this store only by https")
			return nil
		}
	}
	if refusals > 1 {
		c.say("checksums", "ok: a put that changed on the way was refused")
	} else {
		c.say("checksums", "ok: no put that changed on the way was stored")
	}
	return ctx.Err()
}

func (c *checker) oneName(ctx context.Context) error {
	const puts = 5
	for range puts {
		if _, err := c.Put(ctx, "often", random(smallBytes), bucket.Condition{}); errors.Is(err, bucket.ErrThrottled) {
			c.say("one name", "limited: a failover takes a second or two longer, and a node that confirms through the bucket takes two seconds for each write")
			return nil
		}
	}
	c.say("one name", "ok: none of %d puts in a row was throttled", puts)
	return ctx.Err()
}

func (c *checker) throughput(ctx context.Context) error {
	const transfers = 4
	data := random(largeBytes)
	for _, step := range []struct {
		topic    string
		transfer func(ctx context.Context, name string) error
	}{
		{"upload", func(ctx context.Context, name string) error { return put(ctx, c, name, data) }},
		{"download", func(ctx context.Context, name string) error {
			got, err := get(ctx, c, name)
			if err == nil && !bytes.Equal(got, data) {
				return unsafe("a large object came back changed")
			}
			return err
		}},
	} {
		limited, cancel := context.WithTimeout(ctx, transferTimeout)
		began := time.Now()
		_, err := repeat(limited, transfers, func(i int) error { return step.transfer(limited, fmt.Sprint("large/", i)) })
		took, late := time.Since(began), errors.Is(limited.Err(), context.DeadlineExceeded)
		cancel()
		switch rate := transfers * largeBytes / 1e6 / took.Seconds(); {
		case err == nil:
			c.say(step.topic, "%.0f MB/s, in %d objects of %d MiB at once", rate, transfers, largeBytes>>20)
		case late && !errors.Is(err, bucket.ErrUnsafe):
			c.say(step.topic, "under %.0f MB/s", rate)
			return nil
		default:
			return err
		}
	}
	return nil
}

// cleanUp goes by a listing, since a put that failed may have landed, and by what was put, since a listing may lag.
func (c *checker) cleanUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, cleanUpTimeout)
	defer cancel()
	for {
		listed, err := list(ctx, c, "")
		names := c.Bucket.(folder).leftOver()
		for _, o := range listed {
			names = append(names, o.Name)
		}
		if err == nil && len(names) == 0 {
			return nil
		}
		slices.Sort(names)
		var deletes errgroup.Group
		deletes.SetLimit(4 * parallelism)
		for _, name := range slices.Compact(names) {
			deletes.Go(func() error { return retry(ctx, nil, func() error { return c.Delete(ctx, name) }) })
		}
		if err = cmp.Or(deletes.Wait(), err); err != nil {
			return fmt.Errorf("objects may be left under %s, which are safe to delete: %w", c.prefix, err)
		}
	}
}

func put(ctx context.Context, b bucket.Bucket, name string, data []byte) error {
	return retry(ctx, nil, func() error { _, err := b.Put(ctx, name, data, bucket.Condition{}); return err })
}

func get(ctx context.Context, b bucket.Bucket, name string) (data []byte, err error) {
	err = retry(ctx, nil, func() error { data, _, err = b.Get(ctx, name); return err })
	return data, err
}

func list(ctx context.Context, b bucket.Bucket, prefix string) (listed []bucket.Object, err error) {
	err = retry(ctx, nil, func() error { listed, err = b.List(ctx, prefix); return err })
	return listed, err
}

// retry sets took, if that is not nil and still zero, to the time of the attempt that succeeds.
func retry(ctx context.Context, took *time.Duration, attempt func() error) error {
	for n := 1; ; n++ {
		var began time.Time
		err := bucket.Patiently(ctx, func() error { began = time.Now(); return attempt() })
		if err == nil && took != nil && *took == 0 {
			*took = time.Since(began)
		}
		for _, final := range []error{nil, bucket.ErrNotFound, bucket.ErrNoBucket, bucket.ErrDenied} {
			if errors.Is(err, final) {
				return err
			}
		}
		if n == attemptsMax || wait.Sleep(ctx, retryPause) != nil {
			return err
		}
	}
}

// repeat runs rounds 0, 1 and so on, several at a time and at least one, and returns how many.
func repeat(ctx context.Context, roundsMax int, round func(i int) error) (int, error) {
	var group errgroup.Group
	var failed atomic.Bool
	group.SetLimit(parallelism)
	done := 0
	for began := time.Now(); done < roundsMax && time.Since(began) < roundsTime && !failed.Load(); done++ {
		i := done
		group.Go(func() error {
			err := round(i)
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return done, group.Wait()
}

// An unsafe is a proof of some other fault than in conditional puts.
type unsafe string

func (u unsafe) Error() string        { return string(u) + ": Cairn cannot run safely on this store" }
func (u unsafe) Is(target error) bool { return target == bucket.ErrUnsafe }

func random(bytes int) []byte {
	data := make([]byte, bytes)
	rand.Read(data)
	return data
}
