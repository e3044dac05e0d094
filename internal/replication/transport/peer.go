// Package transport carries frames between the nodes of one cluster, over TCP and
// mutual TLS 1.3. It knows nothing of what the frames mean.
//
// Each node dials every other, and sends on the stream that it dialled. The other
// direction carries only heartbeats and the few short batches of SendBack.
// A batch of frames arrives whole or not at all, at most once, and in the order
// of sending. Batches are lost only while there is no stream or as one breaks,
// and Config.Up says when there is a new one.
//
// Trust comes from the bucket: a process publishes its key's fingerprint in its
// node record, and nothing is delivered from a stream, or sent on one, until the
// other end has proved that it holds the published key. See docs/reference/formats/peer.md.
package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

const (
	// FrameBytesMax is the largest frame.
	FrameBytesMax = 64 << 20
	// QueueBytesMax bounds what waits to be sent to one peer, and so a batch.
	QueueBytesMax = 256 << 20

	// Both ends of a stream send heartbeats, and give the stream up after
	// silenceMax without a byte from the other, unless Config.PauseMax asks for
	// longer. The listener's are the more frequent, because several must fit in the
	// shortest leader timeout.
	diallerHeartbeat  = 250 * time.Millisecond
	listenerHeartbeat = 40 * time.Millisecond
	silenceMax        = 2 * time.Second
)

// An Identity is what a process tells the peers that it dials.
type Identity struct {
	head.Member
	Address   string // at which peers reach it
	ClientURL string
}

// Config describes a Transport. Only HonoursPasses, Known, Logger, Quoting, PauseMax and Bytes are optional.
//
// The callbacks run on the transport's goroutines with none of its locks held,
// and may call any of its methods but Close.
type Config struct {
	Self     Identity
	Listener net.Listener // the transport closes it
	Cluster  uint64
	// Compress applies to what this node sends. It reads either kind of stream.
	Compress bool
	// Quoting applies to lean batches, which need Compress.
	Quoting Quoting
	// PauseMax is the longest pause of a peer that its streams must outlast. A broken
	// stream counts as a lost leader, so it must be no less than the leader timeout.
	PauseMax time.Duration
	// Credentials' fingerprint must be the PeerKey of this node's record. Peers
	// refuse the node until they can read it there.
	Credentials *Credentials
	// Keys, if not nil, admit only peers that prove that they have one of them.
	Keys *crypt.Ring
	// Lookup reads a node's record from the bucket. It is called, at a bounded
	// rate, only when a peer shows a key that is not the one last read.
	Lookup func(ctx context.Context, name string) (head.Node, error)
	// HonoursPasses says whether a node's pass will do in the place of its record just now. Known are the passes to begin with.
	HonoursPasses func() bool
	Known         []Acquaintance
	Logger        *slog.Logger
	// Bytes returns what counts the traffic of a new connection with a trusted peer.
	Bytes func(peer string) (sent, received func(bytes float64))

	// Hello says that a peer dialled us. The transport dials back by itself.
	// Whatever came on that name's earlier streams has been delivered by now.
	Hello func(Identity)
	// Receive gets all the whole batches that have arrived, as one list. It may
	// keep the list, and each frame, which is an allocation of its own. The parcels are
	// runs of those frames that came packed.
	Receive func(from head.Member, frames [][]byte, parcels []*parcel.Parcel)
	// Down says that the stream to or from a peer broke or, with refused, that
	// nobody listens at its address. The latter repeats for each attempt to dial.
	Down func(name string, refused bool)
	// Up says that there is a new stream to a peer. What was sent earlier may be lost.
	Up func(name string)
	// Alive reports a heartbeat from a peer. Heartbeats travel against the direction
	// of the stream to that peer, so neither its callbacks nor what it Sends delays them.
	Alive func(name string)
	// Sending says, every sendingInterval, that the stream from a peer is busy, so that
	// what the peer has sent since may be waiting behind it.
	Sending func(name string)
	// Answer answers a peer's Call. It may block, and holds up no stream.
	Answer func(ctx context.Context, question []byte) []byte
}

// streamTimeout is how long a stream may be silent. It leaves room for heartbeats
// that were late before and after a pause.
func (c *Config) streamTimeout() time.Duration {
	return max(silenceMax, c.PauseMax+4*diallerHeartbeat)
}

// A Transport is one node's streams. It is safe for concurrent use.
type Transport struct {
	config     Config
	keys       *keyring
	ledgers    ledgers
	warnings   rate.Sometimes // so that strangers cannot flood the log
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	silent, greeting quota.Pending // see handshakesMax
	lines            lines

	mu      sync.Mutex // guards the maps, and the links' mutable fields
	links   map[string]*link
	inbound map[string]*inbound
}

// Start begins to accept streams. Callbacks may run before it returns.
func Start(c Config) *Transport {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	t := &Transport{
		config:   c,
		keys:     newKeyring(c),
		ledgers:  ledgers{Quoting: c.Quoting, open: map[head.Member]*ledger{}},
		warnings: rate.Sometimes{First: 3, Interval: 10 * time.Second},
		lines:    lines{idle: map[lineEnd][]*line{}, answering: map[string]chan struct{}{}},
		links:    map[string]*link{},
		inbound:  map[string]*inbound{},
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.goroutines.Go(t.listen)
	t.goroutines.Go(func() { t.lines.closeOld(t.ctx) })
	return t
}

// Meet keeps a stream open to the named node. While that node has a stream open
// to us, the address that it gave outranks this one, which may be stale.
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

// Queue is Send, but never spends the caller's time on encrypting and writing.
func (t *Transport) Queue(to string, b *Batch) { t.send(to, b, false) }

// SendBack is Send on the stream that the peer dialled, where nothing else queues. The
// batch may overtake those of Send. The peer's Up says when there is a new such stream.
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

// closeWhenDone ties a connection's life to a context that is sure to end.
func closeWhenDone(ctx context.Context, conn net.Conn) {
	context.AfterFunc(ctx, func() { conn.Close() })
}
