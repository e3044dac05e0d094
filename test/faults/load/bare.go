package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const (
	stillKey  = "/still"  // changes only in the last write of a run
	markerKey = "/marker" // changes in AwaitStreams
	// keptTTL is that of the leases which are renewed throughout. It outlasts every fault.
	keptTTL = 20 * time.Second
	// passingMax is how many short watches a busy stream has at once.
	passingMax   = 4
	bareStallMax = 500 * time.Millisecond
	// allWatches is the watch id of the answer to a progress request.
	allWatches = -1
)

// A bareStream is a Watch or a LeaseKeepAlive on gRPC's own stubs. The stock client
// would resume either unseen, and so hide a failover that went wrong.
type bareStream struct {
	what string
	// reached is a revision through which it has been served.
	reached atomic.Int64
}

func (l *Load) startBareStreams(e *endpoint) {
	add := func(what string) *bareStream {
		s := &bareStream{what: fmt.Sprintf("the %s stream of %s", what, e.address)}
		l.bare = append(l.bare, s)
		return s
	}
	busy, quiet, renewals := add("busy watch"), add("quiet watch"), add("keep-alive")
	l.watchers.Go(func() { l.watchBare(e, busy, true, everything) })
	// This one asks for no progress notices, so only checkpoints take it past a compaction.
	l.watchers.Go(func() { l.watchBare(e, quiet, false, record.Range{Key: stillKey}, record.Range{Key: markerKey}) })
	l.senders.Go(func() { l.keepLeases(e, renewals) })
}

// AwaitStreams makes a write, and returns its revision once every bare stream has reached it.
func (l *Load) AwaitStreams(ctx context.Context) (int64, error) {
	op, err := l.insist(ctx, l.anyEndpoint(), func() *request { return l.put(markerKey, 0) })
	if err != nil {
		return 0, err
	}
	for _, s := range l.bare {
		for s.reached.Load() < op.Revision {
			if !sleep(ctx, retryInterval/10) {
				return 0, fmt.Errorf("%s stalled at revision %d, short of %d", s.what, s.reached.Load(), op.Revision)
			}
		}
	}
	return op.Revision, nil
}

// A wrongResponse is a lapse other than the end of a stream.
type wrongResponse struct{ error }

func wrong(format string, args ...any) error { return wrongResponse{fmt.Errorf(format, args...)} }

// lapsed records why a stream stopped, and reports whether to open another.
func (l *Load) lapsed(e *endpoint, s *bareStream, err error) bool {
	if err == nil || l.ctx.Err() != nil {
		return false
	}
	_, isWrong := errors.AsType[wrongResponse](err)
	l.mu.Lock()
	l.record.Lapses = append(l.record.Lapses, record.Lapse{Endpoint: e.address, At: l.Now(), Ended: !isWrong, What: fmt.Sprint(s.what, ": ", err)})
	l.mu.Unlock()
	return sleep(l.ctx, retryInterval)
}

// watchBare watches some ranges for the whole run, on one stream if it can. A busy
// stream also stalls, asks for progress, and has short watches that come and go.
func (l *Load) watchBare(e *endpoint, s *bareStream, busy bool, ranges ...record.Range) {
	lasting := make([]*record.Watch, len(ranges))
	for i, keys := range ranges {
		lasting[i] = &record.Watch{Endpoint: e.address, Range: keys, Start: 1}
	}
	for again := true; again; {
		for i, w := range lasting {
			lasting[i] = l.open(record.Watch{Endpoint: w.Endpoint, Range: w.Range, Start: next(w)})
		}
		w := &bareWatch{Load: l, stream: s, endpoint: e, busy: busy, lasting: lasting, open: map[int64]*record.Watch{}, canceled: map[int64]bool{}}
		again = l.lapsed(e, s, w.run())
	}
}

// A bareWatch is one Watch call.
type bareWatch struct {
	*Load
	stream   *bareStream
	endpoint *endpoint
	busy     bool
	lasting  []*record.Watch
	call     pb.Watch_WatchClient

	mu       sync.Mutex // guards what follows
	creating []*record.Watch
	open     map[int64]*record.Watch
	passing  []int64 // the short watches that have not been canceled, oldest first
	canceled map[int64]bool
	notices  int // asked for, and not yet given
}

func (b *bareWatch) run() (err error) {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	b.call, err = pb.NewWatchClient(b.endpoint.client.ActiveConnection()).Watch(context.WithValue(ctx, bareKey{}, true), waitForReady, grpc.MaxCallRecvMsgSize(responseBytesMax))
	if err != nil {
		return err
	}
	for _, w := range b.lasting {
		b.create(w)
	}
	if b.busy {
		sender.Go(func() { b.stir(ctx) })
	}
	for stallAt := time.Now(); slices.ContainsFunc(b.lasting, func(w *record.Watch) bool { return !b.done(w) }); {
		response, err := b.call.Recv()
		if err != nil {
			return err
		}
		if err := b.note(response); err != nil {
			return err
		}
		if b.busy && time.Now().After(stallAt) {
			sleep(b.finishing, rand.N(bareStallMax))
			stallAt = time.Now().Add(rand.N(stallMax))
		}
	}
	return nil
}

// stir never waits for an answer, so a failover finds requests of every kind in flight.
func (b *bareWatch) stir(ctx context.Context) {
	for sleep(ctx, rand.N(retryInterval)) && b.finishing.Err() == nil {
		b.mu.Lock()
		create, request := len(b.passing)+len(b.creating) < passingMax, new(pb.WatchRequest)
		switch {
		case create:
		case len(b.passing) > 0 && rand.N(2) == 0:
			id := b.passing[0]
			b.passing, b.canceled[id] = b.passing[1:], true
			request.RequestUnion = &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}
		default:
			b.notices++
			request.RequestUnion = &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		}
		b.mu.Unlock()
		if create {
			start := rand.Int64N(2) * b.stream.reached.Load() // the present, or the near past
			b.create(&record.Watch{Endpoint: b.endpoint.address, Range: group(rand.N(groups)), Start: start, Previous: rand.N(2) == 0})
		} else {
			_ = b.call.Send(request) // Recv has the reason
		}
	}
}

func (b *bareWatch) create(w *record.Watch) {
	request := &pb.WatchCreateRequest{Key: []byte(w.Key), RangeEnd: []byte(w.End), StartRevision: w.Start, PrevKv: w.Previous}
	b.mu.Lock()
	b.creating = append(b.creating, w)
	b.mu.Unlock()
	_ = b.call.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}) // Recv has the reason
}

// note records a response, or says what is wrong with it.
func (b *bareWatch) note(r *pb.WatchResponse) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	revision := r.Header.GetRevision()
	switch w := b.open[r.WatchId]; {
	case r.Created && (w != nil || len(b.creating) == 0):
		return wrong("watch %d was created a second time", r.WatchId)
	case r.Created && r.Canceled:
		return wrong("a watch was refused: %s", r.CancelReason)
	case r.Created:
		b.created(r.WatchId, revision)
	case r.WatchId == allWatches && b.notices > 0:
		b.notices--
		for _, w := range b.open {
			b.deliver(w, revision, 0, nil)
		}
	case w == nil:
		return wrong("nothing asked for a response with the id %d at revision %d", r.WatchId, revision)
	case r.CompactRevision != 0:
		b.deliver(w, 0, r.CompactRevision, nil)
		if slices.Contains(b.lasting, w) {
			return wrong("%v had missed nothing, and was told of a compaction at %d", w, r.CompactRevision)
		}
	case r.Canceled && !b.canceled[r.WatchId]:
		return wrong("%v was canceled: %s", w, r.CancelReason)
	case r.Canceled:
		delete(b.open, r.WatchId)
		delete(b.canceled, r.WatchId)
	default:
		b.deliver(w, revision, 0, r.Events)
		if slices.Contains(b.lasting, w) {
			raise(&b.stream.reached, next(w)-1)
		}
	}
	return nil
}

func (b *bareWatch) created(id, revision int64) {
	w := b.creating[0]
	b.creating = b.creating[1:]
	if !slices.Contains(b.lasting, w) {
		if w.Start == 0 {
			w.Start = revision + 1
		}
		w, b.passing = b.Load.open(*w), append(b.passing, id)
	}
	b.open[id] = w
}

// keepLeases renews two leases, each with a key, for the whole run.
func (l *Load) keepLeases(e *endpoint, s *bareStream) {
	ids := []int64{l.serial.Add(1), l.serial.Add(1)}
	for _, id := range ids {
		l.send(e, &request{Op: record.Op{Kind: record.Grant, Lease: id, TTL: keptTTL}})
		l.send(e, l.put(fmt.Sprintf("%s%d/0", leasedKeys, id), id))
	}
	for again := true; again; {
		again = l.lapsed(e, s, l.renew(e, s, ids)) && l.finishing.Err() == nil
	}
	for _, id := range ids {
		l.send(e, &request{Op: record.Op{Kind: record.Revoke, Lease: id}})
	}
}

func (l *Load) renew(e *endpoint, s *bareStream, ids []int64) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	call, err := pb.NewLeaseClient(e.client.ActiveConnection()).LeaseKeepAlive(ctx, waitForReady)
	if err != nil {
		return err
	}
	for sleep(l.finishing, rand.N(retryInterval)) {
		began, known := l.Now(), l.Revision()
		for _, id := range ids {
			_ = call.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv has the reason
		}
		for _, id := range ids {
			response, err := call.Recv()
			if err != nil {
				return err
			}
			if response.ID != id || response.TTL != int64(keptTTL/time.Second) {
				return wrong("the renewal of lease %d was answered with %v", id, response)
			}
			l.keep(record.Op{Endpoint: e.address, Call: began, Return: l.Now(), Kind: record.Renew, Lease: id, TTL: keptTTL, Outcome: record.Confirmed})
		}
		s.reached.Store(known)
	}
	return nil
}
