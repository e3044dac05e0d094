package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/yield"
)

// A watcher is current while its events come within this of their confirmation.
const currentWithin = time.Second

// checkersMax bounds how many of a replaying audience's links connect, or check
// events, at once. The rest are parked, so writes and timed watchers never queue
// behind thousands of them for a processor.
const checkersMax = 10

// checkers has a place for each link that is at work. They stand for other
// machines, so they give way in this one's kernel too.
type checkers chan struct{}

func (c checkers) Lock() { c <- struct{}{} }

func (c checkers) Unlock() {
	<-c
	yield.Yield()
}

type watcher struct {
	workload.Watch
	start int64 // the first revision that it is owed
	// backlogEnd is the last revision in its range when its audience was formed.
	backlogEnd int64

	last     atomic.Int64 // it has had everything through here
	received atomic.Int64
	behindAt atomic.Int64 // when it was first created, or last got an event late
}

// A link is one connection, with one stream, that some watchers share.
type link struct {
	watchers  []*watcher // a watch's id is its index plus 1
	lateBytes atomic.Int64
	conn      Conn   // only with Config.Connect, whose connections outlast their streams
	created   []bool // by watcher, on the present stream
	hangUp    func() // ends that stream
}

// An Audience is a set of watchers that connect together.
type Audience struct {
	g         *Generator
	ctx       context.Context // ends when it leaves
	leave     context.CancelFunc
	timed     bool // a write's latency runs until they all have it
	watchers  []*watcher
	links     []link
	checkers  checkers      // unless it is timed, or stalls
	resumed   chan struct{} // nil unless it stalls
	joined    time.Duration
	uncreated atomic.Int64
}

// Watch attaches timed watchers, from the present on, and waits for the servers
// to create them.
func (g *Generator) Watch(watches []workload.Watch, connections int) error {
	a := g.NewAudience(watches, connections, func() int64 { return g.Revision() + 1 })
	a.timed, g.connections = true, g.connections+len(a.links)
	for _, w := range a.watchers {
		g.eachMachine(w, func(m int) { g.fanOut[m]++ })
	}
	a.Join()
	return g.await("watches were never created", a.uncreated.Load)
}

func (g *Generator) eachMachine(w *watcher, visit func(int)) {
	for m := g.Fleet.MachineOf(w.First); m <= g.Fleet.MachineOf(w.End-1); m++ {
		visit(m)
	}
}

// NewAudience prepares watchers that replay history, each from the revision that
// start draws for it. They are checked like any others, but not timed.
func (g *Generator) NewAudience(watches []workload.Watch, connections int, start func() int64) *Audience {
	a := &Audience{g: g, links: make([]link, min(connections, len(watches))), checkers: make(checkers, checkersMax)}
	a.ctx, a.leave = context.WithCancel(g.ctx)
	for i, watch := range watches {
		w := &watcher{Watch: watch, start: start()}
		w.last.Store(w.start - 1)
		for k := w.First; k < w.End; k++ {
			w.backlogEnd = max(w.backlogEnd, g.ledger.newest(k).revision.Load())
		}
		a.watchers = append(a.watchers, w)
		l := &a.links[i%len(a.links)]
		l.watchers = append(l.watchers, w)
	}
	a.uncreated.Store(int64(len(watches)))
	return a
}

// Join connects the watchers, all at once. They stay until Leave, or the end.
func (a *Audience) Join() {
	g := a.g
	g.mu.Lock()
	g.audiences = append(g.audiences, a)
	connections := len(g.conns)
	for _, each := range g.audiences {
		connections += len(each.links)
	}
	g.mu.Unlock()
	g.check(CheckOpenFiles(connections))
	if len(a.links) > g.Fleet.Connections()/2 {
		g.fitProcessors(bulkRate)
	}
	a.joined = g.Now()
	for i := range a.links {
		g.workers.Go(func() {
			// The step differs between links, so that a dead node's spread over the rest.
			n := len(g.WatchEndpoints)
			endpoint, step := i%n, 1+i/n%max(1, n-1)
			for attempt := 1; a.ctx.Err() == nil; attempt++ {
				if err := a.follow(&a.links[i], g.WatchEndpoints[endpoint]); a.ctx.Err() == nil {
					g.retrying(err, attempt)
				}
				endpoint, step = (endpoint+step)%n, 1
			}
			if conn := a.links[i].conn; conn != nil {
				conn.Close()
			}
		})
		runtime.Gosched() // or answers to writes would queue here behind every dial
	}
}

// follow resumes a link's watchers on one endpoint, until the stream breaks.
func (a *Audience) follow(l *link, endpoint string) error {
	call := wire.Call{Method: pb.Watch_Watch_FullMethodName, Metadata: map[string]string{rpctypes.MetadataRequireLeaderKey: rpctypes.MetadataHasLeader}}
	compacted := a.g.compacted.Load()
	if compacted > 0 && a.g.Party.Size > 1 {
		if err := a.g.awaitRevisions(compacted); err != nil {
			return err
		}
		for _, w := range l.watchers {
			a.passOver(w, compacted)
		}
	}
	for i, w := range l.watchers {
		// A quiet watcher's last event may have been compacted. Outside a party, the run fails if it is owed one that this skips.
		start := max(w.last.Load(), compacted) + 1
		create := &pb.WatchCreateRequest{WatchId: int64(i + 1), Key: w.Prefix, RangeEnd: w.RangeEnd(), PrevKv: w.PrevKV, StartRevision: start}
		call.Requests = append(call.Requests, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	ctx, hangUp := context.WithCancel(a.ctx)
	defer hangUp()
	l.created, l.hangUp = make([]bool, len(l.watchers)), hangUp
	if a.g.Connect != nil {
		return a.followDecoded(ctx, l, call)
	}
	if !a.timed && a.resumed == nil {
		call.Place = a.checkers
	}
	var response wire.WatchResponse
	stream := wire.Call.Stream
	if a.g.StockClient {
		stream = streamByStockClient
	}
	err := stream(call, ctx, endpoint, func(message []byte) {
		if err := a.receive(l, message, &response); err != nil {
			a.g.fail(fmt.Errorf("watching on %s: %w", endpoint, err))
		}
	})
	if errors.Is(err, wire.ErrCallTooLarge) {
		a.g.fail(err)
	}
	return err
}

// followDecoded is follow on a connection from Config.Connect.
func (a *Audience) followDecoded(ctx context.Context, l *link, call wire.Call) error {
	if l.conn == nil {
		conn, err := a.g.Connect()
		if err != nil {
			return err
		}
		l.conn = conn
	}
	ctx = metadata.NewOutgoingContext(ctx, metadata.New(call.Metadata))
	stream, err := pb.NewWatchClient(l.conn).Watch(ctx, EtcdCallOptions...)
	for i := 0; i < len(call.Requests) && err == nil; i++ {
		err = stream.SendMsg(call.Requests[i])
	}
	var response wire.WatchResponse
	for err == nil {
		var whole *pb.WatchResponse
		if whole, err = stream.Recv(); err == nil {
			response.Fill(whole)
			a.g.check(a.accept(l, &response, func() *pb.WatchResponse { return whole }))
		}
	}
	return err
}

func streamByStockClient(call wire.Call, ctx context.Context, endpoint string, sink wire.Sink) error {
	conn, err := Dial(endpoint)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx = metadata.NewOutgoingContext(ctx, metadata.New(call.Metadata))
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, call.Method, grpc.ForceCodecV2(wire.Codec))
	for i := 0; i < len(call.Requests) && err == nil; i++ {
		err = stream.SendMsg(call.Requests[i])
	}
	var placed wire.Sink = func(message []byte) {
		if call.Place != nil {
			call.Place.Lock()
			defer call.Place.Unlock()
		}
		sink(message)
	}
	for err == nil {
		err = stream.RecvMsg(placed)
	}
	return err
}

func (a *Audience) receive(l *link, message []byte, r *wire.WatchResponse) error {
	if a.resumed != nil {
		<-a.resumed
	}
	if err := r.Parse(message); err != nil {
		return err
	}
	return a.accept(l, r, func() *pb.WatchResponse {
		whole := new(pb.WatchResponse)
		_ = proto.Unmarshal(message, whole) // it is only for a cancellation or a complaint
		return whole
	})
}

// accept checks and counts one response. It calls decode only for one that is out of the ordinary.
func (a *Audience) accept(l *link, r *wire.WatchResponse, decode func() *pb.WatchResponse) error {
	now := a.g.Now()
	known := 1 <= r.WatchID && r.WatchID <= int64(len(l.watchers))
	if r.Canceled && known && a.g.Party.Size > 1 {
		if compacted := decode().CompactRevision; compacted > l.watchers[r.WatchID-1].last.Load() {
			raise(&a.g.compacted, compacted)
			a.g.compactions.cancelled.Add(1)
			l.hangUp()
			return nil
		}
	}
	if r.Canceled || !known || r.Created && l.created[r.WatchID-1] {
		whole := decode()
		whole.Events = nil
		return fmt.Errorf("unexpected response: %v", whole)
	}
	w := l.watchers[r.WatchID-1]
	l.created[r.WatchID-1] = l.created[r.WatchID-1] || r.Created
	if r.Created && w.behindAt.CompareAndSwap(0, int64(now)) {
		a.uncreated.Add(-1)
	}
	for i := range r.Events {
		e := &r.Events[i]
		write, err := a.g.ledger.checkEvent(&w.Watch, w.last.Load(), e)
		if err != nil {
			return fmt.Errorf("watcher of %q: %w", w.Prefix, err)
		}
		if a.timed {
			a.g.delivered(write, now)
		} else if confirmed := time.Duration(write.confirmed.Load()); write.due < a.joined || confirmed != 0 && now-confirmed > currentWithin {
			w.behindAt.Store(int64(now))
			l.lateBytes.Add(int64(len(e.Current.Key) + len(e.Current.Value) + len(e.Previous.Key) + len(e.Previous.Value)))
		}
		w.last.Store(e.Current.Revision)
		w.received.Add(1)
	}
	return nil
}

func (g *Generator) delivered(w *write, now time.Duration) {
	raise(&w.delivered, int64(now))
	if w.waiting.Add(-1) == 0 {
		g.undelivered.Add(-1)
	}
}

// CatchUp waits until every watcher has replayed its backlog and stays current.
// It returns how long that took each from joining.
func (a *Audience) CatchUp() (Latency, error) {
	var behindAt []time.Duration
	err := a.g.await("is the sum of revisions that watchers never replayed", func() (remaining int64) {
		behindAt = behindAt[:0]
		now := a.g.Now()
		for _, w := range a.watchers {
			at := time.Duration(w.behindAt.Load())
			remaining += max(0, w.backlogEnd-w.last.Load())
			if at == 0 || now-at < currentWithin {
				remaining += 1 + w.received.Load()
			}
			behindAt = append(behindAt, at-a.joined)
		}
		return remaining
	})
	return Summarize(behindAt), err
}

// Stall has an audience that has yet to join read nothing until resume is called.
// Catching up then counts from there.
func (a *Audience) Stall() (resume func()) {
	a.resumed = make(chan struct{})
	return func() {
		a.joined = a.g.Now()
		close(a.resumed)
	}
}

// Leave audits the watchers, while no load is played, and disconnects these.
func (a *Audience) Leave() error {
	g := a.g
	err := g.auditWatchers()
	a.leave()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.audiences = slices.DeleteFunc(g.audiences, func(other *Audience) bool { return other == a })
	return err
}

// Joined returns when the watchers began to connect.
func (a *Audience) Joined() time.Duration { return a.joined }

// ReplayedBytes returns, for each connection, the keys and values that it
// carried before its watchers were current.
func (a *Audience) ReplayedBytes() (bytes []int64) {
	for i := range a.links {
		bytes = append(bytes, a.links[i].lateBytes.Load())
	}
	return bytes
}

// auditWatchers waits until each watcher has had as many events as it is owed.
func (g *Generator) auditWatchers() error {
	type account struct {
		*watcher
		owed int64
	}
	var accounts []*account
	byMachine := make([][]*account, len(g.fanOut))
	g.mu.Lock()
	for _, a := range g.audiences {
		for _, w := range a.watchers {
			account := &account{watcher: w}
			accounts = append(accounts, account)
			g.eachMachine(w, func(m int) { byMachine[m] = append(byMachine[m], account) })
		}
	}
	g.mu.Unlock()
	for id := range g.ledger.count.Load() {
		w := g.ledger.at(id + 1)
		for _, account := range byMachine[g.Fleet.MachineOf(w.key)] {
			if w.revision.Load() >= account.start {
				account.owed++
			}
		}
	}
	return g.await("events never reached their watchers", func() (missing int64) {
		for _, account := range accounts {
			missing += account.owed - account.received.Load()
		}
		return missing
	})
}
