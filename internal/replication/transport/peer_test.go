package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

const patience = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A directory stands for the bucket's node records.
type directory struct {
	records sync.Map
	down    atomic.Bool
	lookups atomic.Int64
}

func (d *directory) lookup(_ context.Context, name string) (head.Node, error) {
	d.lookups.Add(1)
	if record, ok := d.records.Load(name); ok && !d.down.Load() {
		return record.(head.Node), nil
	}
	return head.Node{}, errors.New("no record")
}

// A node is a transport that keeps a list of what it was told.
type node struct {
	*Transport
	Identity
	t        testing.TB
	received chan [][]byte

	mu      sync.Mutex
	events  []string
	changed chan struct{}
}

func (d *directory) start(t testing.TB, name string, changes ...func(*Config)) *node {
	n := &node{t: t, received: make(chan [][]byte, 1<<16), changed: make(chan struct{}, 1)}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c := Config{
		Self:        Identity{head.Member{Name: name, Incarnation: entry.Incarnation(rand.Uint64())}, listener.Addr().String(), "http://" + name},
		Listener:    listener,
		Cluster:     7,
		Credentials: must(NewCredentials(Files{}, quiet)),
		Lookup:      d.lookup,
		Hello:       func(peer Identity) { n.note("hello", peer) },
		Receive:     func(_ head.Member, frames [][]byte, _ []*parcel.Parcel) { n.received <- frames },
		Down:        func(name string, refused bool) { n.note("down", name, refused) },
		Up:          func(name string) { n.note("up", name) },
		Alive:       func(string) {},
		Sending:     func(string) {},
	}
	for _, change := range changes {
		change(&c)
	}
	d.records.Store(name, head.Node{Member: c.Self.Member, PeerKey: c.Credentials.Fingerprint()})
	n.Identity, n.Transport = c.Self, Start(c)
	t.Cleanup(n.Close)
	return n
}

func batchOf(frames ...[]byte) *Batch {
	b := new(Batch)
	b.Add(frames...)
	return b
}

func (n *node) Send(to string, frames ...[]byte) { n.Transport.Send(to, batchOf(frames...)) }

func (n *node) note(event ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.events = append(n.events, fmt.Sprintf("%#v", event))
	select {
	case n.changed <- struct{}{}:
	default:
	}
}

// await waits for an event, and takes it off the list.
func (n *node) await(event ...any) {
	n.t.Helper()
	for timeout := time.After(patience); ; {
		n.mu.Lock()
		at := slices.Index(n.events, fmt.Sprintf("%#v", event))
		if at >= 0 {
			n.events = slices.Delete(n.events, at, at+1)
		}
		n.mu.Unlock()
		if at >= 0 {
			return
		}
		select {
		case <-n.changed:
		case <-timeout:
			n.t.Fatalf("%s never saw %v", n.Name, event)
		}
	}
}

func (n *node) next() [][]byte {
	n.t.Helper()
	select {
	case frames := <-n.received:
		return frames
	case <-time.After(patience):
		n.t.Fatalf("%s received nothing", n.Name)
		return nil
	}
}

// connect has a meet b, and waits for the streams both ways.
func connect(a, b *node) {
	a.t.Helper()
	a.Meet(b.Name, b.Address)
	a.await("up", b.Name)
	b.await("up", a.Name)
	a.await("hello", b.Identity)
	b.await("hello", a.Identity)
}

func exchange(a, b *node) {
	a.t.Helper()
	for from, to := range map[*node]*node{a: b, b: a} {
		from.Send(to.Name, []byte(from.Name))
		if got := to.next(); len(got) != 1 || string(got[0]) != from.Name {
			a.t.Fatalf("%s received %q", to.Name, got)
		}
	}
}

// A proxy stands in front of a node, and can break or swallow its connections.
type proxy struct {
	era      atomic.Int64 // bytes of connections from an earlier era vanish
	severing atomic.Bool  // connections break after a random number of bytes
	relayed  atomic.Int64 // bytes
}

func (p *proxy) front(t testing.TB) func(*Config) {
	return func(c *Config) {
		listener, target := must(net.Listen("tcp", "127.0.0.1:0")), c.Self.Address
		t.Cleanup(func() { listener.Close() })
		c.Self.Address = listener.Addr().String()
		go func() {
			for from, err := listener.Accept(); err == nil; from, err = listener.Accept() {
				if to, err := net.Dial("tcp", target); err == nil {
					go p.relay(t.Context(), from, to, p.era.Load())
					go p.relay(t.Context(), to, from, p.era.Load())
				} else {
					from.Close()
				}
			}
		}()
	}
}

func (p *proxy) relay(ctx context.Context, from, to net.Conn, era int64) {
	defer to.Close()
	var r io.Reader = from
	if p.severing.Load() {
		r = io.LimitReader(from, 10_000+rand.Int64N(2_000_000))
	}
	for buffer := make([]byte, 32<<10); ; {
		n, err := r.Read(buffer)
		p.relayed.Add(int64(n))
		if era != p.era.Load() {
			<-ctx.Done()
			return
		}
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// numbered makes batch i: frames of many sizes, each saying where it belongs.
func numbered(i uint64) [][]byte {
	frames := make([][]byte, 1+i%4)
	for j := range frames {
		size := [...]int{0, 1, 100, 7000, 7000, 20_000, 300_000}[(i+uint64(j)*3)%7]
		frames[j] = append(binary.LittleEndian.AppendUint64(nil, i), bytes.Repeat([]byte{byte(i) + byte(j)}, size)...)
	}
	return frames
}

// numbers checks that frames are whole batches, and returns which.
func numbers(t *testing.T, frames [][]byte) (batches []uint64) {
	for len(frames) > 0 {
		i := binary.LittleEndian.Uint64(frames[0])
		want := numbered(i)
		if len(frames) < len(want) || !slices.EqualFunc(frames[:len(want)], want, bytes.Equal) {
			t.Fatalf("batch %d is not whole", i)
		}
		batches, frames = append(batches, i), frames[len(want):]
	}
	return batches
}

func compressing(c *Config) { c.Compress = true }

func TestBatchesArriveWholeAndInOrder(t *testing.T) {
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b", compressing)
	connect(a, b)
	sendNumbered(t, a, b)
	sendNumbered(t, b, a)
}

func TestOnlyANodeThatIsToldToCompressesWhatItSends(t *testing.T) {
	var d directory
	var toA, toB proxy
	a, b := d.start(t, "a", toA.front(t), compressing), d.start(t, "b", toB.front(t))
	connect(a, b)
	const size = 1 << 20
	for from, to := range map[*node]*node{a: b, b: a} {
		from.Send(to.Name, make([]byte, size))
		to.next()
	}
	if packed, plain := toB.relayed.Load(), toA.relayed.Load(); packed > size/10 || plain < size {
		t.Fatalf("%d zeros took %d bytes compressed, and %d not", size, packed, plain)
	}
}

func TestAParcelIsCompressedOnceForAllPeers(t *testing.T) {
	var d directory
	a, frame := d.start(t, "a", compressing), make([]byte, 100_000)
	var batch Batch
	batch.AddParcel(parcel.New([][]byte{frame}))
	for _, name := range []string{"b", "c"} {
		to := d.start(t, name)
		connect(a, to)
		a.Queue(name, &batch)
		if got := to.next(); len(got) != 1 || len(got[0]) != len(frame) || got[0][0] != 0 {
			t.Fatalf("%s did not get the frame as it first was", name)
		}
		frame[0]++ // which would show if it were compressed again
	}
}

func sendNumbered(t *testing.T, a, b *node) {
	for sent, got := uint64(0), uint64(0); sent < 500; {
		for range 1 + rand.IntN(20) {
			frames := numbered(sent)
			loose := rand.IntN(len(frames) + 1)
			batch := batchOf(frames[:loose]...)
			batch.AddParcel(parcel.New(frames[loose:]))
			send := []func(string, *Batch){a.Transport.Send, a.Queue}[rand.IntN(2)]
			send(b.Name, batch)
			sent++
		}
		for got < sent {
			for _, i := range numbers(t, b.next()) {
				if got++; i != got-1 {
					t.Fatalf("got batch %d, want %d", i, got-1)
				}
			}
		}
	}
}

func TestBreakingStreamsNeverSplitRepeatOrReorderBatches(t *testing.T) {
	var d directory
	var p proxy
	p.severing.Store(true)
	a, b := d.start(t, "a"), d.start(t, "b", p.front(t))
	a.Meet("b", b.Address)
	for round := range uint64(8) {
		a.await("up", "b")
		for i := range uint64(40) {
			a.Send("b", numbered(40*round+i)...)
		}
	}
	b.Close()
	close(b.received)
	var got []uint64
	for frames := range b.received {
		got = append(got, numbers(t, frames)...)
	}
	if len(got) == 0 || !slices.IsSorted(got) || len(slices.Compact(slices.Clone(got))) != len(got) {
		t.Fatalf("received batches %v", got)
	}
}

func TestADeadPeerIsReportedAndItsSuccessorFoundByItsHello(t *testing.T) {
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b")
	connect(a, b)
	b.Close()
	a.await("down", "b", false)
	a.await("down", "b", true)
	a.Send("b", []byte("dropped"))
	successor := d.start(t, "b")
	connect(successor, a)
	a.Meet("b", b.Address) // stale news must not undo it
	exchange(a, successor)
}

func TestANewerProcessReplacesAnOlderThatStillRuns(t *testing.T) {
	var d directory
	a, old := d.start(t, "a"), d.start(t, "b")
	connect(a, old)
	successor := d.start(t, "b")
	connect(successor, a)
	old.await("down", "a", false)
	old.Send("a", []byte("from the past"))
	exchange(a, successor)
}

func TestBlackHoledStreamsAreReplacedEvenWhileTheBucketIsDown(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	var d directory
	var p proxy
	a, b, idle := d.start(t, "a", p.front(t)), d.start(t, "b", p.front(t)), d.start(t, "idle")
	c := d.start(t, "c")
	connect(c, idle)
	connect(a, b)
	d.down.Store(true)
	p.era.Add(1)
	a.await("down", "b", false)
	connect(a, b)
	exchange(a, b)
	exchange(c, idle)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.events) > 0 {
		t.Fatalf("a stream that was merely idle as long saw %v", c.events)
	}
}

func TestSendNeverBlocksAndLosesNothingToAStalledReceiver(t *testing.T) {
	var d directory
	stalled, frames := make(chan struct{}), make(chan []byte, 1000)
	a, b := d.start(t, "a"), d.start(t, "b", func(c *Config) {
		c.Receive = func(_ head.Member, batch [][]byte, _ []*parcel.Parcel) {
			<-stalled
			for _, frame := range batch {
				frames <- frame
			}
		}
	})
	connect(a, b)
	a.Transport.mu.Lock()
	s := a.links["b"].sender
	a.Transport.mu.Unlock()
	for i := range 500 { // enough to fill the kernel's buffers, part way through an inline write
		s.mu.Lock()
		s.inline.evenAt = time.Time{}
		s.mu.Unlock()
		a.Send("b", bytes.Repeat([]byte{byte(i)}, 60_000))
	}
	close(stalled)
	for i := range 500 {
		select {
		case frame := <-frames:
			if !bytes.Equal(frame, bytes.Repeat([]byte{byte(i)}, 60_000)) {
				t.Fatalf("frame %d is wrong", i)
			}
		case <-time.After(patience):
			t.Fatalf("frame %d never came", i)
		}
	}
}

func TestHeartbeatsComeFromAPeerWhoseReceiverIsStuck(t *testing.T) {
	var d directory
	heartbeats, stuck, release := make(chan struct{}), make(chan struct{}), make(chan struct{})
	a := d.start(t, "a", func(c *Config) {
		c.Alive = func(string) {
			select {
			case heartbeats <- struct{}{}:
			default:
			}
		}
	})
	b := d.start(t, "b", func(c *Config) {
		c.Receive = func(head.Member, [][]byte, []*parcel.Parcel) { close(stuck); <-release }
	})
	defer close(release)
	a.Meet("b", b.Address)
	a.await("up", "b")
	a.Send("b", []byte("x"))
	<-stuck
	for range 3 {
		select {
		case <-heartbeats:
		case <-time.After(patience):
			t.Fatal("the heartbeats stopped")
		}
	}
}

func TestABatchThatIsSentBackOvertakesAStuckStream(t *testing.T) {
	var d directory
	back, stuck, release := make(chan head.Member, 1), make(chan struct{}), make(chan struct{})
	defer close(release)
	a, b := d.start(t, "a"), d.start(t, "b", func(c *Config) {
		c.Receive = func(from head.Member, frames [][]byte, _ []*parcel.Parcel) {
			if string(frames[0]) == "back" {
				back <- from
				return
			}
			close(stuck)
			<-release
		}
	})
	connect(a, b)
	a.Send("b", []byte("first"))
	<-stuck
	a.SendBack("b", batchOf([]byte("back")))
	select {
	case from := <-back:
		if from != a.Member {
			t.Errorf("it came from %v, not %v", from, a.Member)
		}
	case <-time.After(patience):
		t.Fatal("it never came")
	}
}

func TestTooMuchBreaksTheStreamRatherThanLeaveAGap(t *testing.T) {
	huge := make([]byte, FrameBytesMax+1)
	for _, batch := range [][][]byte{{huge}, slices.Repeat([][]byte{huge[1:]}, QueueBytesMax/FrameBytesMax)} {
		var d directory
		a, b := d.start(t, "a"), d.start(t, "b")
		connect(a, b)
		a.Send("b", batch...)
		a.await("down", "b", false)
		a.await("up", "b")
		exchange(a, b)
	}
}

func TestAForgottenPeerIsNoLongerSentTo(t *testing.T) {
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b")
	connect(a, b)
	d.down.Store(true) // so that b cannot come back yet
	a.Forget("b")
	a.Send("b", []byte("dropped"))
	b.await("down", "a", false)
	d.down.Store(false)
	a.await("up", "b")
	b.await("up", "a")
	exchange(a, b)
}

func TestAPeerStaysConnectedWhenOnlyTheStreamFromItBreaks(t *testing.T) {
	var d directory
	a, b := d.start(t, "a"), d.start(t, "b")
	connect(a, b)
	exchange(a, b)
	a.Transport.mu.Lock()
	a.inbound["b"].stop(nil)
	a.Transport.mu.Unlock()
	a.await("down", "b", false)
	if toPeer, toStranger := a.senderTo("b") != nil, a.senderTo("c") != nil; !toPeer || toStranger {
		t.Errorf("connected to b: %v; to a stranger: %v", toPeer, toStranger)
	}
}
