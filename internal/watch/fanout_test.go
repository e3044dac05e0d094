package watch

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// putAll puts the keys at one revision, in that order.
func putAll(n *historytest.Node, keys ...string) {
	txn := new(pb.TxnRequest)
	for _, key := range keys {
		txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: []byte(key)}).Txn.Success...)
	}
	n.Do(store.Command{Kind: store.KindTxn, Txn: txn})
}

func descending(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, n-i))
	}
	return keys
}

func TestAPlanIsBoundedHoweverManyWatchersAndChangesThereAre(t *testing.T) {
	const watchers, matchesMax = 100, 1000
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{})
		hub := NewHub(nil, Options{MatchesMax: matchesMax})
		g, stream := hub.newGroup(n.Revision()+1), hub.NewStream()
		for range watchers {
			g.add(&watcher{Request: Request{Range: prefix("a")}, stream: stream, next: g.next})
		}
		for range 100 {
			n.Put("a", "")
		}
		putAll(n, descending("a", 100)...)
		records, _ := n.History.Recent(g.next)
		delivered := 0
		for len(records) > 0 {
			g.match(&g.own, records, 0)
			if len(g.own.debts) > matchesMax+2*watchers {
				t.Fatalf("a plan of %d debts", len(g.own.debts))
			}
			records = records[g.carryOut(&g.own, func(_ *watcher, owed parcel) bool {
				delivered += len(owed.events)
				return true
			}):]
		}
		if delivered != 200*watchers {
			t.Errorf("%d events were delivered", delivered)
		}
	})
}

func TestOnlyTheClientThatWouldHoldUpTheHubIsShed(t *testing.T) {
	const watchers = 300
	run(t, historytest.Options{}, Options{MatchesMax: 4096}, func(r rig) {
		ledger := quota.NewLedger(quota.Limits{})
		heavy, modest := r.connect(), r.connect()
		heavy.Account, modest.Account = ledger.User("heavy"), ledger.User("modest")
		for i := range watchers {
			heavy.watch(Request{Range: prefix("a"), PrevKV: i%2 == 0, NoPut: i%7 == 0})
		}
		heavy.watch(Request{Range: prefix("b")})
		modest.watch(Request{Range: prefix("a000")})
		settle()
		r.Put("a0001", "one revision with a crowd is no reason")
		settle()
		if shed := r.hub.Stats().Shed; shed != 0 {
			t.Fatalf("%d watchers were shed", shed)
		}
		putAll(r.Node, descending("a", 50)...)
		heavy.must(heavy.RequestProgress(r.t.Context()))
		settle()
		if stats := r.hub.Stats(); stats.Shed != watchers || stats.Lagging != 0 {
			t.Errorf("%+v", stats)
		}
		heavy.verify()
		modest.verify()
	})
}

// If each request looked at each watch, this would take the hub ten minutes.
func TestAProgressRequestCostsTheSameHoweverManyWatchesThereAre(t *testing.T) {
	const watchers, requests = 50_000, 200_000
	synctest.Test(t, func(t *testing.T) {
		r := rig{Node: historytest.Start(t, historytest.Options{}), t: t}
		r.hub = NewHub(r.History, Options{})
		historytest.Background(t, r.hub.Run)
		c := r.connect()
		for range watchers {
			c.watch(Request{Range: prefix("a")})
		}
		for range requests {
			c.must(c.RequestProgress(t.Context()))
		}
		settle()
		c.mu.Lock()
		defer c.mu.Unlock()
		if len(c.got) != watchers+requests {
			t.Errorf("%d responses", len(c.got))
		}
	})
}

func TestALargeRevisionsEventsAreSharedForAsLongAsTheyAreHeld(t *testing.T) {
	s := &NewHub(nil, Options{}).shared
	kv, previous := &entry.KeyValue{Key: []byte("a"), ModRevision: 3}, &entry.KeyValue{Key: []byte("a"), ModRevision: 2, Version: 1}
	first := s.event(kv, previous, 0, 1)
	s.sweep()
	second, bare := s.event(kv, previous, 0, 1), s.event(kv, nil, 0, 1)
	if second != first || bare == first {
		t.Errorf("the events are %p, %p, and without the previous value %p", first, second, bare)
	}
	free([]Event{first, second, bare})
	if s.sweep(); len(s.revisions) != 0 {
		t.Error("events that nobody holds are kept")
	}
}

func TestWideWatchesTakeTurnsAtSkippingTheirPast(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		putAll(r.Node, descending("a", 2*skipKeysFree)...)
		for range joinChangesMax { // a shorter past is not worth a turn
			r.Put("other", "")
		}
		settle() // for the index
		account := quota.NewLedger(quota.Limits{}).User("user")
		wide, narrow := r.connect(), r.connect()
		wide.Account, narrow.Account = account, account
		endAllTurns, err := account.Begin(r.t.Context(), quota.Decoding, math.MaxInt64)
		wide.must(err)
		narrow.watch(Request{Range: prefix("a000"), Start: 1})
		var begun atomic.Bool
		go func() {
			wide.watch(Request{Range: prefix("a"), Start: 1})
			begun.Store(true)
		}()
		if settle(); begun.Load() {
			r.t.Error("a wide watch did not wait for its turn")
		}
		narrow.verify()
		endAllTurns()
		settle()
		if begun.Load() {
			wide.verify()
		} else {
			r.t.Error("its turn never came")
		}
	})
}

func TestNothingIsListedOfARecordThatIsTooLargeForAPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := historytest.Start(t, historytest.Options{})
		hub := NewHub(nil, Options{MatchesMax: 1000})
		g, stream := hub.newGroup(n.Revision()+1), hub.NewStream()
		for range 100 {
			g.add(&watcher{Request: Request{Range: prefix("a")}, stream: stream, next: g.next})
		}
		putAll(n, descending("a", 1000)...)
		records, _ := n.History.Recent(g.next)
		if g.match(&g.own, records, 0); !g.own.oversize || cap(g.own.debts) > 0 {
			t.Errorf("oversize: %v, after room was made for %d debts", g.own.oversize, cap(g.own.debts))
		}
	})
}
