package replica

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// A cluster is three replicas on one goroutine. Its clock moves only when a test says so, and
// nothing but a read of the head takes any time. Random faults are test/sim's work.
type cluster struct {
	t     *testing.T
	now   protocol.Now
	nodes []*node
	// inputs are the messages and completions that have yet to be given to a replica.
	inputs []func()
	// drop, if not nil, says which messages are lost.
	drop func(from, to *node, m protocol.Message) bool

	// The bucket. While bucketStalled is set, puts of the head wait in stalledPuts.
	head          head.Version
	records       map[string]head.Node
	uploaded      map[entry.Index]*entry.Entry
	bucketStalled bool
	stalledPuts   []func()
	// headReads are answered at the next tick, since a node without a leader reads again at once.
	headReads []func()
}

// A node is a replica and its Env.
type node struct {
	*Replica
	cluster *cluster
	visible *store.State // what its clients can see
	dead    bool
}

// start returns a cluster in which all three nodes vote, and its nodes by role.
func start(t *testing.T) (c *cluster, leader, follower, other *node) {
	cfg := protocol.DefaultConfig()
	c = &cluster{
		t:        t,
		now:      protocol.Now{Mono: 24 * time.Hour},
		head:     head.Version{Head: cfg.Bootstrap(1, 0), ETag: "1"},
		records:  map[string]head.Node{},
		uploaded: map[entry.Index]*entry.Entry{},
	}
	for i, name := range []string{"a", "b", "c"} {
		cfg.Self = head.Member{Name: name, Incarnation: entry.Incarnation(i+1) << 32}
		n := &node{cluster: c}
		n.Replica = New(cfg, n, slog.New(slog.DiscardHandler), protocol.Start{Head: c.head, Base: entry.Origin}, c.now)
		c.nodes = append(c.nodes, n)
	}
	c.runUntil("three voters", func() bool {
		return len(c.head.Voters) == 3 && !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.Route().Accepting })
	})
	i := slices.Index(c.nodes, c.node(c.head.Holder.Name))
	return c, c.nodes[i], c.nodes[(i+1)%3], c.nodes[(i+2)%3]
}

func (c *cluster) node(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Self.Name == name })]
}

// deliver gives the replicas their inputs until there are none, without moving the clock.
func (c *cluster) deliver() {
	for len(c.inputs) > 0 {
		pop(&c.inputs)()
	}
}

// tick moves the clock on by a heartbeat.
func (c *cluster) tick() {
	c.now.Mono += protocol.DefaultConfig().Heartbeat
	c.inputs = append(c.inputs, c.headReads...)
	c.headReads = nil
	for _, n := range c.nodes {
		n.post(nil)
		for _, peer := range c.nodes {
			if peer != n && !peer.dead {
				n.post(func() { n.PeerAlive(peer.Self.Name) })
			}
		}
	}
	c.deliver()
}

func (c *cluster) runUntil(what string, reached func() bool) {
	c.t.Helper()
	for end := c.now.Mono + time.Minute; !reached(); c.tick() {
		if c.now.Mono > end {
			c.t.Fatalf("no %s after a simulated minute", what)
		}
	}
}

// preventCommits loses every Ack and stalls the bucket, until the result is called.
func (c *cluster) preventCommits() (allow func()) {
	c.bucketStalled = true
	c.drop = func(_, _ *node, m protocol.Message) bool { return is[*protocol.Ack](m) }
	return func() {
		c.bucketStalled, c.drop = false, nil
		c.inputs = append(c.inputs, c.stalledPuts...)
		c.stalledPuts = nil
	}
}

func is[T protocol.Message](m protocol.Message) bool {
	_, ok := m.(T)
	return ok
}

// post queues a step of n with this input.
func (n *node) post(input func()) {
	n.cluster.inputs = append(n.cluster.inputs, func() {
		if !n.dead && n.Step(n.cluster.now, input) {
			n.post(nil)
		}
	})
}

// submit gives n a call, and runs the cluster as far as it goes without moving the clock.
func (n *node) submit(call *Call) *Call {
	n.post(func() { n.Submit(call) })
	n.cluster.deliver()
	return call
}

func (n *node) cancel(call *Call) (err error) {
	n.Step(n.cluster.now, func() { err = n.Cancel(call) })
	return err
}

func (n *node) Send(to string, m protocol.Message) {
	c := n.cluster
	if peer := c.node(to); c.drop == nil || !c.drop(n, peer, m) {
		peer.post(func() { peer.Receive(n.Self, m) })
	}
}

func (n *node) SendAhead(to string, m protocol.Message) { n.Send(to, m) }

func (n *node) AddPeer(peer head.Node) { n.post(func() { n.PeerUp(peer.Name) }) }

func (n *node) WriteLog(_ protocol.LogWrite, done func(error)) { n.post(func() { done(nil) }) }

func (n *node) ReadHead(done func(head.Version, error)) {
	c, h := n.cluster, n.cluster.head
	c.headReads = append(c.headReads, func() { n.post(func() { done(h, nil) }) })
}

func (n *node) PutHead(h head.Head, over string, done func(string, error)) {
	c := n.cluster
	put := func() {
		if over != c.head.ETag {
			n.post(func() { done("", bucket.ErrConditionFailed) })
			return
		}
		etag := strconv.FormatUint(h.Counter, 10)
		c.head = head.Version{Head: h, ETag: etag}
		n.post(func() { done(etag, nil) })
	}
	if c.bucketStalled {
		c.stalledPuts = append(c.stalledPuts, put)
	} else {
		put()
	}
}

func (n *node) InlineChunk(epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk {
	for _, r := range records {
		n.cluster.uploaded[r.Index] = r.Entry
	}
	return head.Chunk{Epoch: epoch, After: after, Last: records[len(records)-1].Position}
}

func (n *node) PutChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, done func(head.Chunk, error)) func() {
	chunk := n.InlineChunk(epoch, after, records)
	n.post(func() { done(chunk, nil) })
	return func() {}
}

func (n *node) UploadInline(_ entry.Epoch, _ []head.Chunk, done func(error)) {
	n.post(func() { done(nil) })
}

func (n *node) PutNode(record head.Node, done func(error)) {
	n.cluster.records[record.Name] = record
	n.post(func() { done(nil) })
}

func (n *node) Record(head.Member) (head.Node, bool) { return head.Node{}, false }

func (n *node) ReadNodes(_ []string, done func([]head.Node, error)) {
	var records []head.Node
	for _, name := range slices.Sorted(maps.Keys(n.cluster.records)) {
		records = append(records, n.cluster.records[name])
	}
	n.post(func() { done(records, nil) })
}

func (n *node) Restore(_ *store.State, done func(*store.State, head.Version, error)) {
	state, h := store.Empty(), n.cluster.head
	for state.Position() != h.Tip {
		state, _ = state.Apply(n.cluster.uploaded[state.Position().Index+1])
	}
	n.post(func() { done(state, h, nil) })
}

func (n *node) Publish(state *store.State, _ entry.Record) { n.visible = state }

func (n *node) Reset(state *store.State) { n.visible = state }

func (n *node) Compute(work, done func()) {
	work()
	n.post(done)
}

// No test here has large values, a slow link or a lost head.

func (n *node) Find(entry.ValueID) ([]byte, bool)   { return nil, false }
func (n *node) Load([]*entry.KeyValue, func(error)) { panic(errors.ErrUnsupported) }
func (n *node) SpillChunk(entry.Position, []entry.Record, func(head.Chunk, error)) {
	panic(errors.ErrUnsupported)
}

func (n *node) ReadSpilled(head.Chunk, entry.Index, func([]entry.Record, error)) {
	panic(errors.ErrUnsupported)
}

func (n *node) SaveLog(head.SavedLog, []*entry.Entry, func(error)) { panic(errors.ErrUnsupported) }
func (n *node) Queued(string) int64                                { return 0 }
func (n *node) Elapsed() time.Duration                             { return 0 }
func (n *node) RemovePeer(string)                                  {}
func (n *node) HeadChanged(head.Head)                              {}
