package history_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/internal/storage/values"
)

// A pair is two nodes with the same writes, of which one has the other as its peer. Its bucket gives nothing.
type pair struct {
	full, other *historytest.Node
	noise       *rand.ChaCha8
}

func (p *pair) Names() []string { return []string{"full"} }

func (p *pair) Values(ctx context.Context, _ string, kvs []*entry.KeyValue) ([][]byte, error) {
	return p.full.History.LocalValues(ctx, kvs), nil
}

func startPair(t *testing.T, other historytest.Options) *pair {
	p := &pair{noise: rand.NewChaCha8([32]byte{})}
	other.Peers, other.RecentBytes, other.KeysBytes, other.Forgetful = p, smallRecentBytes, cmp.Or(other.KeysBytes, 64<<20), true
	p.full = historytest.Start(t, historytest.Options{RecentBytes: smallRecentBytes, KeysBytes: 64 << 20, Forgetful: true, Values: values.Options{MemoryBytes: 64 << 20}})
	p.other = historytest.Start(t, other)
	time.Sleep(200 * time.Millisecond) // or the index would need the bucket, and records would linger for it
	p.other.Bucket.Disturb(func() error { return errors.New("the bucket is down") })
	return p
}

// write puts values that do not compress under so many keys.
func (p *pair) write(keys, valueBytes int, watched func(key int) bool) {
	for key := range keys {
		value := make([]byte, valueBytes)
		_, _ = p.noise.Read(value)
		p.full.Put(fmt.Sprintf("key/%04d", key), string(value))
		revision := p.other.Put(fmt.Sprintf("key/%04d", key), string(value))
		if records, _ := p.other.History.Recent(revision); watched != nil && watched(key) {
			p.other.History.NoteWatched(&records[0].Changes[0])
		}
		if key%10 == 9 {
			p.full.Flush()
			p.other.Flush()
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// load requires the values of a view's keys from first through last, and returns how many came from the peer.
func (p *pair) load(t *testing.T, view store.View, first, last int) int64 {
	t.Helper()
	var kvs []*entry.KeyValue
	before := p.other.History.ValueStats().FromPeers
	err := view.Ascend(entry.RangeOf(fmt.Appendf(nil, "key/%04d", first), fmt.Appendf(nil, "key/%04d", last+1)), func(kv *entry.KeyValue) bool {
		kvs = append(kvs, kv)
		return true
	})
	if err := errors.Join(err, p.other.History.Load(t.Context(), kvs)); err != nil || len(kvs) != last+1-first {
		t.Fatalf("%d keys: %v", len(kvs), err)
	}
	for _, kv := range kvs {
		if kv.ModRevision > view.Revision() || !kv.ValueID().MatchesPlain(kv.Value.Bytes()) {
			t.Fatalf("%s is wrong", kv.Key)
		}
	}
	return p.other.History.ValueStats().FromPeers - before
}

func TestANodeWithNoRoomOrAnEmptyCacheNeedsNoBucket(t *testing.T) {
	for name, cacheBytes := range map[string]int64{"no room": 1 << 20, "empty": 64 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := startPair(t, historytest.Options{Values: values.Options{MemoryBytes: cacheBytes}})
				p.write(200, 20<<10, nil)
				p.other.Restart()
				time.Sleep(time.Second)
				fetched := p.load(t, p.other.History.Current(), 0, 199)
				if stats := p.other.History.ValueStats(); !stats.Warm || stats.FromBucket > 0 || (fetched == 0) != (name == "empty") {
					t.Errorf("the load fetched %d: %+v", fetched, stats)
				}
			})
		})
	}
}

func TestALightNodeKeepsWhatIsWatchedOrReadUntilItTurnsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startPair(t, historytest.Options{LightBytes: 32 << 20, Audit: true, Values: values.Options{MemoryBytes: 64 << 20}})
		h := p.other.History
		p.write(200, 10<<10, func(key int) bool { return key < 20 })
		if stats := h.ValueStats(); stats.Values != 20 || !stats.Warm || stats.Lacking {
			t.Errorf("with 20 keys watched: %+v", stats)
		}
		for _, c := range []struct {
			what        string
			first, last int
			fetched     int64
		}{{"watched", 0, 19, 0}, {"a read", 20, 20, 1}, {"the same read", 20, 20, 0}, {"a page", 30, 129, 100}, {"the same page", 30, 129, 100}} {
			if fetched := p.load(t, h.Current(), c.first, c.last); fetched != c.fetched {
				t.Errorf("%s: %d values were fetched, not %d: %+v", c.what, fetched, c.fetched, h.ValueStats())
			}
		}
		if h.KeepEveryValue(); !h.ValueStats().Lacking {
			t.Error("it passes for a full node before it has the values")
		}
		time.Sleep(time.Second)
		if p.write(10, 10<<10, nil); h.ValueStats().Lacking || !h.HasEveryValue(t.Context()) {
			t.Errorf("as a full node: %+v", h.ValueStats())
		}
	})
}

func TestALightNodeKeepsTheNewestValuesWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bound = 8 << 20
		p := startPair(t, historytest.Options{LightBytes: bound, Values: values.Options{MemoryBytes: 64 << 20}})
		for range 6 {
			p.write(400, 10<<10, func(int) bool { return true })
			if stats := p.other.History.ValueStats(); stats.MemoryBytes > bound {
				t.Fatalf("%+v", stats)
			}
		}
		if fetched := p.load(t, p.other.History.Current(), 0, 399); fetched > 0 {
			t.Errorf("%d of the newest 4 MB were fetched", fetched)
		}
	})
}

func TestALightNodeKeepsNoMoreValuesThanItsMemoryCanIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startPair(t, historytest.Options{LightBytes: 1 << 30, KeysBytes: 400 * 256, Values: values.Options{MemoryBytes: 64 << 20}})
		for range 10 {
			p.write(100, 300, func(int) bool { return true })
		}
		if stats := p.other.History.ValueStats(); stats.Values > 400 || stats.Values < 200 {
			t.Errorf("%+v", stats)
		}
	})
}

func TestALightNodeLosesNoLiveValueOfACacheWhileThatIsInherited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bound = 1 << 20
		p := startPair(t, historytest.Options{Values: values.Options{Dir: t.TempDir()}})
		p.write(100, 50<<10, nil)
		time.Sleep(time.Second)
		p.other.Inherited.Store(true)
		p.other.RestartLight(bound)
		for range 20 { // ten times the bound, and nearly all of it garbage
			p.write(10, 50<<10, func(int) bool { return true })
		}
		time.Sleep(2 * time.Minute)
		if fetched, stats := p.load(t, p.other.History.Current(), 10, 99), p.other.History.ValueStats(); fetched > 0 || stats.Values > 200 {
			t.Errorf("it lacked %d values, or has kept its garbage: %+v", fetched, stats)
		}
		p.other.Inherited.Store(false)
		if time.Sleep(10 * time.Second); p.other.History.ValueStats().Values > bound/(50<<10) {
			t.Errorf("it is still over its bound: %+v", p.other.History.ValueStats())
		}
	})
}

// beginListAt gives a first page at one node, and tells the other.
func beginListAt(at, told *history.History) (revision int64) {
	state := at.Current()
	at.KeepForNextPage(state, true)
	at.NotePage(state.Revision(), true)
	told.HearOfLists(at.TakeListNews())
	return state.Revision()
}

func TestAListKeepsItsViewAndItsValuesOnEveryNodeThroughAPause(t *testing.T) {
	for _, beginsAt := range []string{"the light node", "the full node", "a node that is ahead"} {
		t.Run(beginsAt, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keys = 200
				p := startPair(t, historytest.Options{LightBytes: 1 << 20})
				p.write(keys, 50<<10, nil)
				var revision int64
				switch beginsAt {
				case "the light node":
					revision = beginListAt(p.other.History, p.full.History)
				case "the full node":
					revision = beginListAt(p.full.History, p.other.History)
				default:
					p.full.Put("late", "")
					revision = beginListAt(p.full.History, p.other.History)
					p.other.Put("late", "")
					time.Sleep(200 * time.Millisecond)
				}
				for range 10 { // more than the full node has room for
					p.write(keys, 50<<10, nil)
					time.Sleep(8 * time.Second)
				}
				view, err := p.other.History.At(t.Context(), revision)
				if err != nil {
					t.Fatal(err)
				}
				p.load(t, view, 0, keys-1)
			})
		})
	}
}

func TestEveryNodeAwaitsAListForTwoMinutesThoughAnotherOfItsRevisionEnds(t *testing.T) {
	for _, anotherEnds := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p := startPair(t, historytest.Options{})
			p.write(100, 1000, nil)
			revision := beginListAt(p.full.History, p.other.History)
			if p.write(100, 1000, nil); anotherEnds {
				p.full.History.NotePage(revision, true)
				p.full.History.NotePage(revision, false)
				p.other.History.HearOfLists(p.full.History.TakeListNews())
			}
			if time.Sleep(110 * time.Second); !p.other.History.HasView(revision) || !p.full.History.HasView(revision) {
				t.Errorf("another list has ended: %v, and a node has lost the view", anotherEnds)
			}
			if time.Sleep(11 * time.Second); p.other.History.HasView(revision) || p.full.History.HasView(revision) {
				t.Error("a view outlasts two minutes")
			}
		})
	}
}

func TestAnyNumberOfFirstPagesKeepsBoundedViewsAndDisplacesNoList(t *testing.T) {
	p := startPair(t, historytest.Options{})
	h := p.full.History
	revision := beginListAt(h, p.other.History)
	for range 5000 {
		p.full.Put("other", "")
		h.KeepForNextPage(h.Current(), true)
	}
	if !h.HasView(revision) || h.HasView(revision+2000) {
		t.Errorf("it has the list's view: %v, and an old first page's: %v", h.HasView(revision), h.HasView(revision+2000))
	}
}
