package proxy

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/failover/grpcclient"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// Every stream has the same window, and takes in a whole message once it has seen its
// start. A window that is wide enough for one watcher of everything is far too wide for
// thousands that do not read. So the proxy leaves nothing with a node's connection unpaid:
//
//  1. It reads a node's responses as they come. Those that the caller has no room for wait,
//     encoded, in the stream's outbox, at the expense of the caller's address.
//  2. A node announces a large response, and it is paid for before it is read.
//  3. To stop reading, and so make the node hold back, costs a whole window.
//  4. A stream that cannot pay lets go of its node, and is resumed once it can. An address's connections take turns at that.
//  5. While any cannot, the callers that have stopped reading are cut off.

const (
	streamWindowBytes = grpcclient.StreamWindowBytes
	// From pauseBytes in its outbox, a stream would rather pay for a window than read on.
	pauseBytes = 1 << 20
	// sureBytes, of responses and of requests, are never refused. The limit on streams bounds them.
	sureBytes = 16 << 10
	// A response is held as it came, decoded, and encoded again. A small request is far larger decoded.
	responseCopies, requestCopies = 3, 4
	// entryBytes is what it costs to queue an empty response.
	entryBytes = 32
	// A caller that has read next to nothing for unreadTimeout has stopped.
	unreadTimeout = 5 * time.Second
	// paidAheadFor is time for a replay to reach a response again.
	paidAheadFor = time.Minute
	// roomPauseMax is the longest that the first of an address's streams waits before it asks for memory again.
	roomPauseMax = 250 * time.Millisecond
)

// A streamMemory is what all streams together may keep. It has a ledger of its
// own, or streams that are not read would have their neighbours' calls refused.
type streamMemory struct {
	ledger   *quota.Ledger
	limit    int64
	short    atomic.Bool // a stream has been refused since the last look
	outboxes sync.Map    // the set of them
}

func newStreamMemory(limit int64) *streamMemory {
	limit = cmp.Or(limit, quota.Defaults[quota.Bytes])
	return &streamMemory{ledger: quota.NewLedger(quota.Limits{quota.Bytes: limit}), limit: limit}
}

// endUnreadStreams frees memory that others need. Such a caller resumes its watches if it ever reads again.
func (p *Proxy) endUnreadStreams() {
	for wait.Sleep(p.running, unreadTimeout) == nil {
		short, ended := p.memory.short.Swap(false), 0
		for o := range p.memory.outboxes.Range {
			if call := o.(*outbox).call; call.Stalled() && short {
				call.Abort()
				ended++
			}
		}
		if ended > 0 {
			p.monitor.logger.Warn("ended streams whose callers do not read, to free memory for the others", "streams", ended)
		}
	}
}

// An outbox takes one stream's responses to its caller, and pays for all that the stream keeps.
type outbox struct {
	memory   *streamMemory
	account  *quota.Account
	call     *grpcserver.Call
	wholeMax int            // see frontend.JSONWholeMax; 0 unless the caller is the gateway
	sender   sync.WaitGroup // of the goroutine that empties the queue, while there is one

	// These three belong to whoever reads from the node.
	lacked          shortfall
	announced, paid int64 // the cost of the responses that are on their way, and what is held for them

	mu       sync.Mutex // guards what follows
	queue    [][]byte   // the first is being written
	queued   int64      // its cost
	requests int64      // what is held for those
	closed   bool
}

// A shortfall is what a stream was last shed for. Those responses may never come, as when their watch is canceled, so
// what it pays ahead is given back after any response. If they come all the same, it pays for them all at the first.
type shortfall struct {
	cost    int64       // of those that had been announced
	payment int64       // which allows for more fragments
	at      time.Time   // when that was first made, or zero once they have come
	refund  *time.Timer // gives it back if nothing comes, or is nil
}

// open returns an outbox for a call, which the caller must close. The JSON gateway's callers share an account.
func (m *streamMemory) open(ctx context.Context) *outbox {
	address := "gateway"
	if remote, ok := ctx.Value(remoteAddressKey{}).(*net.TCPAddr); ok {
		address = quota.AddressOf(remote.IP)
	}
	o := &outbox{memory: m, account: m.ledger.Open(address), call: grpcserver.CallOf(ctx)}
	m.outboxes.Store(o, nil)
	return o
}

// close waits until the caller has had every response, or has gone.
func (o *outbox) close() {
	o.forget()
	o.sender.Wait()
	o.memory.outboxes.Delete(o)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.account.Release(quota.Bytes, o.requests)
	o.account.Close()
	o.closed = true
}

func (o *outbox) take(bytes int64) bool {
	if o.account.Take(quota.Bytes, bytes) != nil {
		o.memory.short.Store(true)
		return false
	}
	return true
}

// Keep implements failover.Outlet.
func (o *outbox) Keep(requestBytes int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch more := max(requestCopies*int64(requestBytes)-sureBytes, 0) - o.requests; {
	case o.closed || more == 0:
	case more < 0:
		o.account.Release(quota.Bytes, -more)
		o.requests += more
	case o.take(more):
		o.requests += more
	default:
		return false
	}
	return true
}

// TryExpect implements failover.Outlet.
func (o *outbox) TryExpect(bytes int64) bool {
	o.stopRefund()
	announced := o.announced + responseCopies*bytes
	due := max(announced, o.foreseen())
	if due > o.paid && !o.take(due-o.paid) {
		return false
	}
	o.announced, o.paid = announced, max(o.paid, due)
	return true
}

// foreseen returns the payment for the responses that o was shed for, or 0 if they are no longer expected.
func (o *outbox) foreseen() int64 {
	if time.Since(o.lacked.at) >= paidAheadFor {
		return 0
	}
	return o.lacked.payment
}

// stopRefund adds what o has paid ahead to paid, unless that has been given back.
func (o *outbox) stopRefund() {
	if o.lacked.refund != nil && o.lacked.refund.Stop() {
		o.paid += o.lacked.payment
	}
	o.lacked.refund = nil
}

// expect pays for a response that node has announced.
func (o *outbox) expect(ctx context.Context, node grpc.ClientStream, bytes int64) {
	if o.TryExpect(bytes) {
		return
	}
	// The fragments of a response are held until the last. If it asked only for those so far, it might start over for each.
	cost, foreseen := o.announced+responseCopies*bytes, o.foreseen()
	payment := max(cost+o.paid, foreseen)
	failover.Shed(node)
	o.forget()
	o.sender.Wait()
	if o.awaitRoom(ctx, payment) != nil {
		return
	}
	if payment > foreseen {
		o.lacked = shortfall{cost: cost, payment: payment, at: time.Now()}
	}
	o.lacked.refund = time.AfterFunc(paidAheadFor, func() { o.account.Release(quota.Bytes, payment) })
}

// awaitRoom takes bytes, behind the earlier streams of its connection and then behind one of each other connection from its address.
// A large amount fits whenever a small one does, so the first in line holds up nobody who could be served.
func (o *outbox) awaitRoom(ctx context.Context, bytes int64) error {
	var lines []wait.Line
	if own, direct := ctx.Value(connectionLineKey{}).(wait.Line); direct { // the gateway's calls have none
		lines = append(lines, own)
	}
	for _, line := range append(lines, o.account.Line()) {
		if err := line.Join(ctx); err != nil {
			return err
		}
		defer line.Leave()
	}
	for pause := time.Millisecond; !o.take(bytes); pause = min(2*pause, roomPauseMax) {
		if err := wait.Sleep(ctx, pause/2+rand.N(pause/2)); err != nil {
			return err
		}
	}
	return nil
}

// Dropped implements failover.Outlet.
func (o *outbox) Dropped() { o.forget() }

// forget gives back what was paid for responses to come.
func (o *outbox) forget() {
	o.stopRefund()
	if o.paid > 0 {
		o.account.Release(quota.Bytes, o.paid)
	}
	o.announced, o.paid = 0, 0
}

// passed is forget after a response.
func (o *outbox) passed() {
	if o.announced >= o.lacked.cost {
		o.lacked.at = time.Time{}
	}
	o.forget()
}

// TryPass implements failover.Outlet.
func (o *outbox) TryPass(encoded []byte) bool {
	if !o.isEmpty() || !o.call.TryWrite(encoded) {
		return false
	}
	o.passed()
	return true
}

// Flush implements failover.Outlet.
func (o *outbox) Flush() { o.call.Flush() }

func (o *outbox) isEmpty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queue) == 0
}

// pass sends or queues a response of node's, and empties it. It returns when the next may be read.
func (o *outbox) pass(node grpc.ClientStream, response proto.Message) error {
	queued, err := o.putInPieces(response)
	if fragment, ok := response.(interface{ GetFragment() bool }); ok && fragment.GetFragment() {
		return err // the rest are at hand, and paid for
	}
	proto.Reset(response)
	o.passed()
	switch {
	case err != nil || queued <= sureBytes:
	case queued >= pauseBytes && o.account.HasRoom(quota.Bytes, o.memory.limit/2):
		o.account.Force(quota.Bytes, streamWindowBytes)
		o.sender.Wait()
		o.account.Release(quota.Bytes, streamWindowBytes)
	case !o.take(0) || queued >= streamWindowBytes:
		failover.Shed(node)
		o.sender.Wait()
	}
	return err
}

// putInPieces is put, but splits the events that are too many for the JSON gateway to hold.
func (o *outbox) putInPieces(response proto.Message) (queued int64, _ error) {
	r, isWatch := response.(*pb.WatchResponse)
	if !isWatch || o.wholeMax == 0 || r.Fragment || proto.Size(r) <= o.wholeMax {
		return o.put(response)
	}
	for n, bytes := 0, 0; n+1 < len(r.Events); n++ {
		if bytes += proto.Size(r.Events[n]); bytes >= frontend.JSONPieceBytes {
			piece := &pb.WatchResponse{Header: r.Header, WatchId: r.WatchId, Events: r.Events[:n+1]}
			piece.ProtoReflect().SetUnknown(extension.Continued)
			if _, err := o.put(piece); err != nil {
				return 0, err
			}
			clear(piece.Events)
			r.Events, n, bytes = r.Events[n+1:], -1, 0
		}
	}
	return o.put(r)
}

// put returns the cost of the queue.
func (o *outbox) put(response proto.Message) (queued int64, _ error) {
	if o.isEmpty() && o.call.TrySendMsg(response, extension.AnnouncedBytesMin) {
		return 0, nil
	}
	encoded, err := proto.Marshal(response)
	if err != nil {
		return 0, err
	}
	o.account.Force(quota.Bytes, costOf(encoded))
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.queue, o.queued = append(o.queue, encoded), o.queued+costOf(encoded); len(o.queue) == 1 {
		o.sender.Go(func() { o.sendQueue(encoded) })
	}
	return o.queued, nil
}

func costOf(encoded []byte) int64 { return int64(len(encoded) + entryBytes) }

// sendQueue begins with the queue's first response, and ends when it has none.
func (o *outbox) sendQueue(next []byte) {
	for more := true; more; {
		if o.call.Write(next) != nil {
			o.call.Abort() // so that nothing follows a response that is missing
		}
		o.account.Release(quota.Bytes, costOf(next))
		o.mu.Lock()
		o.queue[0], o.queue, o.queued = nil, o.queue[1:], o.queued-costOf(next)
		if more = len(o.queue) > 0; more {
			next = o.queue[0]
		}
		o.mu.Unlock()
	}
	o.call.Flush()
}
