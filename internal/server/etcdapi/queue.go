package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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

// withdrawTimeout bounds the attempt to leave a queue for a caller that gave up.
const withdrawTimeout = 3 * time.Second

// quickJoin is how long the read and the write that join a queue may take, and still stand in for
// a read after them. The answer is linearizable either way, but a slow one is more likely to be outdated.
const quickJoin = 20 * time.Millisecond

// quietInterval is how often a caller that waits has its rights checked, and an observer that can resume is told how far it has come.
// That bounds what the next node must replay, which needs the bucket once it has left the memory.
const quietInterval = 2 * time.Second

var errPlaceContested = requestid.Refused(codes.Unavailable, store.Overtaken)

var errProclaimed = requestid.Refused(codes.FailedPrecondition,
	errors.New("this lease's key has another value, and over HTTP/1 this call may be an old one: use Proclaim, resign first, or use HTTP/2"))

var errProclaimedSince = requestid.Refused(codes.FailedPrecondition,
	errors.New("this lease's key was given another value after the request's id was made: use Proclaim, resign first, or use an id with a newer revision"))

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
}

// acquire joins the queue, or finds the place that the lease already has, and returns
// once that is the first.
func (q lockQueue) acquire(ctx context.Context, lease int64, value []byte) (waiter, *pb.ResponseHeader, error) {
	ctx = q.rememberCaller(ctx)
	if _, _, err := q.authorize(ctx, mayRead(q.keys.Start, q.keys.End)); err != nil {
		return waiter{}, nil, err
	}
	if lease == 0 {
		granted, err := leaseService{Server: q.Server}.LeaseGrant(withGrantID(ctx), &pb.LeaseGrantRequest{TTL: extension.QueueLeaseSeconds})
		if err != nil {
			return waiter{}, nil, err
		}
		lease = granted.ID
	}
	p := waiter{key: fmt.Appendf(nil, "%s%x", q.keys.Start, lease), lease: lease}
	if len(metadata.ValueFromIncomingContext(ctx, requestid.IDKey)) > 0 {
		return q.acquireOnce(ctx, p, value)
	}
	began := time.Now()
	put, err := q.put(ctx, &pb.PutRequest{Key: p.key, Value: value, Lease: lease, PrevKv: true})
	if revision, applied := requestid.AppliedAt(err); applied {
		if _, denied := q.current(ctx); denied != nil { // as the wait would have found
			if own := q.history.Current().Get(p.key); own != nil {
				p.created = own.CreateRevision
			}
			err = q.withdraw(ctx, p, revision, denied)
		}
	}
	if err != nil {
		return waiter{}, nil, err
	}
	p.created = createdAt(put)
	header, err := q.awaitFirst(ctx, p, time.Since(began) < quickJoin)
	if err != nil && !errors.Is(err, requestid.ErrPlaceLost) {
		err = q.withdraw(ctx, p, put.Header.Revision, err)
	}
	return p, header, err
}

// acquireOnce is acquire for a call with a request id. Joining is then an ordinary write, which is applied once
// however late a copy comes. The place is never withdrawn, since another copy may have been told that it holds the lock.
func (q lockQueue) acquireOnce(ctx context.Context, p waiter, value []byte) (waiter, *pb.ResponseHeader, error) {
	put, err := q.putOnce(ctx, &pb.PutRequest{Key: p.key, Value: value, Lease: p.lease})
	if errors.Is(err, requestid.ErrTooOld) {
		return q.awaitOwnPlace(ctx, p)
	} else if err != nil {
		return waiter{}, nil, err
	}
	// The put may have been made long ago, by another copy. A key that was created after it is another place.
	p.created = put
	if own := q.history.Current().Get(p.key); own != nil {
		p.created = min(own.CreateRevision, put)
	}
	header, err := q.awaitFirst(ctx, p, false)
	if err != nil && !errors.Is(err, requestid.ErrPlaceLost) {
		err = requestid.Applied(put, err)
	}
	return p, header, err
}

// putOnce is put for a call with a request id, and returns the revision of the write. The first copy to arrive
// may be one that the caller has given up, and followed with a call under another id. So it has the same guards.
func (q lockQueue) putOnce(ctx context.Context, r *pb.PutRequest) (int64, error) {
	id, _, _ := requestid.Attached(ctx) // the write refuses a malformed one
	for {
		state, err := q.current(ctx)
		if err != nil {
			return 0, err
		}
		caller, refusal := q.checkAccess(ctx, state, anyUser)
		if state.IsOpen(ownedBy(id, caller, refusal)) {
			if q.ConfirmCaller(ctx) != nil { // after the read, which therefore precedes any later call
				return 0, frontend.ErrUnknown // a refusal would call off the other copies
			}
			// The ping may have ended at a balancer.
			if own := state.Get(r.Key); own != nil && own.Version > 1 && own.ModRevision > id.Since {
				if err := q.spareValue(ctx, own, r.Value, errProclaimedSince); err != nil {
					return 0, err
				}
			}
		}
		done, err := kvService{Server: q.Server}.txnSince(ctx, store.Put(r).Txn, state.Revision())
		if !errors.Is(err, errPlaceContested) {
			return done.GetHeader().GetRevision(), err
		}
	}
}

// awaitOwnPlace is acquireOnce for a call that has waited for longer than its id is remembered. It takes no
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
	header, err := q.awaitFirst(ctx, p, true)
	return p, header, err
}

// createdAt returns the revision that created the key of a put with PrevKv.
func createdAt(put *pb.PutResponse) int64 {
	return cmp.Or(put.PrevKv.GetCreateRevision(), put.Header.Revision)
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

// withdraw undoes the put of a call that has failed, and returns the error for its caller.
func (q lockQueue) withdraw(ctx context.Context, p waiter, put int64, failure error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
	defer cancel()
	if _, err := q.submitOwn(ctx, store.Command{Kind: store.KindTxn, Txn: q.withdrawal(p, put)}); err != nil {
		return frontend.ErrUnknown // the key may stay for as long as its lease, so the call was not simply refused
	}
	if reason, ok := strings.CutPrefix(status.Convert(failure).Message(), notPermitted); ok {
		return requestid.Withdrawn(reason)
	}
	return failure
}

// put writes a place's key. The write outlasts the caller, so that there is no place that
// we don't know of, and may land long after the caller has given up and asked again.
// So it holds only if the key is still as it was while the caller waited, and has not come and gone.
func (q lockQueue) put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	kv, regardless := kvService{Server: q.Server}, withPlaceID(context.WithoutCancel(ctx))
	for {
		state, err := q.current(ctx)
		if err != nil {
			return nil, err
		}
		if err := q.ConfirmCaller(ctx); err != nil { // after the read, which therefore precedes any repeat
			return nil, status.FromContextError(err).Err()
		}
		seen := new(pb.Compare_ModRevision)
		if own := state.Get(r.Key); own != nil {
			seen.ModRevision = own.ModRevision
			if len(metadata.ValueFromIncomingContext(ctx, extension.UnpingedKey)) > 0 {
				if err := q.spareValue(ctx, own, r.Value, errProclaimed); err != nil {
					return nil, err
				}
			}
		}
		unchanged := &pb.Compare{Key: r.Key, Target: pb.Compare_MOD, TargetUnion: seen}
		done, err := kv.txnSince(regardless, withCompare(unchanged, store.Put(r)), state.Revision())
		switch {
		case err != nil:
			return nil, err
		case done.Succeeded:
			return &pb.PutResponse{Header: done.Header, PrevKv: done.Responses[0].GetResponsePut().PrevKv}, nil
		case done.Header.Revision <= state.Revision():
			// A failed try seldom uses up the place's id, but this is the remembered verdict on the last.
			return nil, errPlaceContested
		}
	}
}

// spareValue refuses a Campaign that the network may have held up, if it would undo a proclamation or a later call.
// It must follow a linearizable read of own. If the key changes after that, the put fails, and it is asked again.
func (q lockQueue) spareValue(ctx context.Context, own *entry.KeyValue, value []byte, refusal error) error {
	present, err := q.readRange(ctx, &pb.RangeRequest{Key: own.Key, Serializable: true}, false, q.history.Load)
	if err == nil && len(present.Kvs) > 0 && !bytes.Equal(present.Kvs[0].Value, value) {
		return refusal
	}
	return err
}

// withPlaceID makes the id that a caller gave for its place, if any, that of a write.
func withPlaceID(ctx context.Context) context.Context {
	md, _ := metadata.FromIncomingContext(ctx)
	md = metadata.Join(md) // which is never nil
	md[requestid.IDKey], md[requestid.RepeatKey] = md[extension.PlaceIDKey], []string{requestid.Sole}
	return metadata.NewIncomingContext(ctx, md)
}

// withdrawal returns the transaction for a call that put p's key at some revision,
// and has given up. Other calls with that lease, on any node, may have been told that
// they hold the lock. So the key stays if one of them has put it since or, unless this
// call made it, if it is the first.
func (q lockQueue) withdrawal(p waiter, put int64) *pb.TxnRequest {
	leave := store.DeleteRange(&pb.DeleteRangeRequest{Key: p.key})
	if p.created != put {
		noneAhead := &pb.Compare{
			Key: q.keys.Start, RangeEnd: q.keys.End,
			Target: pb.Compare_CREATE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: p.created - 1},
		}
		unlessFirst := &pb.TxnRequest{Compare: []*pb.Compare{noneAhead}, Failure: leave.Txn.Success}
		leave.Txn.Success = []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: unlessFirst}}}
	}
	return withCompare(&pb.Compare{Key: p.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: put}}, leave)
}

// withCompare returns c's transaction with a condition.
func withCompare(condition *pb.Compare, c store.Command) *pb.TxnRequest {
	c.Txn.Compare = []*pb.Compare{condition}
	return c.Txn
}

// awaitFirst returns once nobody is ahead of p. synced says that this node's state has just been made linearizable.
func (q lockQueue) awaitFirst(ctx context.Context, p waiter, synced bool) (*pb.ResponseHeader, error) {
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
		if err := q.watchEvents(ctx, []watch.Request{gone(ahead.Key), gone(p.key)}, func(*mvccpb.Event) error { return errLookAgain }, nil); err != nil {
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
func (q lockQueue) watchEvents(ctx context.Context, watches []watch.Request, f func(*mvccpb.Event) error, notice func(*watch.Response) error) error {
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
