package localsnap

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// put returns the entry that puts a new key in state, and the state after it.
func put(state *store.State, valueBytes int) (*entry.Entry, *store.State) {
	request := &pb.PutRequest{Key: fmt.Append(nil, "key ", state.Revision()), Value: []byte(strings.Repeat("v", valueBytes))}
	_, body := state.Decide(store.Proposal{Command: store.Put(request).Packed()}, entry.Stamp{})
	e := entry.Next(state.Position(), 1, entry.Stamp{}, *body)
	state, _ = state.Apply(e)
	return e, state
}

func describe(state *store.State) []byte {
	b := state.AppendMeta(nil)
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		b = entry.AppendVersion(append(b, kv.Key...), kv)
		return true
	})
	return b
}

func TestASnapshotIsReadAsItWasWrittenOrNotAtAll(t *testing.T) {
	dir, state := t.TempDir(), store.Empty()
	for i := range 6000 { // several pieces, of small and large values
		_, state = put(state, i%400)
	}
	h := head.Head{Cluster: 1, Counter: 9, Lease: time.Second, Settings: head.Settings{Replicas: 3}}
	want := Snapshot{Head: head.Version{Head: h, ETag: "e"}, Peers: []head.Node{{PeerKey: "b"}, {PeerKey: "c"}}, PeerKey: []byte("key"), State: state}
	if err := Write(t.Context(), dir, &want); err != nil {
		t.Fatal(err)
	}
	got, err := Read(dir)
	if err != nil || !bytes.Equal(describe(got.State), describe(state)) {
		t.Fatalf("the state differs: %v", err)
	}
	got.State, want.State = nil, nil
	if !reflect.DeepEqual(*got, want) {
		t.Errorf("read %+v, want %+v", *got, want)
	}

	path := filepath.Join(dir, fileName)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("others can read the private key: %v", err)
	}
	data, _ := os.ReadFile(path)
	data[len(data)/2] ^= 1
	for _, damaged := range [][]byte{data, data[:len(data)/3], nil} {
		_ = os.WriteFile(path, damaged, 0o600)
		if got, err := Read(dir); got != nil || err == nil {
			t.Errorf("a damaged file of %d bytes was read", len(damaged))
		}
	}
	Remove(dir)
	if got, err := Read(dir); got != nil || err != nil {
		t.Errorf("a removed snapshot was read: %v", err)
	}
}

// A trackedNode publishes entries, and hears of flushes.
type trackedNode struct {
	Tracker
	states []*store.State // by index
}

func newTrackedNode(bytesMax int64) *trackedNode {
	n := &trackedNode{Tracker{BytesMax: bytesMax}, []*store.State{store.Empty()}}
	n.Reset(n.current())
	return n
}

func (n *trackedNode) current() *store.State { return n.states[len(n.states)-1] }

// run publishes so many entries, and then hears of a flush that trails by lag.
func (n *trackedNode) run(entries, lag int) (tip entry.Index) {
	for range entries {
		e, state := put(n.current(), 100)
		n.states = append(n.states, state)
		n.Published(e, state)
	}
	tip = entry.Index(max(0, len(n.states)-1-lag))
	n.Flushed(tip, n.current())
	return tip
}

func (n *trackedNode) requireStateAt(t *testing.T, tip entry.Index) {
	t.Helper()
	if build := n.Take(tip); build == nil || !bytes.Equal(describe(build()), describe(n.states[tip])) {
		t.Fatalf("the state at %d is missing or wrong", tip)
	}
}

func TestTheTrackerHasTheStateAtTheTipAndKeepsLittle(t *testing.T) {
	for _, lag := range []int{0, 3, 10, 25} {
		n := newTrackedNode(1 << 20)
		var tip entry.Index
		for range 50 {
			tip = n.run(10, lag)
		}
		if len(n.entries) > 2*(lag+10) {
			t.Errorf("with a lag of %d it keeps %d entries", lag, len(n.entries))
		}
		n.requireStateAt(t, tip)
	}
}

func TestTheTrackerHasTheStateAtTheTipThoughTheBacklogStaysFull(t *testing.T) {
	const backlog = 100 // entries
	e, _ := put(store.Empty(), 100)
	for flushes := 1; flushes < 10; flushes++ {
		n := newTrackedNode(backlog * weigh(e) / 4 * 5)
		tip := n.run(backlog/2, backlog/2)
		for range flushes {
			tip = n.run(backlog/2, backlog/2)
		}
		n.requireStateAt(t, tip)
	}
}

func TestTheTrackerIsBoundedWhileFlushesLagAndRecoversAfterwards(t *testing.T) {
	const bytesMax = 20 << 10
	n := newTrackedNode(bytesMax)
	tip := n.run(10, 5)
	n.run(1000, 1005) // the tip stands still
	if n.bytes > bytesMax+1<<10 {
		t.Errorf("it keeps %d bytes", n.bytes)
	}
	n.requireStateAt(t, tip)
	if tip := n.run(10, 500); n.Take(tip) != nil {
		t.Error("it claims a state that it cannot have")
	}
	n.run(10, 5)
	n.requireStateAt(t, n.run(10, 5))
}
