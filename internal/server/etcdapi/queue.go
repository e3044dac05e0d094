package etcdapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/watch"
)

// quickJoin is how long the read and the write that join a queue may take, and still stand in for
// a read after them. The answer is linearizable either way, but a slow one is more likely to be outdated.
const quickJoin = 20 * time.Millisecond

// quietInterval is how often a caller that waits has its rights checked, and an observer that can resume is told how far it has come.
// That bounds what the next node must replay, which needs the bucket once it has left the memory.
const quietInterval = 2 * time.Second

// A lockQueue is a lock or an election: the keys under its name, in the order of their
// creation, of which the first holds it. etcd's clients lay out theirs in the same
// way, so the two kinds exclude each other. All but a withdrawal is done with the caller's rights.
type lockQueue struct {
	*Server
	keys entry.KeyRange
}

func (s *Server) lockQueue(name []byte) lockQueue {
	return lockQueue{s, entry.KeyRange{Start: fmt.Appendf(nil, "%s/", name), End: fmt.Appendf(nil, "%s0", name)}}
}

// A waiter is one caller's key in a queue.
type waiter struct {
	key     []byte
	lease   int64
	created int64
	put     int64           // the revision at which the call has put it, or 0
	mark    store.Digest    // of its last put, unless the call has a request id
	pending store.RequestID // of a put whose outcome is unknown

	replaced     int64           // the revision that the key had before, or 0
	withdrawalID store.RequestID // is set with put
}

// acquire joins the queue, or finds the place that the lease already has, and returns
// once that is the first.
func (q lockQueue) acquire(ctx context.Context, lease int64, value []byte) (waiter, *pb.ResponseHeader, error) {
	ctx = q.rememberCaller(ctx)
	if _, _, err := q.authorize(ctx, mayRead(q.keys.Start, q.keys.End)); err != nil {
		return waiter{}, nil, err
	}
	// A caller that waits has a watch stream and a goroutine beside its call, and so takes the memory of two streams.
	account := frontend.AccountOf(ctx)
	if err := account.Take(quota.Streams, 1); err != nil {
		return waiter{}, nil, frontend.LimitError(err)
	}
	defer account.Release(quota.Streams, 1)
	if err := account.CheckHeadroom(quota.Streams); err != nil { // many may have been let in at once, as one stream each
		return waiter{}, nil, frontend.LimitError(err)
	}
	if lease == 0 {
		granted, err := leaseService{Server: q.Server}.LeaseGrant(withGrantID(ctx), &pb.LeaseGrantRequest{TTL: extension.QueueLeaseSeconds})
		if err != nil {
			return waiter{}, nil, err
		}
		lease = granted.ID
	}
	p := waiter{key: fmt.Appendf(nil, "%s%x", q.keys.Start, lease), lease: lease}
	// Under a request id, joining is an ordinary write, which is applied once however late a copy comes.
	// The place is then never withdrawn, since another copy may have been told that it holds the lock.
	stays := len(incoming.Values(ctx, requestid.IDKey)) > 0
	began := time.Now()
	err := q.join(ctx, &p, value, stays)
	if stays && errors.Is(err, requestid.ErrTooOld) {
		return q.awaitOwnPlace(ctx, p)
	}
	var header *pb.ResponseHeader
	if err == nil {
		header, err = q.awaitFirst(ctx, &p, !stays && time.Since(began) < quickJoin)
	}
	switch {
	case err == nil, errors.Is(err, requestid.ErrPlaceLost):
	case stays && p.put != 0:
		err = requestid.Applied(p.put, err)
	case !stays && (p.put != 0 || !p.pending.IsZero()):
		err = q.leave(p, err)
	}
	return p, header, err
}

// awaitOwnPlace is acquire for a call that has waited for longer than its id is remembered. It takes no
// place, and goes on with the one that its lease has, if that was put after the id was made.
func (q lockQueue) awaitOwnPlace(ctx context.Context, p waiter) (waiter, *pb.ResponseHeader, error) {
	state, err := q.current(ctx)
	if err != nil {
		return waiter{}, nil, err
	}
	id, _, _ := requestid.Attached(ctx)
	own := state.Get(p.key)
	if own == nil || own.ModRevision <= id.Since {
		return waiter{}, nil, requestid.ErrTooOld
	}
	p.created = own.CreateRevision
	header, err := q.awaitFirst(ctx, &p, true)
	return p, header, err
}

// withGrantID returns the context in which to grant a lease for a call that names none. The call's own
// request id is for its place, so the grant gets another, which is the same for every copy.
func withGrantID(ctx context.Context) context.Context {
	id, _, _ := requestid.Attached(ctx) // the grant refuses a malformed one
	if id.IsZero() {
		return ctx
	}
	hash := sha256.Sum256(id.Nonce[:])
	copy(id.Nonce[:], hash[:])
	md, _ := metadata.FromIncomingContext(ctx)
	sender, _ := requestid.Sender(md[requestid.IDKey][0])
	md.Set(requestid.IDKey, requestid.WithSender(requestid.FormatID(id), sender))
	return metadata.NewIncomingContext(ctx, md)
}

// withCompare returns c's transaction with a condition.
func withCompare(condition *pb.Compare, c store.Command) *pb.TxnRequest {
	c.Txn.Compare = []*pb.Compare{condition}
	return c.Txn
}

// awaitFirst returns once nobody is ahead of p. synced says that this node's state has just been made linearizable.
func (q lockQueue) awaitFirst(ctx context.Context, p *waiter, synced bool) (*pb.ResponseHeader, error) {
	for ; ; synced = false {
		state, _, err := q.read(ctx, 0, synced, mayRead(q.keys.Start, q.keys.End))
		if err != nil {
			return nil, err
		}
		if own := state.Get(p.key); own == nil || own.CreateRevision != p.created {
			return nil, requestid.ErrPlaceLost
		}
		ahead, err := q.best(ctx, state, func(kv, best *entry.KeyValue) bool {
			return kv.CreateRevision < p.created && (best == nil || kv.CreateRevision > best.CreateRevision)
		})
		if err != nil {
			return nil, err
		}
		if ahead == nil {
			return q.header(state.Revision()), nil
		}
		gone := func(key []byte) watch.Request {
			return watch.Request{Range: entry.RangeOf(key, nil), Start: state.Revision() + 1, NoPut: true}
		}
		p.follow(state)
		lookAgain, follow := func(*mvccpb.Event) error { return errLookAgain }, func() { p.follow(q.history.Current()) }
		if err := q.watchEvents(ctx, []watch.Request{gone(ahead.Key), gone(p.key)}, lookAgain, nil, follow); err != nil {
			return nil, err
		}
	}
}

func (q lockQueue) current(ctx context.Context) (*store.State, error) {
	state, _, err := q.read(ctx, 0, false, mayRead(q.keys.Start, q.keys.End))
	return state, err
}

// first returns nil if the queue is empty.
func (q lockQueue) first(ctx context.Context, state *store.State) (*entry.KeyValue, error) {
	return q.best(ctx, state, func(kv, best *entry.KeyValue) bool { return best == nil || kv.CreateRevision < best.CreateRevision })
}

func (q lockQueue) best(ctx context.Context, state *store.State, beats func(kv, best *entry.KeyValue) bool) (best *entry.KeyValue, err error) {
	keys, _ := state.Count(q.keys) // a State never fails
	err = q.readInTurn(ctx, cost{read: keys}, func() error {
		return state.Ascend(q.keys, func(kv *entry.KeyValue) bool {
			if beats(kv, best) {
				best = kv
			}
			return true
		})
	})
	return best, err
}

var errLookAgain = errors.New("the queue must be read again")

// watchEvents hands each event of some watches to f. It returns nil once f says errLookAgain, or compaction or damage
// ends one of them. notice, unless it is nil, gets that cancellation, and now and then a revision through which f has had them all.
// tend is called every quietInterval.
func (q lockQueue) watchEvents(ctx context.Context, watches []watch.Request, f func(*mvccpb.Event) error, notice func(*watch.Response) error, tend func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(q.running, func() { cancel(rpctypes.ErrGRPCStopped) })()
	if q.history.Current().Policy().Enabled() {
		go q.keepUsingToken(ctx) // ends just after this call
	}
	stream := q.hub.NewStream()
	defer stream.Close()
	stream.Account = frontend.AccountOf(ctx)
	for _, r := range watches {
		if err := stream.Watch(ctx, r); err != nil {
			return err
		}
	}
	var tending sync.WaitGroup
	defer func() { cancel(nil); tending.Wait() }()
	tending.Go(func() {
		for wait.Sleep(ctx, quietInterval) == nil {
			tend()
			if err := q.checkPermitted(ctx); err != nil {
				cancel(err)
			} else if notice != nil {
				_ = stream.RequestProgress(ctx) // fails only if ctx ends
			}
		}
	})
	call := grpcserver.CallOf(ctx)
	call.Keep(nil) // the wait may be long, and needs no room
	err := stream.Send(ctx, func(r *watch.Response) error {
		defer call.Keep(nil)
		switch {
		case r.Reason != "":
			return status.Error(codes.ResourceExhausted, r.Reason)
		case r.Canceled && notice != nil:
			return cmp.Or(notice(r), errLookAgain)
		case r.Canceled:
			return errLookAgain
		}
		if err := q.checkPermitted(ctx); err != nil {
			return err
		}
		if r.ID == watch.NoID && notice != nil {
			return notice(r)
		}
		encoded, _, _ := stream.AppendEvents(ctx, nil, r.Events) // all of them, as they have no previous values
		for _, event := range encoded {
			if err := q.build(ctx, cost{}, func(_ store.Loader, scale store.ResponseBudget) error { return scale.Weigh(int64(len(event))) }); err != nil {
				return readError(err)
			}
			var decoded pb.WatchResponse
			if err := proto.Unmarshal(event, &decoded); err != nil {
				return err
			}
			if err := f(decoded.Events[0]); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, errLookAgain) {
		return nil
	}
	return err
}

func (q lockQueue) checkPermitted(ctx context.Context) error {
	if _, refusal := q.checkAccess(ctx, q.history.Current(), mayRead(q.keys.Start, q.keys.End)); refusal != auth.Allowed {
		return errNotPermitted(refusal)
	}
	return nil
}

// endStrandedObservers sends them away from a node which is left behind. Clients do not resume them as they do watches, so
// they are kept for as long as a write would be. A waiter stays, since this node could not delete its key.
func (s *Server) endStrandedObservers() {
	for behind := time.Duration(0); wait.Doze(s.running, patrolInterval) == nil; {
		if !s.backend.Cluster().LeftBehind {
			behind = 0
		} else if behind += patrolInterval; behind >= s.options.WriteTimeout { // a pause of this process does not count
			for end := range s.observers.Range {
				(*end.(*context.CancelCauseFunc))(errLeftBehind)
			}
		}
	}
}
