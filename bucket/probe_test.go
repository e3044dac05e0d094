package bucket_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

func open(t testing.TB, url string) bucket.Bucket {
	b, err := s3.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func wantEmpty(t *testing.T, b bucket.Bucket) {
	t.Helper()
	if left, err := b.List(t.Context(), ""); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestProbeRefusesAMissingBucket(t *testing.T) {
	url := strings.Replace(emulatortest.Start(t, emulator.Settings{}).URL("p"), "//cairn", "//missing", 1)
	if err := bucket.Probe(t.Context(), open(t, url)); !errors.Is(err, bucket.ErrNoBucket) {
		t.Fatalf("got %v", err)
	}
}

func TestProbeRefusesAStoreWithBrokenConditions(t *testing.T) {
	for _, conditions := range []emulator.Conditions{emulator.ConditionsIgnored, emulator.ConditionsRacy} {
		t.Run(string(conditions), func(t *testing.T) {
			t.Parallel()
			settings := emulator.Settings{Conditions: conditions, PutLatency: emulator.Exactly(500 * time.Millisecond)}
			b := open(t, emulatortest.Start(t, settings).URL("p"))
			if err := bucket.Probe(t.Context(), b); !errors.Is(err, bucket.ErrUnsafe) {
				t.Errorf("got %v", err)
			}
			wantEmpty(t, b)
		})
	}
}

func TestManyProbesAtOnceRideOutTheEmulatorsDefaults(t *testing.T) {
	t.Parallel()
	store := emulatortest.Start(t, emulator.Defaults())
	b := open(t, store.URL("p"))
	var probes sync.WaitGroup
	for range 100 {
		probes.Go(func() {
			if err := bucket.Probe(t.Context(), b); err != nil {
				t.Error(err)
			}
		})
	}
	probes.Wait()
	if counters, err := store.Counters(t.Context()); err != nil || counters.StoredBytes != 0 {
		t.Errorf("%d bytes left behind, %v", counters.StoredBytes, err)
	}
}

// A quirky bucket passes its puts through a function.
type quirky struct {
	bucket.Bucket
	quirk quirk
}

type quirk func(cond bucket.Condition, put func(bucket.Condition) (string, error)) (string, error)

func (q quirky) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	return q.quirk(cond, func(cond bucket.Condition) (string, error) { return q.Bucket.Put(ctx, name, data, cond) })
}

func TestProbeJudgesOnlyOnProof(t *testing.T) {
	type put = func(bucket.Condition) (string, error)
	errLost := errors.New("no answer")
	loseAnswers := func(outcome error, count int) quirk {
		var mu sync.Mutex
		return func(cond bucket.Condition, put put) (string, error) {
			mu.Lock()
			defer mu.Unlock()
			etag, err := put(cond)
			if errors.Is(err, outcome) && count > 0 {
				count--
				return "", errLost
			}
			return etag, err
		}
	}
	repeatWinner := func(nth int32) quirk { // as nginx does when it loses an answer
		var winners atomic.Int32
		return func(cond bucket.Condition, put put) (string, error) {
			etag, err := put(cond)
			if err == nil && winners.Add(1) == nth {
				return put(cond)
			}
			return etag, err
		}
	}
	for name, c := range map[string]struct {
		quirk quirk
		want  error
	}{
		"some winners unanswered":    {loseAnswers(nil, 3), nil},
		"all winners unanswered":     {loseAnswers(nil, 1000), errLost},
		"some losers unanswered":     {loseAnswers(bucket.ErrConditionFailed, 12), nil},
		"all losers unanswered":      {loseAnswers(bucket.ErrConditionFailed, 1000), errLost},
		"a first winner sent again":  {repeatWinner(1), nil},
		"a second winner sent again": {repeatWinner(2), nil},
		"If-Match ignored": {func(cond bucket.Condition, put put) (string, error) {
			return put(bucket.Condition{Absent: cond.Absent})
		}, bucket.ErrUnsafe},
		"If-None-Match ignored": {func(cond bucket.Condition, put put) (string, error) {
			return put(bucket.Condition{ETag: cond.ETag})
		}, bucket.ErrUnsafe},
		"If-Match never matches": {func(cond bucket.Condition, put put) (string, error) {
			etag, err := put(cond)
			return "not " + etag, err
		}, bucket.ErrUnsafe},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := quirky{memory.New(time.Now), c.quirk}
				if err := bucket.Probe(t.Context(), b); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
				wantEmpty(t, b)
			})
		})
	}
}

func BenchmarkProbeWithTheEmulatorsDefaults(b *testing.B) {
	store := open(b, emulatortest.Start(b, emulator.Defaults()).URL("p"))
	for b.Loop() {
		if err := bucket.Probe(b.Context(), store); err != nil {
			b.Fatal(err)
		}
	}
}

// It takes one write a second to a name, and tests one of the two conditions well before it writes.
func TestProbeRacesAlsoWhereItsPutsAreThrottled(t *testing.T) {
	for name, c := range map[string]struct {
		racy      func(bucket.Condition) bool
		busyUntil time.Duration
		want      error
	}{
		"sound":                        {func(bucket.Condition) bool { return false }, 0, nil},
		"sound, and busy at first":     {func(bucket.Condition) bool { return false }, 200 * time.Millisecond, nil},
		"If-Match":                     {func(c bucket.Condition) bool { return c.ETag != "" }, 0, bucket.ErrUnsafe},
		"If-None-Match, busy at first": {func(c bucket.Condition) bool { return c.Absent }, 200 * time.Millisecond, bucket.ErrUnsafe},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := throttled{memory.New(time.Now), c.racy, time.Now().Add(c.busyUntil)}
				if err := bucket.Probe(t.Context(), b); !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
				wantEmpty(t, b)
			})
		})
	}
}

type throttled struct {
	bucket.Bucket
	racy      func(bucket.Condition) bool
	busyUntil time.Time
}

func (b throttled) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	listed, _ := b.List(ctx, name)
	if time.Now().Before(b.busyUntil) || len(listed) > 0 && listed[0].Name == name && time.Since(listed[0].Modified) < time.Second {
		return "", bucket.ErrThrottled
	}
	if _, etag, _ := b.Get(ctx, name); b.racy(cond) && cond.Holds(etag) {
		cond = bucket.Condition{}
	}
	time.Sleep(10 * time.Millisecond)
	return b.Bucket.Put(ctx, name, data, cond)
}
