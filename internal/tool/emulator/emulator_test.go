package emulator_test

import (
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/internal/tool/emulator/emulatortest"
)

var always bucket.Condition

// A fixture is an emulator and a client of it named "tester".
type fixture struct {
	testing.TB
	*emulatortest.Emulator
	ctx context.Context
	b   bucket.Bucket
}

func start(t testing.TB, dir string, settings emulator.Settings) fixture {
	f := fixture{TB: t, Emulator: emulatortest.StartIn(t, dir, settings), ctx: t.Context()}
	f.b = f.client("tester")
	return f
}

func (f fixture) client(name string) bucket.Bucket {
	f.Setenv("AWS_ACCESS_KEY_ID", name)
	f.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	b, err := s3.Open(f.ctx, f.URL(""))
	f.must(err)
	return b
}

func (f fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) put(name, data string) string {
	f.Helper()
	etag, err := f.b.Put(f.ctx, name, []byte(data), always)
	f.must(err)
	return etag
}

// holds returns an object's content, or "nothing".
func (f fixture) holds(name string) string {
	f.Helper()
	data, _, err := f.b.Get(f.ctx, name)
	if errors.Is(err, bucket.ErrNotFound) {
		return "nothing"
	}
	f.must(err)
	return string(data)
}

func (f fixture) log() []emulator.Request {
	f.Helper()
	log, err := f.Control.Log(f.ctx, time.Time{})
	f.must(err)
	return log
}

func (f fixture) await(what string, done func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("gave up waiting for " + what)
		}
	}
}

// uploads counts the puts whose bodies are arriving or waiting to take effect.
func (f fixture) uploads() int {
	files, err := os.ReadDir(f.Dir + "/_uploads")
	f.must(err)
	return len(files)
}

func (f fixture) raw(method, path, body string) (int, []byte) {
	f.Helper()
	request, err := http.NewRequestWithContext(f.ctx, method, f.Endpoint+path, strings.NewReader(body))
	f.must(err)
	response, err := http.DefaultClient.Do(request)
	f.must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	f.must(err)
	return response.StatusCode, answer
}

func TestSomeFailedPutsTakeEffectAndTheLogSaysWhich(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{FailureRate: 1})
	const puts = 64
	for i := range puts {
		if _, err := f.b.Put(f.ctx, strconv.Itoa(i), nil, always); err == nil {
			t.Fatal("a put succeeded")
		}
	}
	f.must(f.Set(f.ctx, emulator.Settings{}))
	applied := 0
	for _, r := range f.log() {
		if r.Status != 500 || r.Applied.IsZero() != (f.holds(r.Object) == "nothing") {
			t.Errorf("logged %+v", r)
		}
		if !r.Applied.IsZero() {
			applied++
		}
	}
	if applied == 0 || applied == puts {
		t.Errorf("%d of %d took effect", applied, puts)
	}
}

func TestALostReplyHidesAPutThatTookEffect(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{LostReplyRate: 1})
	_, err := f.b.Put(f.ctx, "x", []byte("landed"), always)
	if log := f.log(); err == nil || len(log) != 1 || log[0].Status != 0 || f.holds("x") != "landed" {
		t.Fatalf("got %v, and logged %+v", err, log)
	}
}

func TestALatePutsConditionIsJudgedWhenItLands(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{})
	f.must(f.SetClient(f.ctx, "late", emulator.Settings{LatePutRate: 1, LatePutDelay: emulator.Exactly(time.Second)}))
	late := f.client("late")
	for _, name := range []string{"unopposed", "overtaken"} {
		if _, err := late.Put(f.ctx, name, []byte("late"), bucket.Condition{Absent: true}); err == nil {
			t.Fatal("a late put succeeded")
		}
	}
	_, err := f.b.Put(f.ctx, "overtaken", []byte("prompt"), bucket.Condition{Absent: true})
	f.must(err)
	f.await("the puts to land", func() bool { return f.uploads() == 0 })
	if a, b := f.holds("unopposed"), f.holds("overtaken"); a != "late" || b != "prompt" {
		t.Fatalf("the objects hold %q and %q", a, b)
	}
}

func TestLatencyFallsOnBothSidesOfTheEffect(t *testing.T) {
	const half = 100 * time.Millisecond
	f := start(t, t.TempDir(), emulator.Settings{PutLatency: emulator.Exactly(2 * half)})
	f.put("x", "")
	answered := time.Now()
	if r := f.log()[0]; r.Applied.Sub(r.Start) < half || answered.Sub(r.Applied) < half {
		t.Fatalf("answered at %v: %+v", answered, r)
	}
}

func TestAWholePutOutlivesItsClientAndHalfOfOneDoesNot(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{PutLatency: emulator.Exactly(200 * time.Millisecond)})
	for name, body := range map[string]string{"whole": "1234", "half": "12"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.Endpoint, "http://"))
		f.must(err)
		fmt.Fprintf(conn, "PUT /cairn/%s HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\n%s", name, body)
		conn.Close()
	}
	f.await("both puts to end", func() bool {
		log := f.log()
		return len(log) == 2 && log[0].Status != 0 && log[1].Status != 0
	})
	if whole, half := f.holds("whole"), f.holds("half"); whole != "1234" || half != "nothing" {
		t.Fatalf("the objects hold %q and %q", whole, half)
	}
	f.await("the half to be discarded", func() bool { return f.uploads() == 0 })
}

func TestAnOutageHitsOnlyItsClientAndChangesNothing(t *testing.T) {
	for _, outage := range []emulator.Outage{emulator.OutageErrors, emulator.OutageSilence} {
		f := start(t, t.TempDir(), emulator.Settings{})
		f.must(f.SetClient(f.ctx, "unlucky", emulator.Settings{Outage: outage}))
		unlucky, result := f.client("unlucky"), make(chan error, 1)
		go func() {
			_, err := unlucky.Put(f.ctx, "x", make([]byte, 1<<20), always)
			result <- err
		}()
		f.await("the put to meet the outage", func() bool { return f.uploads()+len(result) > 0 })
		f.put("y", "")
		if outage == emulator.OutageSilence && len(result) > 0 {
			t.Error("the silence was broken")
		}
		f.must(f.ResetClient(f.ctx, "unlucky"))
		if <-result == nil || f.holds("x") != "nothing" {
			t.Errorf("a put got through %s", outage)
		}
		f.must(unlucky.Delete(f.ctx, "y"))
	}
}

func TestWritesAreThrottledApartFromReads(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{WritesPerSecond: 1})
	f.await("a SlowDown", func() bool {
		err := f.b.Delete(f.ctx, "x")
		return err != nil && strings.Contains(err.Error(), "SlowDown")
	})
	for range 10 {
		f.holds("x")
	}
}

func TestCountersAndTheLogAttributeRequests(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{})
	f.put("x", "12345")
	since, other := time.Now(), f.client("other")
	other.GetRange(f.ctx, "x", 1, 2)
	other.Put(f.ctx, "x", []byte("1"), bucket.Condition{ETag: "stale"})

	c, err := f.Counters(f.ctx)
	got := fmt.Sprint(c, err)
	if want := "{map[get:{1 2} put:{2 6}] map[other:map[get:{1 2} put:{1 1}] tester:map[put:{1 5}]] 5} <nil>"; got != want {
		t.Errorf("counted %s, want %s", got, want)
	}
	log, err := f.Control.Log(f.ctx, since)
	if err != nil || len(log) != 2 {
		t.Fatalf("logged %+v, %v", log, err)
	}
	want := emulator.Request{Start: log[1].Start, Client: "other", Operation: emulator.Put, Object: "x", Condition: bucket.Condition{ETag: "stale"}, Status: 412}
	if log[1] != want {
		t.Errorf("logged %+v, want %+v", log[1], want)
	}
}

func TestSettingsChangeOnlyWhereAskedAndOnlyIfValid(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Defaults())
	for body, want := range map[string]int{
		`{"putLatency": "2s"}`: 200, `{"latency": "2s..1s"}`: 400, `{"failureRate": 2}`: 400, `{"outage": "yes"}`: 400, `{"typo": 1}`: 400,
	} {
		if status, answer := f.raw(http.MethodPatch, "/_control/settings", body); status != want {
			t.Errorf("%s: %d %s", body, status, answer)
		}
	}
	want := emulator.Defaults()
	want.PutLatency = emulator.Exactly(2 * time.Second)
	if got, err := f.Settings(f.ctx); got != want {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestACopyOfTheDirectoryIsTheSameBucket(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{})
	etag := f.put("a/b", "kept")
	f.must(f.Set(f.ctx, emulator.Settings{LatePutRate: 1, LatePutDelay: emulator.Exactly(time.Hour)}))
	f.b.Put(f.ctx, "a/b", []byte("in flight"), always)
	if _, err := emulator.Open(f.Dir, emulator.Settings{}); err == nil {
		t.Error("two emulators share a directory")
	}
	dir := t.TempDir()
	f.must(os.CopyFS(dir, os.DirFS(f.Dir)))

	f = start(t, dir, emulator.Settings{})
	if data, got, err := f.b.Get(f.ctx, "a/b"); string(data) != "kept" || got != etag || f.uploads() != 0 {
		t.Fatalf("got %q with ETag %s, %v; want %s", data, got, err, etag)
	}
}

func TestKeysAreNotPaths(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{})
	keys := []string{".", "..", "../x", "a", "a/", "a//b", "a/b"}
	for _, key := range keys {
		f.put(key, key)
	}
	objects, err := f.b.List(f.ctx, "")
	if !slices.EqualFunc(objects, keys, func(o bucket.Object, key string) bool { return o.Name == key && f.holds(key) == key }) {
		t.Errorf("listed %v, %v", objects, err)
	}
	for path, want := range map[string]int{
		"/%2E%2E/x": 400, "/_uploads/x": 400, "/cairn/" + strings.Repeat("x", 300): 400,
		"/cairn/a?tagging": 501, "/missing/x": 404,
	} {
		if status, answer := f.raw(http.MethodPut, path, "x"); status != want {
			t.Errorf("%s: %d %s", path, status, answer)
		}
	}
}

func TestPagesOfADelimitedListingRepeatNothing(t *testing.T) {
	f := start(t, t.TempDir(), emulator.Settings{})
	for _, key := range []string{"p/a", "p/b/1", "p/b/2", "p/c", "p/d/1", "p/d/2", "q"} {
		f.put(key, "")
	}
	var pages []string
	for token := ""; len(pages) == 0 || token != ""; {
		_, answer := f.raw(http.MethodGet, "/cairn?list-type=2&prefix=p/&delimiter=/&max-keys=2&continuation-token="+url.QueryEscape(token), "")
		var page struct {
			Keys                  []string `xml:"Contents>Key"`
			Prefixes              []string `xml:"CommonPrefixes>Prefix"`
			NextContinuationToken string
		}
		f.must(xml.Unmarshal(answer, &page))
		pages, token = append(pages, fmt.Sprint(page.Keys, page.Prefixes)), page.NextContinuationToken
	}
	if want := []string{"[p/a] [p/b/]", "[p/c] [p/d/]"}; !slices.Equal(pages, want) {
		t.Fatalf("got %q, want %q", pages, want)
	}
}

// BenchmarkThroughput moves 8 MiB objects through the SDK, with no injected
// faults. Give it a count: -benchtime 256x stores 2 GiB.
func BenchmarkThroughput(b *testing.B) {
	data := make([]byte, 8<<20)
	rand.Read(data)
	for _, operation := range []string{"put", "get", "range"} {
		for _, parallel := range []int{1, 16} {
			b.Run(fmt.Sprintf("%s/parallel=%d", operation, parallel), func(b *testing.B) {
				f := start(b, b.TempDir(), emulator.Settings{})
				f.put("x", string(data))
				var group errgroup.Group
				group.SetLimit(parallel)
				b.SetBytes(int64(len(data)))
				b.ResetTimer()
				for i := range b.N {
					group.Go(func() (err error) {
						switch operation {
						case "put":
							_, err = f.b.Put(f.ctx, strconv.Itoa(i), data, always)
						case "get":
							_, _, err = f.b.Get(f.ctx, "x")
						case "range":
							_, err = f.b.GetRange(f.ctx, "x", 0, int64(len(data)))
						}
						return err
					})
				}
				f.must(group.Wait())
			})
		}
	}
}
