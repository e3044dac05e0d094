package protocol_test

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
	"github.com/cairn-kv/cairn/internal/replication/protocol"
)

// tick is the time between steps. Every message and every result of I/O takes one tick.
const tick = 5 * time.Millisecond

var errBucketDown = errors.New("the bucket is down")

// A cluster runs machines on a fake clock, with a network and a bucket that do only what
// a test says. It is as small as it can be, so that each test reads as an example of one
// rule. Random faults are the job of test/sim.
type cluster struct {
	t      *testing.T
	config protocol.Config
	now    protocol.MonoTime
	nodes  []*node

	// drop, unless it is nil, says which messages the network loses.
	drop func(from, to *node, m protocol.Message) bool

	head         head.Version
	headPutAt    protocol.MonoTime
	records      map[string]head.Node
	incarnations entry.Incarnation
}

// newCluster starts that many nodes, and runs them until all are ready and idle.
func newCluster(t *testing.T, nodes, replicas int) *cluster {
	c := &cluster{t: t, config: protocol.DefaultConfig(), now: 24 * time.Hour, records: map[string]head.Node{}}
	c.config.Settings.Replicas = replicas
	c.head.Head = c.config.Bootstrap(1, 0)
	for i := range nodes {
		n := &node{c: c, name: string(rune('a' + i))}
		c.nodes = append(c.nodes, n)
		n.start()
	}
	c.run(5 * time.Second)
	for _, n := range c.nodes {
		if !n.Status().Ready {
			t.Fatalf("%s is not ready: %+v", n.name, n.Status())
		}
	}
	return c
}

// threeVoters returns the nodes of a new cluster of three.
func threeVoters(t *testing.T) (c *cluster, leader, first, second *node) {
	c = newCluster(t, 3, 3)
	followers := c.followers()
	return c, c.holder(), followers[0], followers[1]
}

func (c *cluster) node(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })]
}

func (c *cluster) holder() *node { return c.node(c.head.Holder.Name) }

func (c *cluster) followers() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == c.holder() })
}

// run steps every node that is not paused, once a tick, for d.
func (c *cluster) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += tick
		for _, n := range c.nodes {
			if !n.paused {
				n.step(nil)
			}
		}
	}
}

// cutOff loses all messages to and from n.
func (c *cluster) cutOff(n *node) {
	c.drop = func(from, to *node, _ protocol.Message) bool { return from == n || to == n }
}

func (c *cluster) setBucketDown(down bool) {
	for _, n := range c.nodes {
		n.bucketDown = down
	}
}

// A node is a Machine with its Env and its App.
type node struct {
	*protocol.Machine
	c      *cluster
	name   string
	inputs []func()

	paused        bool
	bucketDown    bool // its requests to the bucket fail
	losesPutReply bool // its puts of the head land, but return an error
	diskHangs     bool
	diskDone      func(error) // of the write that is in flight

	sent      []protocol.Message
	staged    map[entry.Index]*entry.Entry
	published entry.Index
}

// start replaces the node's process, if it has one, with a new one on an empty disk.
func (n *node) start() {
	c := n.c
	*n = node{c: c, name: n.name, staged: map[entry.Index]*entry.Entry{}}
	c.incarnations++
	config := c.config
	config.Self = head.Member{Name: n.name, Incarnation: c.incarnations}
	start := protocol.Start{Head: c.head, Base: entry.Origin, Incarnations: []entry.Incarnation{c.incarnations}}
	n.Machine = protocol.New(config, n, n, slog.New(slog.DiscardHandler), start, protocol.Now{Mono: c.now})
}

// step runs one step, with the inputs that are waiting and then with extra, unless it is nil.
func (n *node) step(extra func()) {
	if n.diskDone != nil && !n.diskHangs {
		done := n.diskDone
		n.diskDone = nil
		n.queue(func() { done(nil) })
	}
	inputs := n.inputs
	n.inputs = nil
	n.Advance(protocol.Now{Mono: n.c.now})
	for _, input := range inputs {
		input()
	}
	if extra != nil {
		extra()
	}
	n.Settle()
}

func (n *node) queue(input func()) { n.inputs = append(n.inputs, input) }

// write has the leader n propose an entry.
func (n *node) write() (e *entry.Entry) {
	n.step(func() {
		if route := n.Route(); route.Leader != n.name || !route.Accepting {
			n.c.t.Fatalf("%s takes no writes: %+v", n.name, route)
		}
		e = n.Propose(entry.Body{Changes: []entry.KeyValue{{Key: []byte("key")}}})
	})
	return e
}

// read has the leader n begin a read, and returns a function that reports whether it has been answered.
func (n *node) read() (answered func() bool) {
	done := false
	n.step(func() { n.ReadIndex(n.Self, 0, func(entry.Index) { done = true }) })
	return func() bool { return done }
}

// receive hands n a message, and returns the messages that n sends in that step.
func (n *node) receive(from *node, m protocol.Message) []protocol.Message {
	n.sent = nil
	n.step(func() { n.Receive(from.Self, m) })
	return n.sent
}

// hasPublished reports whether n's clients can see e.
func (n *node) hasPublished(e *entry.Entry) bool {
	return n.published >= e.Index && n.staged[e.Index] == e
}

// find returns the first of the messages that is a *M, or nil.
func find[M any](messages []protocol.Message) *M {
	for _, m := range messages {
		if found, ok := m.(*M); ok {
			return found
		}
	}
	return nil
}

// The methods below implement protocol.Env.

func (n *node) Send(name string, m protocol.Message) {
	n.sent = append(n.sent, m)
	from, to := n.Self, n.c.node(name)
	if n.c.drop == nil || !n.c.drop(n, to, m) {
		to.queue(func() { to.Receive(from, m) })
	}
}

func (n *node) AddPeer(head.Node)     {}
func (n *node) RemovePeer(string)     {}
func (n *node) HeadChanged(head.Head) {}

func (n *node) Record(process head.Member) (head.Node, bool) {
	record := n.c.records[process.Name]
	return record, record.Member == process
}

func (n *node) WriteLog(_ protocol.LogWrite, done func(error)) { n.diskDone = done }

// request applies a request to the bucket at once, unless the bucket is down, and queues the answer.
func (n *node) request(apply func() error, done func(error)) {
	err := errBucketDown
	if !n.bucketDown {
		err = apply()
	}
	n.queue(func() { done(err) })
}

func succeed() error { return nil }

func (n *node) ReadHead(done func(head.Version, error)) {
	v := n.c.head
	n.request(succeed, func(err error) { done(v, err) })
}

func (n *node) PutHead(h head.Head, over string, done func(string, error)) {
	etag := strconv.FormatUint(h.Counter, 10)
	n.request(func() error {
		if over != n.c.head.ETag {
			return bucket.ErrConditionFailed
		}
		n.c.head, n.c.headPutAt = head.Version{Head: h, ETag: etag}, n.c.now
		if n.losesPutReply {
			return errBucketDown
		}
		return nil
	}, func(err error) { done(etag, err) })
}

func (n *node) InlineChunk(epoch entry.Epoch, after entry.Position, records []entry.Record) head.Chunk {
	return head.Chunk{Epoch: epoch, After: after, Last: records[len(records)-1].Position}
}

func (n *node) PutChunk(epoch entry.Epoch, after entry.Position, records []entry.Record, done func(head.Chunk, error)) (cancel func()) {
	chunk := n.InlineChunk(epoch, after, records)
	n.request(succeed, func(err error) { done(chunk, err) })
	return func() {}
}

func (n *node) PutNode(record head.Node, done func(error)) {
	n.request(func() error {
		n.c.records[record.Name] = record
		return nil
	}, done)
}

func (n *node) ReadNodes(_ []string, done func([]head.Node, error)) {
	var records []head.Node
	n.request(func() error {
		for _, name := range slices.Sorted(maps.Keys(n.c.records)) {
			records = append(records, n.c.records[name])
		}
		return nil
	}, func(err error) { done(records, err) })
}

func (n *node) UploadInline(_ entry.Epoch, _ []head.Chunk, done func(error)) {
	n.request(succeed, done)
}

func (n *node) SpillChunk(entry.Position, []entry.Record, func(head.Chunk, error)) {
	panic(errors.ErrUnsupported)
}

func (n *node) ReadSpilled(head.Chunk, entry.Index, func([]entry.Record, error)) {
	panic(errors.ErrUnsupported)
}

func (n *node) SaveLog(_ head.SavedLog, _ []*entry.Entry, done func(error)) {
	n.request(succeed, done)
}

// The methods below implement protocol.App.

func (n *node) Stage(e *entry.Entry) entry.Record {
	n.staged[e.Index] = e
	return entry.Record{Entry: e}
}

func (n *node) DropAfter(index entry.Index) {
	maps.DeleteFunc(n.staged, func(i entry.Index, _ *entry.Entry) bool { return i > index })
}

func (n *node) Prepare(*entry.Entry) bool          { return true }
func (n *node) Publish(index entry.Index)          { n.published = index }
func (n *node) Stamp() entry.Stamp                 { return entry.Stamp{} }
func (n *node) Defer(entry.Position, *entry.Entry) {}

func (n *node) Load(done func(head.Version, func() entry.Position, error)) {
	n.ReadHead(func(v head.Version, err error) {
		done(v, func() entry.Position { return v.Tip }, err)
	})
}
