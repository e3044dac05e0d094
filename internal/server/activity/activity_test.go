package activity

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

var everything = Viewer{Admin: true, MayRead: func(entry.KeyRange) bool { return true }}

func key(name string) entry.KeyRange { return entry.RangeOf([]byte(name), nil) }

func names(rows []Row) (all []string) {
	for _, r := range rows {
		all = append(all, r.Name)
	}
	return all
}

func TestABusyKeyStandsOutAmongAMillionOthersInBoundedMemory(t *testing.T) {
	tally, random := NewTally(), rand.New(rand.NewPCG(1, 2))
	for i := range 1_000_000 {
		name := fmt.Sprintf("/quiet/%d/key", i)
		if random.IntN(500) == 0 {
			name = "/busy/key"
		}
		tally.add(Caller{fmt.Sprint("user", i), fmt.Sprint("address", i)}, key(name), &Load{Writes: 1})
	}
	for _, table := range tally.tables() {
		if len(table) > rowsMax {
			t.Errorf("a table has %d rows", len(table))
		}
	}
	top := tally.Rank(TopRequest{Rows: 2}, everything)
	if first := top.Keys[0]; first.Name != "/busy/key" || first.Writes < 1800 || first.Writes > 2200 || top.Total.Writes != 1e6 {
		t.Errorf("got %+v", top)
	}
	if got := names(top.Prefixes); !slices.Equal(got, []string{"/quiet/", "/busy/"}) {
		t.Errorf("the prefixes are %q", got)
	}
}

func TestTheLeaderOfEveryMetricIsShown(t *testing.T) {
	tally := NewTally()
	for i := range 50 {
		tally.add(Caller{User: fmt.Sprint("writer", i)}, entry.KeyRange{}, &Load{Writes: float64(1000 + i)})
	}
	tally.add(Caller{User: "lister"}, entry.KeyRange{}, &Load{BytesRead: 5})
	tally.add(Caller{User: "sleeper"}, entry.KeyRange{}, &Load{Lag: 5})
	if got := names(tally.Rank(TopRequest{Rows: 4}, everything).Users); !slices.Equal(got, []string{"writer49", "lister", "sleeper", "writer48"}) {
		t.Errorf("got %q", got)
	}
	if got := names(tally.Rank(TopRequest{Rows: 4, By: "bytes-read"}, everything).Users); !slices.Equal(got, []string{"lister"}) {
		t.Errorf("by bytes read, got %q", got)
	}
}

func TestARangeGoesByThePrefixThatItsKeysShare(t *testing.T) {
	for want, r := range map[string][2]string{
		"/a/b": {"/a/b", ""}, "under /a/": {"/a/", "/a0"}, "under /pods/": {"/pods/m\x00", "/pods0"},
		"under /x": {"/xa", "/xf"}, `under ""`: {"\x00", "\x00"}, `"\x1b[2J"`: {"\x1b[2J", ""}, `"a\nb"`: {"a\nb", ""}, "größe": {"größe", ""},
	} {
		if got := RangeText(entry.RangeOf([]byte(r[0]), []byte(r[1]))); got != want {
			t.Errorf("%q is %s, not %s", r, got, want)
		}
	}
}

func TestAViewerLearnsOnlyNamesThatTheyMayRead(t *testing.T) {
	long := "/own/" + strings.Repeat("k", 2*nameBytesMax)
	tally := NewTally()
	for _, name := range []string{"/own/a", "/other/a", long} {
		tally.add(Caller{strings.Split(name, "/")[1], "10.0.0.1"}, key(name), &Load{Writes: 1})
	}
	allowed := entry.KeyRange{Start: []byte("/own/"), End: []byte(long[:nameBytesMax] + "\x00")}
	top := tally.Rank(TopRequest{Rows: 9}, Viewer{User: "own", MayRead: func(r entry.KeyRange) bool {
		return allowed.Contains(r.Start) && r.End != nil && bytes.Compare(r.End, allowed.End) <= 0
	}})
	if got := names(slices.Concat(top.Users, top.Addresses, top.Prefixes, top.Keys)); !slices.Equal(got, []string{"own", "/own/a"}) {
		t.Errorf("got %q", got)
	}
}

func TestMetersCountOnlyWhileTheyAreAskedAndGiveRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		meters := []*Meter{NewMeter(), NewMeter()}
		nodes := map[string]Source{"silent": func(ctx context.Context, _ int) (Reading, error) {
			<-ctx.Done()
			return Reading{}, errors.New("no answer")
		}}
		for i, m := range meters {
			go m.Run(ctx, func() {
				m.Add(Caller{Address: "a"}, key("k"), Load{Writes: 10, Lag: float64(7 + i)})
			})
			nodes[fmt.Sprint(i)] = func(_ context.Context, seconds int) (Reading, error) { return DecodeReading(m.Read(seconds).Encode()) }
		}
		if time.Sleep(time.Minute); meters[0].On() {
			t.Error("it counts unasked")
		}
		for _, wantWait := range []time.Duration{3*time.Second + slack, askTimeout} {
			began := time.Now()
			sum, missing := Gather(ctx, nodes, 3)
			got := sum.Rank(TopRequest{Rows: 1}, everything).Keys
			if !slices.Equal(got, []Row{{Name: "k", Writes: 20, Lag: 8}}) || !slices.Equal(missing, []string{"silent"}) || time.Since(began) != wantWait {
				t.Errorf("after %v got %+v, without %q", time.Since(began), got, missing)
			}
		}
		if time.Sleep(lingerTime + 2*time.Second); meters[0].On() || meters[0].Read(3).Seconds != 0 {
			t.Error("it has gone on counting, or gives old figures")
		}
	})
}

func TestTheSlowLogHasTheCulpritOfAFloodInFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var out bytes.Buffer
		log := NewSlowLog()
		go log.Run(ctx, slog.New(slog.NewTextHandler(&out, nil)))
		for i := range 9000 {
			c := SlowCall{Caller: "victim", Took: time.Second + time.Duration(i), RequestBytes: 100}
			if i == 2500 {
				c = SlowCall{Caller: "culprit", Took: time.Second, ResponseBytes: 1 << 20}
			}
			log.Note(c.Took, c.bytes(), func() SlowCall { return c })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * slowLogInterval)
		stop()
		synctest.Wait()
		if text := out.String(); strings.Count(text, "\n") != 4 || !strings.Contains(text, "caller=culprit") {
			t.Errorf("the log is:\n%s", text)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	tally, keys := NewTally(), make([]entry.KeyRange, 1<<16)
	for i := range keys {
		keys[i] = key(fmt.Sprintf("/registry/pods/space-%d/pod-%d", i%500, i))
	}
	for i := 0; b.Loop(); i++ {
		tally.add(Caller{"user", "10.0.0.1"}, keys[i%len(keys)], &Load{Writes: 1, BytesWritten: float64(i % 7000)})
	}
}
