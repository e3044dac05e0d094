package deputy

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

type follower struct {
	*Leader
	archive    *archive.Archive
	records    []entry.Record
	behindFor  int // calls of Records
	deposed    bool
	recipe     string // in place of the leader's
	whileBuilt func()
	change     func(answer []byte) []byte
}

func (f *follower) Follows(uint64, entry.Epoch) bool { return !f.deposed }

func (f *follower) Records(_, _ entry.Position) []entry.Record {
	if f.behindFor--; f.behindFor >= 0 {
		return nil
	}
	return f.records
}

func (f *follower) Build(epoch entry.Epoch, after entry.Position, records []entry.Record) *archive.BuiltChunk {
	f.whileBuilt()
	return f.archive.BuildChunk(f.Latest.Cluster, epoch, after, records)
}

func (f *follower) call(ctx context.Context, question []byte) ([]byte, error) {
	if f.recipe != "" {
		question = bytes.Replace(question, []byte(f.Archive.ChunkRecipe()), []byte(f.recipe), 1)
	}
	return f.change(Answer(context.WithoutCancel(ctx), f, f.archive, question)), nil
}

// pending returns a follower that has some writes which are not flushed, and the order for them.
func pending(t *testing.T) (*follower, Order) {
	l := NewLeader(t, archive.Options{}, archive.Policy{})
	l.Run(1, 20)
	for range 20 {
		l.Write()
	}
	l.Put("large", 5000)
	f := &follower{Leader: l, archive: l.Reader(), records: l.Records[l.Latest.Tip.Index:], whileBuilt: func() {}, change: bytes.Clone}
	for _, r := range f.records {
		if r.StoresPrevious() {
			l.Load(r.Previous)
		}
	}
	return f, Order{Cluster: l.Latest.Cluster, Epoch: l.Latest.Epoch, After: l.Latest.Tip, Last: l.State().Position()}
}

func TestADeputyMakesTheChunkThatItsLeaderWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, order := pending(t)
		f.behindFor = 10
		c := Must(order.Send(t.Context(), f.Archive, f.call))
		object := f.Contents(objname.Chunk(c))
		f.Flush()
		if own := f.Latest.Chunks[len(f.Latest.Chunks)-1]; own != c || !bytes.Equal(f.Contents(objname.Chunk(own)), object) {
			t.Errorf("the deputy made %+v, and the leader %+v", c, own)
		}
		f.WantReadable()
	})
}

func TestAnOrderFailsUnlessTheLeadersBucketHasItsChunk(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*follower)
		want  string
		puts  bool
	}{
		"another bucket":     {func(f *follower) { f.archive = f.CopyBucket().Archive }, "read the chunk", false},
		"a leader of v0.5.0": {func(f *follower) { f.recipe = "v0.5.0 amd64 262144 0000000000000000" }, "are made by", false},
		"behind":             {func(f *follower) { f.behindFor = 1000 }, "lacks the entries", false},
		"another leader":     {func(f *follower) { f.deposed = true }, "not keeping up", false},
		"a late takeover":    {func(f *follower) { f.whileBuilt = func() { f.deposed = true } }, "not keeping up", false},
		"a pause":            {func(f *follower) { f.whileBuilt = func() { time.Sleep(sendTimeout) } }, "", false},
		"fewer entries":      {func(f *follower) { f.records = f.records[:5] }, "another chunk", true},
		"no answer":          {func(f *follower) { f.change = func([]byte) []byte { return nil } }, "JSON", true},
		"a wrong weight": {func(f *follower) {
			f.change = func(b []byte) []byte { return bytes.Replace(b, []byte(`"weight":`), []byte(`"weight":1`), 1) }
		}, "other entries", true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, order := pending(t)
				c.spoil(f)
				before := f.Names(objname.ChunksPrefix)
				if _, err := order.Send(t.Context(), f.Archive, f.call); err == nil || !strings.Contains(err.Error(), c.want) {
					t.Errorf("the order ended with %v, want %q", err, c.want)
				}
				if put := !slices.Equal(before, f.Names(objname.ChunksPrefix)); put != c.puts {
					t.Errorf("a chunk was put: %t", put)
				}
			})
		})
	}
}

func TestADeputyUploadsFromItsSpillWhatHasLeftItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := NewSpillingLeader(t)
		f := &follower{Leader: l, archive: l.Archive, change: bytes.Clone}
		spilled := l.Archive.Spilled().Chunks
		order := Order{Cluster: l.Latest.Cluster, Epoch: l.Latest.Epoch, After: spilled[0].After, Last: spilled[0].Last}
		c := Must(order.Send(t.Context(), l.Reader(), f.call))
		for _, r := range Must(l.Reader().ChunkRecords(t.Context(), c, 0)) {
			l.WantRecord(r)
		}
		order.Last = spilled[1].Last
		if _, err := order.Send(t.Context(), l.Reader(), f.call); err == nil || !strings.Contains(err.Error(), "lacks the entries") {
			t.Errorf("an order for two files ended with %v", err)
		}
	})
}

func TestAFencedLeaderGivesNoOrder(t *testing.T) {
	f, order := pending(t)
	f.whileBuilt = func() { t.Error("the deputy has built a chunk") }
	fenced := bucket.WithGuard(t.Context(), func() error { return bucket.ErrAbandoned })
	if _, err := order.Send(fenced, f.Archive, f.call); !errors.Is(err, bucket.ErrAbandoned) {
		t.Errorf("the order ended with %v", err)
	}
}

// A cutter cuts chunks of 16 MiB.
type cutter struct {
	Rota
	now  time.Duration
	last entry.Position
}

// cut returns who uploads each chunk, with a dash for the leader. Orders end at once, and fail if they are for that deputy.
func (c *cutter) cut(chunks int, interval time.Duration, failing string) (who string) {
	for range chunks {
		c.now, c.last.Index = c.now+interval, c.last.Index+1
		name := c.Choose(c.now, c.last, 16<<20, []string{"a", "b"})
		if name == "" {
			name = "-"
		} else {
			c.Done(name, c.now, c.now, name == failing)
		}
		who += name
	}
	return who
}

func TestOnlyABusyLeaderDelegatesAndNeverTwiceOrToOneThatKeepsFailing(t *testing.T) {
	c := cutter{Rota: Rota{ChunkBytes: 16 << 20}}
	want := func(got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("the chunks went to %q, want %q", got, want)
		}
	}
	want(c.cut(9, time.Second, ""), "---------")
	c.now += time.Minute
	want(c.cut(8, time.Second/10, ""), "----abab")
	want(c.Choose(c.now, c.last, 16<<20, []string{"a"}), "")
	want(c.cut(4, time.Second/10, "a")+c.cut(2, time.Second/10, ""), "ababab")
	want(c.cut(9, time.Second/10, "a"), "abababbbb")
	want(c.cut(30, time.Second/10, "a"), "bbbbbabbbbbbbbbbbbbbbbbbbabbbb")
	want(c.cut(40, time.Second/10, "")[34:], "bababa")

	given := 0
	for ; given <= ordersMax; given++ {
		if c.last.Index++; c.Choose(c.now, c.last, 1, []string{"a"}) == "" {
			break
		}
	}
	if given != ordersMax || !c.Done("a", c.now, c.now+slowAfter, false) {
		t.Errorf("a deputy that hangs got %d orders, or no rest afterwards", given)
	}
}

func TestOneDeputyTakesEveryChunkOfHeavyWritesToASlowBucket(t *testing.T) {
	const interval, took = time.Second / 14, 2500 * time.Millisecond
	r := Rota{ChunkBytes: 16 << 20, Latency: 2 * time.Second}
	var given []time.Duration
	for i := range 1000 {
		now := time.Duration(i) * interval
		for ; len(given) > 0 && now >= given[0]+took; given = given[1:] {
			r.Done("a", given[0], now, false)
		}
		if r.Choose(now, entry.Position{Index: entry.Index(i + 1)}, 16<<20, []string{"a"}) != "" {
			given = append(given, now)
		} else if i >= busyChunks {
			t.Fatalf("chunk %d is left to the leader", i)
		}
	}
}
