// Package transport carries frames between the nodes of one cluster, over TCP and mutual TLS 1.3.
// It knows nothing of what the frames mean.
//
// Each node dials every other, and sends on the stream that it dialled. The other direction of a
// stream carries only heartbeats and the few short batches of SendBack. A batch of frames arrives
// whole or not at all, at most once, and in the order of sending. Batches are lost only while
// there is no stream or as one breaks, and Config.Up says when there is a new one.
//
// Peers are authenticated through the bucket. A process publishes its key's fingerprint in its
// node record. Nothing is delivered from a stream, or sent on one, until the other end has proved
// that it holds the published key. See docs/reference/formats/peer.md.
package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// FrameBytesMax is the largest frame.
	FrameBytesMax = 64 << 20
	// QueueBytesMax bounds what waits to be sent to one peer, and so a batch.
	QueueBytesMax = 256 << 20

	// Both ends of a stream send heartbeats. Each closes the stream after idleTimeout without a
	// byte from the other, unless Config.PauseMax asks for longer. The listener's heartbeats are
	// the more frequent because they drive Config.Alive, so several must fit in the shortest
	// leader timeout.
	diallerHeartbeat  = 250 * time.Millisecond
	listenerHeartbeat = 40 * time.Millisecond
	idleTimeout       = 2 * time.Second
)

// An Identity is what a process tells the peers that it dials.
type Identity struct {
	head.Member
	Address   string // at which peers reach it
	ClientURL string
	// ReusesKey says that the process has the key of an earlier process on its node, because it
	// started while it could not publish a record. Its peers then do not check its incarnation.
	ReusesKey bool
}

// Config describes a Transport. Only Logger, PauseMax, Known and KeyRejected are optional.
//
// The callbacks run on the transport's goroutines with none of its locks held,
// and may call any of its methods but Close.
type Config struct {
	Self     Identity
	Listener net.Listener // the transport closes it
	Cluster  uint64
	// Compress applies to what this node sends. It reads either kind of stream.
	Compress bool
	// PauseMax is the longest pause of a peer that its streams must outlast. A broken
	// stream counts as a lost leader, so it must be no less than the leader timeout.
	PauseMax time.Duration
	// Credentials hold this process's key. Peers refuse the node until they can read its
	// fingerprint as the PeerKey of the node's record.
	Credentials *Credentials
	// Lookup reads a node's record from the bucket. It is called, at a bounded rate, only when a
	// peer presents a key other than the one that was last read for its name.
	Lookup func(ctx context.Context, name string) (head.Node, error)
	// Known are records that an earlier process looked up. Their nodes are dialled and trusted at once.
	Known  []head.Node
	Logger *slog.Logger

	// Hello reports that a peer has dialled this node. The transport dials back by itself.
	// Everything that arrived on earlier streams from that name has been delivered by now.
	Hello func(Identity)
	// Receive is given the frames of all the whole batches that have arrived, as one list. It may
	// keep the list and the frames. Each frame is a separate allocation.
	Receive func(from head.Member, frames [][]byte)
	// Down reports that the stream to or from a peer broke. If refused is true, nobody listens at
	// the peer's address; that is reported again for each attempt to dial.
	Down func(name string, refused bool)
	// Up says that there is a new stream to a peer. What was sent earlier may be lost.
	Up func(name string)
	// Alive reports a heartbeat from a peer. These heartbeats come back on the stream that this
	// node dialled, so neither the peer's callbacks nor the data that the peer sends can delay
	// them.
	Alive func(name string)
	// Sending reports, every sendingInterval, that the stream from a peer is busy. The peer's
	// latest messages may then be waiting behind its earlier ones.
	Sending func(name string)
	// KeyRejected reports that a peer has refused a stream, because it could not find this process's
	// key in the node's record.
	KeyRejected func()
}

// streamTimeout is how long a stream may be silent. It leaves room for heartbeats
// that were late before and after a pause.
func (c *Config) streamTimeout() time.Duration {
	return max(idleTimeout, c.PauseMax+4*diallerHeartbeat)
}

// A Transport is one node's streams. It is safe for concurrent use.
type Transport struct {
	config     Config
	keys       *keyring
	warnings   rate.Sometimes // so that unauthenticated callers cannot flood the log
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	beforeTLS, beforeHello admission.Pending // unauthenticated connections: see handshakesMax

	mu      sync.Mutex // guards the maps, and the links' mutable fields
	links   map[string]*link
	inbound map[string]*inbound
}

// Start begins to accept streams. Callbacks may run before it returns.
func Start(c Config) *Transport {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	t := &Transport{
		config:   c,
		keys:     newKeyring(c.Lookup),
		warnings: rate.Sometimes{First: 3, Interval: 10 * time.Second},
		links:    map[string]*link{},
		inbound:  map[string]*inbound{},
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	for _, n := range c.Known {
		t.keys.expect(n.Name).record = n
	}
	for _, n := range c.Known {
		t.Meet(n.Name, n.PeerAddress)
	}
	t.goroutines.Go(t.listen)
	return t
}

// Meet keeps a stream open to the named node. While that node has a stream open to this one, the
// address in its hello is used instead of address, which may be stale.
func (t *Transport) Meet(name, address string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[name] == nil || t.inbound[name] == nil {
		t.setAddress(name, address)
	}
}

// Forget closes the streams with a node, until Meet or until it dials again.
// It does not wait for callbacks that are under way.
func (t *Transport) Forget(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[name]; l != nil {
		l.stop()
		delete(t.links, name)
	}
	if in := t.inbound[name]; in != nil {
		in.stop(nil)
	}
	t.keys.forget(name)
}

// Send sends a batch, and never waits for the network. With no stream to the peer
// the batch is dropped. One that exceeds FrameBytesMax or QueueBytesMax breaks the stream.
func (t *Transport) Send(to string, b *Batch) { t.send(to, b, true) }

// Queue is like Send, but always leaves the encrypting and writing to another goroutine.
func (t *Transport) Queue(to string, b *Batch) { t.send(to, b, false) }

// SendBack is like Send, but uses the stream that the peer dialled, on which no bulk data is
// queued. The batch may therefore overtake those of Send. The peer's Up reports each new such
// stream.
func (t *Transport) SendBack(to string, b *Batch) {
	var s *sender
	t.mu.Lock()
	if in := t.inbound[to]; in != nil {
		s = in.sender
	}
	t.mu.Unlock()
	if s != nil {
		s.send(b, true)
	}
}

func (t *Transport) send(to string, b *Batch, inline bool) {
	if s := t.senderTo(to); s != nil {
		s.send(b, inline)
	}
}

// Connected reports whether there is a stream to a peer. That cannot be worked out from Up and
// Down, because Down is also called for the stream from the peer.
func (t *Transport) Connected(to string) bool { return t.senderTo(to) != nil }

// Diagnose describes, for an operator, what is wrong with the link to a peer, or returns "" if it cannot
// tell. Either one end rejects the other's certificate, or only one of the two streams has been open
// for longer than a broken one takes to be noticed. The usual cause of that is a wrong advertised address.
func (t *Transport) Diagnose(name string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	l, dialledBack := t.links[name], t.inbound[name] != nil
	switch {
	case l != nil && l.rejection != "":
		return "a connection to " + name + ", " + l.rejection
	case l == nil || (l.sender != nil) == dialledBack || time.Since(l.changedAt) < t.config.streamTimeout():
		return ""
	case dialledBack:
		return fmt.Sprintf("a connection to %s, which can dial this node but cannot be dialled. Check %[1]s's --peer-advertise, %s, and any firewall", name, l.address)
	}
	return fmt.Sprintf("a connection from %s, which can be dialled but does not dial back. Check this node's --peer-advertise, %s, and any firewall", name, t.config.Self.Address)
}

// noteChange records that a stream to or from a peer has opened or closed. The caller holds mu.
func (t *Transport) noteChange(name string) {
	if l := t.links[name]; l != nil {
		l.changedAt = time.Now()
	}
}

// senderTo returns nil if there is no stream to that peer.
func (t *Transport) senderTo(name string) *sender {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[name]; l != nil {
		return l.sender
	}
	return nil
}

// Queued returns the bytes that were sent to a peer and have not yet reached the kernel.
func (t *Transport) Queued(to string) int {
	s := t.senderTo(to)
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queuedBytes
}

// Close breaks every stream, dropping what is queued, and waits until no
// callback is running.
func (t *Transport) Close() {
	t.mu.Lock()
	t.stop()
	t.mu.Unlock()
	t.config.Listener.Close()
	t.goroutines.Wait()
}

// closeWhenDone closes conn when ctx ends. The caller makes sure that ctx does end.
func closeWhenDone(ctx context.Context, conn net.Conn) {
	context.AfterFunc(ctx, func() { conn.Close() })
}
