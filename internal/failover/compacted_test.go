package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// A change is a key's put or deletion.
type change struct {
	key      string
	revision int64
	deleted  bool
}

// A keyModel writes to a rig's store, and works out by itself what that changes.
type keyModel struct {
	*rig
	random  *rand.Rand
	leased  map[string]bool // for each live key
	changes []change
}

const modelKeys = 16

func modelKey(i int) string { return string(rune('a' + i)) }

func (m *keyModel) revision() int64 { return m.store.History.Current().Revision() }

// noteDeletion follows a deletion of the live keys that match.
func (m *keyModel) noteDeletion(matches func(key string) bool) {
	for i := range modelKeys {
		if _, live := m.leased[modelKey(i)]; live && matches(modelKey(i)) {
			m.changes = append(m.changes, change{modelKey(i), m.revision(), true})
			delete(m.leased, modelKey(i))
		}
	}
}

func (m *keyModel) write() {
	i := m.random.IntN(modelKeys - 1)
	put := func(valueBytes int, lease int64, keys ...string) {
		txn := new(pb.TxnRequest)
		for _, key := range keys {
			txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes), Lease: lease}).Txn.Success...)
			m.changes, m.leased[key] = append(m.changes, change{key, m.revision() + 1, false}), lease != 0
		}
		m.commit(store.Command{Kind: store.KindTxn, Txn: txn})
	}
	switch m.random.IntN(8) {
	case 0, 1:
		m.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(modelKey(i)), RangeEnd: []byte(modelKey(i + 2))}))
		m.noteDeletion(func(key string) bool { return key == modelKey(i) || key == modelKey(i+1) })
	case 2:
		m.commit(store.Command{Kind: store.KindGrant, Lease: 1, TTL: 10})
		put(1, 1, modelKey(i))
		m.store.Pass(time.Minute)
		m.noteDeletion(func(key string) bool { return m.leased[key] })
	case 3:
		put(300<<10, 0, modelKey(i), modelKey(i+1)) // which is sent in fragments
	default:
		put(1, 0, modelKey(i))
	}
}

// Each round has writes and a compaction while the stream is between nodes, and more writes as it moves.
func TestAWatchBetweenNodesGetsEveryEventOrIsToldOfTheCompaction(t *testing.T) {
	r := newRig(t, etcdapi.Options{MaxRequestBytes: 1})
	m := &keyModel{rig: r, random: rand.New(rand.NewPCG(1, 2)), leased: map[string]bool{}}
	type cursor struct {
		*pb.WatchCreateRequest
		read int // of the model's changes
	}
	owed := func(c *cursor) int {
		return slices.IndexFunc(m.changes[c.read:], func(e change) bool { return string(c.Key) <= e.key && e.key < string(c.RangeEnd) })
	}
	w, cursors, survived := r.watch(), map[int64]*cursor{}, 0
	for round := range 40 {
		for len(cursors) < 12 {
			i := m.random.IntN(modelKeys)
			request := &pb.WatchCreateRequest{Key: []byte(modelKey(i)), RangeEnd: []byte(modelKey(i + 1 + m.random.IntN(3))), Fragment: true, PrevKv: i%2 == 0}
			w.create(request)
			cursors[w.next().WatchId] = &cursor{request, len(m.changes)}
		}
		r.resetAll()
		r.awaitStates("the stream's departure", func([]NodeState) bool { return r.store.Watchers() == 0 })
		for before := m.revision(); m.revision() < before+2+int64(round%4); {
			m.write()
		}
		compacted := r.compact(m.revision() - int64(round%2))
		for range m.random.IntN(3) {
			m.write()
		}
		// A change for every watch shows that each has had all that it will.
		for i := range modelKeys {
			m.changes, m.leased[modelKey(i)] = append(m.changes, change{modelKey(i), r.put(modelKey(i), nil), false}), false
		}
		for waiting := len(cursors); waiting > 0; {
			response := w.next()
			c := cursors[response.WatchId]
			if c == nil || owed(c) < 0 {
				t.Fatalf("in round %d, watch %d is owed nothing, and got a response", round, response.WatchId)
			}
			for _, e := range response.Events {
				c.read += owed(c) + 1
				if got, want := (change{string(e.Kv.Key), e.Kv.ModRevision, e.Kv.Version == 0}), m.changes[c.read-1]; got != want {
					t.Fatalf("in round %d, with a compaction at %d, watch %v got %+v, and is owed %+v", round, compacted, c, got, want)
				}
			}
			switch {
			case response.Canceled:
				if first := m.changes[c.read+owed(c)]; response.CompactRevision != compacted || first.revision >= compacted {
					t.Fatalf("in round %d, a watch that is owed %+v got %v", round, first, response)
				}
				delete(cursors, response.WatchId)
				waiting--
			case owed(c) < 0:
				waiting, survived = waiting-1, survived+1
			}
		}
	}
	if survived < 100 || survived > 11*40 {
		t.Errorf("%d watches of %d outlived a compaction", survived, 12*40)
	}
}
