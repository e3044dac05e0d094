// Package buckettest is the contract of [bucket.Bucket] as a test suite, which
// every backend and every store must pass.
package buckettest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

// Run checks the contract. Each call of open must return an empty bucket that
// injects no faults and tells the real time.
func Run(t *testing.T, open func(*testing.T) bucket.Bucket) {
	for name, claim := range map[string]func(subject){
		"GetReturnsWhatWasPut":           getReturnsWhatWasPut,
		"MissingObjectIsNotFound":        missingObjectIsNotFound,
		"RangeIsCutAtTheEnd":             rangeIsCutAtTheEnd,
		"FailedConditionChangesNothing":  failedConditionChangesNothing,
		"ConditionalPutsLoseNoIncrement": conditionalPutsLoseNoIncrement,
		"ReadersNeverSeePartOfAPut":      readersNeverSeePartOfAPut,
		"ListIsSortedAndExact":           listIsSortedAndExact,
		"ListGoesBeyondOnePage":          listGoesBeyondOnePage,
		"GuardStopsWritesAndNotReads":    guardStopsWritesAndNotReads,
		"ProbePassesAndLeavesNothing":    probePassesAndLeavesNothing,
	} {
		t.Run(name, func(t *testing.T) {
			s := subject{t, t.Context(), patient{open(t)}}
			defer s.empty()
			claim(s)
		})
	}
}

// parallelism is the most requests that the suite has in flight.
const parallelism = 16

var always, absent = bucket.Condition{}, bucket.Condition{Absent: true}

// A patient bucket waits for a store that takes only one write a second to a name.
type patient struct{ bucket.Bucket }

func (p patient) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (etag string, err error) {
	for {
		// A put that was throttled has changed nothing, so the outcome is that of the last attempt.
		if etag, err = p.Bucket.Put(ctx, name, data, cond); !errors.Is(err, bucket.ErrThrottled) || wait.Sleep(ctx, patience) != nil {
			return etag, err
		}
	}
}

func (p patient) Delete(ctx context.Context, name string) error {
	return bucket.Patiently(ctx, func() error { return p.Bucket.Delete(ctx, name) })
}

const patience = 250 * time.Millisecond

// A subject is a bucket under test.
type subject struct {
	*testing.T
	ctx context.Context
	b   patient
}

func (s subject) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s subject) wantError(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("got error %v, want %v", err, want)
	}
}

func (s subject) put(name string, data []byte, cond bucket.Condition) string {
	s.Helper()
	etag, err := s.b.Put(s.ctx, name, data, cond)
	s.must(err)
	return etag
}

func (s subject) wantObject(name string, want []byte, wantETag string) {
	s.Helper()
	data, etag, err := s.b.Get(s.ctx, name)
	s.must(err)
	if !bytes.Equal(data, want) || etag != wantETag || etag == "" {
		s.Fatalf("%s holds %.20q with ETag %q, want %.20q with %q", name, data, etag, want, wantETag)
	}
}

func (s subject) list(prefix string) (names []string) {
	s.Helper()
	objects, err := s.b.List(s.ctx, prefix)
	s.must(err)
	for _, o := range objects {
		names = append(names, o.Name)
	}
	return names
}

func (s subject) wantList(prefix string, want ...string) {
	s.Helper()
	if got := s.list(prefix); !slices.Equal(got, want) {
		s.Fatalf("listing %q gave %q, want %q", prefix, got, want)
	}
}

// inParallel calls f with each of 0 to n-1.
func (s subject) inParallel(n int, f func(i int) error) {
	s.Helper()
	var group errgroup.Group
	group.SetLimit(parallelism)
	for i := range n {
		group.Go(func() error { return f(i) })
	}
	s.must(group.Wait())
}

func (s subject) empty() {
	names := s.list("")
	s.inParallel(len(names), func(i int) error { return s.b.Delete(s.ctx, names[i]) })
}

func getReturnsWhatWasPut(s subject) {
	for _, name := range []string{"head", "a/b/c", "odd/ +%2F&=?#<é>"} {
		for _, size := range []int{0, 1, 3 << 20} {
			data := make([]byte, size)
			rand.Read(data)
			lent := bytes.Clone(data)
			etag := s.put(name, lent, always)
			clear(lent)
			s.wantObject(name, data, etag)
		}
		s.wantList(name, name)
		s.wantListedETag(name)
	}
}

func missingObjectIsNotFound(s subject) {
	s.put("x", []byte("x"), always)
	s.must(s.b.Delete(s.ctx, "x"))
	s.must(s.b.Delete(s.ctx, "x"))
	_, _, err := s.b.Get(s.ctx, "x")
	s.wantError(err, bucket.ErrNotFound)
	_, err = s.b.GetRange(s.ctx, "x", 0, 1)
	s.wantError(err, bucket.ErrNotFound)
	s.wantList("")
}

func rangeIsCutAtTheEnd(s subject) {
	s.put("x", []byte("0123456789"), always)
	for _, c := range []struct {
		offset, length int64
		want           string
	}{{0, 1, "0"}, {3, 4, "3456"}, {0, 10, "0123456789"}, {8, 5, "89"}, {9, math.MaxInt64, "9"}, {10, 1, ""}, {99, 1, ""}} {
		if got, err := s.b.GetRange(s.ctx, "x", c.offset, c.length); err != nil || string(got) != c.want {
			s.Errorf("%d bytes from %d are %q, %v; want %q", c.length, c.offset, got, err, c.want)
		}
	}
	if _, err := s.b.GetRange(s.ctx, "x", 3, 0); err == nil {
		s.Error("a range of no bytes was accepted")
	}
}

func failedConditionChangesNothing(s subject) {
	first := s.put("x", []byte("first"), absent)
	second := s.put("x", []byte("second"), bucket.Condition{ETag: first})
	for _, cond := range []bucket.Condition{absent, {ETag: first}} {
		_, err := s.b.Put(s.ctx, "x", []byte("third"), cond)
		s.wantError(err, bucket.ErrConditionFailed)
		s.wantObject("x", []byte("second"), second)
	}
	_, err := s.b.Put(s.ctx, "missing", []byte("third"), bucket.Condition{ETag: second})
	s.wantError(err, bucket.ErrConditionFailed)
	s.wantList("", "x")
}

// Rivals append their marks to one object. Stores may answer a loser with 409 or
// 500, so a mark of unknown outcome may be there or not.
func conditionalPutsLoseNoIncrement(s subject) {
	const rivals, winsEach, triesMax = 8, 10, 2000
	s.put("x", nil, absent)
	var won, lost [rivals][]string
	s.inParallel(rivals, func(rival int) (err error) {
		for try := 0; len(won[rival]) < winsEach; try++ {
			if try == triesMax {
				return fmt.Errorf("rival %d cannot win: %w", rival, err)
			}
			var data []byte
			var etag string
			if data, etag, err = s.b.Get(s.ctx, "x"); err != nil {
				continue
			}
			mark := fmt.Sprintf("(%d.%d)", rival, try)
			if _, err = s.b.Put(s.ctx, "x", append(data, mark...), bucket.Condition{ETag: etag}); err == nil {
				won[rival] = append(won[rival], mark)
			} else if errors.Is(err, bucket.ErrConditionFailed) {
				lost[rival] = append(lost[rival], mark)
			}
		}
		return nil
	})
	data, _, err := s.b.Get(s.ctx, "x")
	s.must(err)
	for want, marks := range [][]string{slices.Concat(lost[:]...), slices.Concat(won[:]...)} {
		for _, mark := range marks {
			if got := bytes.Count(data, []byte(mark)); got != want {
				s.Errorf("%s is there %d times, want %d", mark, got, want)
			}
		}
	}
}

func readersNeverSeePartOfAPut(s subject) {
	const size = 256 << 10
	s.put("x", make([]byte, size), always)
	s.inParallel(100, func(i int) error {
		if i%4 == 0 {
			_, err := s.b.Put(s.ctx, "x", bytes.Repeat([]byte{byte(i)}, size), always)
			return err
		}
		data, _, err := s.b.Get(s.ctx, "x")
		if err == nil && (len(data) != size || bytes.Count(data, data[:1]) != size) {
			return errors.New("read a mixture of puts")
		}
		return err
	})
}

func listIsSortedAndExact(s subject) {
	for _, name := range []string{"b", "a/2", "a0", "a/10", "a-", "a/b/c"} {
		s.put(name, []byte(name), always)
	}
	s.wantList("", "a-", "a/10", "a/2", "a/b/c", "a0", "b")
	s.wantList("a/", "a/10", "a/2", "a/b/c")
	s.wantList("a/1", "a/10")
	s.wantList("c")
	objects, err := s.b.List(s.ctx, "a/b/")
	s.must(err)
	if len(objects) != 1 || objects[0].Bytes != 5 || time.Since(objects[0].Modified).Abs() > time.Hour {
		s.Errorf("listed %+v, want 5 bytes put just now", objects)
	}
}

func listGoesBeyondOnePage(s subject) {
	names := make([]string, 1010)
	s.inParallel(len(names), func(i int) error {
		names[i] = "many/" + strconv.Itoa(i)
		_, err := s.b.Put(s.ctx, names[i], nil, always)
		return err
	})
	slices.Sort(names)
	s.wantList("many/", names...)
}

func guardStopsWritesAndNotReads(s subject) {
	etag := s.put("x", []byte("kept"), always)
	expired := errors.New("expired")
	guarded := s
	guarded.ctx = bucket.WithGuard(s.ctx, func() error { return expired })
	for _, data := range [][]byte{nil, []byte("changed")} {
		_, err := s.b.Put(guarded.ctx, "x", data, always)
		s.wantError(err, expired)
	}
	s.wantError(s.b.Delete(guarded.ctx, "x"), expired)
	guarded.wantObject("x", []byte("kept"), etag)
	guarded.wantList("", "x")
}

func probePassesAndLeavesNothing(s subject) {
	s.inParallel(3, func(int) error { return bucket.Probe(s.ctx, s.b.Bucket) })
	s.wantList("")
}

// wantListedETag allows a store to list none.
func (s subject) wantListedETag(name string) {
	s.Helper()
	etag := s.put(name, []byte("small"), always)
	objects, err := s.b.List(s.ctx, name)
	s.must(err)
	if listed := objects[0].ETag; listed != "" && listed != etag {
		s.Fatalf("%s is listed with ETag %q, want %q", name, listed, etag)
	}
}
