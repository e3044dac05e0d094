// Package apitest serves the client API from a store in memory, with no log,
// peers or bucket behind it, for tests of the API and of its clients.
package apitest

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A Node is a cluster of one, whose clock moves only by Pass.
type Node struct {
	Archive    *archive.Archive
	History    *history.History
	Hub        *watch.Hub
	leaderless chan struct{}

	mu        sync.Mutex // guards the rest, and orders publishing
	now       entry.Stamp
	deadlines *store.Deadlines
}

// NewNode returns an empty Node that lasts as long as the test.
func NewNode(t testing.TB) *Node { return NewNodeWith(t, watch.Options{}) }

// NewNodeWith is NewNode with other bounds on its watches.
func NewNodeWith(t testing.TB, o watch.Options) *Node {
	a := archive.New(memory.New(time.Now), archive.Options{})
	h := history.New(a, history.Options{})
	h.Reset(store.Empty())
	return newNode(t, a, h, o)
}

// NewNodeOver is NewNode with a history that has a state already.
func NewNodeOver(t testing.TB, a *archive.Archive, h *history.History) *Node {
	return newNode(t, a, h, watch.Options{})
}

func newNode(t testing.TB, a *archive.Archive, h *history.History, o watch.Options) *Node {
	n := &Node{Archive: a, History: h, Hub: watch.NewHub(h, o), leaderless: make(chan struct{}), deadlines: store.NewDeadlines(0)}
	var hub sync.WaitGroup
	ctx := t.Context()
	hub.Go(func() { n.Hub.Run(ctx) })
	t.Cleanup(hub.Wait)
	return n
}

// Serve serves n's store until the test ends, and returns the server and its
// address. The backend is n itself, or something around n that adds faults.
func (n *Node) Serve(t testing.TB, backend etcdapi.Backend, o etcdapi.Options) (*etcdapi.Server, string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := etcdapi.New(backend, n.History, n.Hub, o)
	served := make(chan error, 1)
	go func() { served <- server.Serve(l) }()
	t.Cleanup(func() {
		server.Stop(t.Context())
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return server, l.Addr().String()
}

// Submit implements etcdapi.Backend.
func (n *Node) Submit(_ context.Context, p store.Proposal) (store.Result, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	state := n.History.Current()
	v, body := n.deadlines.Decide(state, state, store.Quota{}, &store.Operands{Find: n.History.Find}, p, n.now)
	n.commit(body)
	n.tendDeadlines()
	return v, nil
}

func (n *Node) tendDeadlines() {
	for n.commit(n.deadlines.Housekeep(n.History.Current(), n.History.Current(), n.now)) {
	}
}

// Pass moves the clock on, and does all that is then due.
func (n *Node) Pass(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.now.Clock += d.Milliseconds()
	n.tendDeadlines()
	for n.commit(n.History.Current().Housekeep(n.now)) {
	}
}

func (n *Node) commit(body *entry.Body) bool {
	if body != nil {
		state := n.History.Current()
		n.History.Publish(state.Apply(entry.Next(state.Position(), 1, n.now, *body)))
	}
	return body != nil
}

// Flush puts the whole history in the bucket. It is for one use, on a Node whose every entry has changed a key.
func (n *Node) Flush(ctx context.Context) error {
	var records []entry.Record
	for next := entry.Origin.Revision + 1; next <= n.History.Current().Revision(); next++ {
		recent, _ := n.History.Recent(next)
		records = append(records, recent[0])
	}
	chunk, err := n.Archive.PutChunk(ctx, 0, 1, entry.Origin, records)
	if err == nil {
		n.History.SetHead(head.Head{Manifest: head.Manifest{Tip: entry.Origin}.Extend([]head.Chunk{chunk})})
	}
	return err
}

// Watchers returns how many watches there are.
func (n *Node) Watchers() int { return int(n.Hub.Stats().Watchers) }

// Sync implements etcdapi.Backend.
func (n *Node) Sync(context.Context) error { return nil }

var members = []etcdapi.Member{{ID: 1, Name: "only", PeerURL: "https://peer", ClientURL: "http://client"}}

// Cluster implements etcdapi.Backend.
func (n *Node) Cluster() etcdapi.Cluster {
	return etcdapi.Cluster{ID: 7, Self: 1, Leader: 1, Epoch: 1, Members: members, Ready: true}
}

// Leaderless implements etcdapi.Backend.
func (n *Node) Leaderless() <-chan struct{} { return n.leaderless }

// LoseLeader closes the Leaderless channel, and changes nothing else.
func (n *Node) LoseLeader() { close(n.leaderless) }

// MoveLeader implements etcdapi.Backend.
func (n *Node) MoveLeader(context.Context, uint64) error { return nil }

// A Faulty is a Node whose Submit and Sync, where given, are replaced.
type Faulty struct {
	*Node
	OnSubmit func(context.Context, store.Proposal) (store.Result, error)
	OnSync   func(context.Context) error
}

// Submit implements etcdapi.Backend.
func (f Faulty) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	if f.OnSubmit == nil {
		return f.Node.Submit(ctx, p)
	}
	return f.OnSubmit(ctx, p)
}

// Sync implements etcdapi.Backend.
func (f Faulty) Sync(ctx context.Context) error {
	if f.OnSync == nil {
		return nil
	}
	return f.OnSync(ctx)
}

// SetWall sets the leader's wall clock.
func (n *Node) SetWall(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.now.Wall = now.UnixMilli()
}
