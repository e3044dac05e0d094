package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/watch"
)

const (
	// queueLeaseSeconds is the TTL of the lease that a caller without one is given.
	queueLeaseSeconds = 60
	// withdrawTimeout bounds the attempt to remove the key of a caller that gave up.
	withdrawTimeout = 3 * time.Second
)

var errSessionExpired = errors.New("mutex: session is expired") // etcd's wording

// A lockQueue is a lock or an election. It consists of the keys under its name, ordered by creation, and the first
// key holds it. etcd's client-side mutex uses the same layout, so the two exclude each other. Every read and write
// is made with the caller's permissions.
type lockQueue struct {
	*Server
	keys entry.KeyRange
}

func (s *Server) lockQueue(name []byte) lockQueue {
	return lockQueue{s, entry.KeyRange{Start: fmt.Appendf(nil, "%s/", name), End: fmt.Appendf(nil, "%s0", name)}}
}

// A waiter is one caller's key in a lockQueue.
type waiter struct {
	key     []byte
	lease   int64
	created int64
}

// acquire joins the queue, or finds the key that the lease already has there, and returns once that key is the
// first.
func (q lockQueue) acquire(ctx context.Context, lease int64, value []byte) (waiter, *pb.ResponseHeader, error) {
	ctx = q.rememberCaller(ctx)
	if _, _, err := q.authorize(ctx, mayRead(q.keys.Start, q.keys.End)); err != nil {
		return waiter{}, nil, err
	}
	if lease == 0 {
		granted, err := leaseService{Server: q.Server}.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: queueLeaseSeconds})
		if err != nil {
			return waiter{}, nil, err
		}
		lease = granted.ID
	}
	w := waiter{key: fmt.Appendf(nil, "%s%x", q.keys.Start, lease), lease: lease}
	// The put goes on if the caller gives up. Otherwise it could create a key that this call never learns of, and so
	// never removes.
	kv, uncanceled := kvService{Server: q.Server}, context.WithoutCancel(ctx)
	put, err := kv.Put(withPlaceID(uncanceled), &pb.PutRequest{Key: w.key, Value: value, Lease: lease, PrevKv: true})
	if _, applied := requestid.AppliedAt(err); applied {
		_, denied := q.current(ctx) // the error that awaitFirst would have returned
		err = cmp.Or(denied, err)
	}
	if err != nil {
		return waiter{}, nil, err
	}
	w.created = put.Header.Revision
	if put.PrevKv != nil {
		w.created = put.PrevKv.CreateRevision
	}

	header, err := q.awaitFirst(ctx, w)
	if err != nil {
		withdrawing, cancel := context.WithTimeout(uncanceled, withdrawTimeout)
		defer cancel()
		_, _ = kv.Txn(withdrawing, q.withdrawal(w, put.Header.Revision)) // if this fails, the key is deleted when its lease expires
	}
	return w, header, err
}

// withPlaceID uses the id that the caller attached for its place in the queue, if any, as the request id of a
// write.
func withPlaceID(ctx context.Context) context.Context {
	md, _ := metadata.FromIncomingContext(ctx)
	if len(md[extension.PlaceIDKey]) == 0 {
		return ctx
	}
	md[requestid.IDKey], md[requestid.RepeatKey] = md[extension.PlaceIDKey], []string{"false"}
	return metadata.NewIncomingContext(ctx, md)
}

// withdrawal returns the transaction that removes w's key, for a call that wrote the key at revision put and has
// given up. Another call with the same lease, on any node, may have been told that it holds the lock. So the key
// is kept if it has been written again since. It is also kept if an earlier call created it and it is now the
// first.
func (q lockQueue) withdrawal(w waiter, put int64) *pb.TxnRequest {
	leave := store.DeleteRange(&pb.DeleteRangeRequest{Key: w.key})
	if w.created != put {
		noneAhead := &pb.Compare{
			Key: q.keys.Start, RangeEnd: q.keys.End,
			Target: pb.Compare_CREATE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: w.created - 1},
		}
		unlessFirst := &pb.TxnRequest{Compare: []*pb.Compare{noneAhead}, Failure: leave.Txn.Success}
		leave.Txn.Success = []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: unlessFirst}}}
	}
	return withCompare(&pb.Compare{Key: w.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: put}}, leave)
}

// withCompare returns c's transaction with a condition added.
func withCompare(condition *pb.Compare, c store.Command) *pb.TxnRequest {
	c.Txn.Compare = []*pb.Compare{condition}
	return c.Txn
}

// awaitFirst returns once no key is ahead of w's.
func (q lockQueue) awaitFirst(ctx context.Context, w waiter) (*pb.ResponseHeader, error) {
	for {
		state, err := q.current(ctx)
		if err != nil {
			return nil, err
		}
		if own := state.Get(w.key); own == nil || own.CreateRevision != w.created {
			return nil, errSessionExpired
		}
		ahead, err := q.best(ctx, state, func(kv, best *entry.KeyValue) bool {
			return kv.CreateRevision < w.created && (best == nil || kv.CreateRevision > best.CreateRevision)
		})
		if err != nil {
			return nil, err
		}
		if ahead == nil {
			return q.header(state.Revision()), nil
		}
		gone := watch.Request{Range: entry.RangeOf(ahead.Key, nil), Start: state.Revision() + 1, NoPut: true}
		if err := q.watchEvents(ctx, gone, func(*mvccpb.Event) error { return errReread }); err != nil {
			return nil, err
		}
	}
}

func (q lockQueue) current(ctx context.Context) (*store.State, error) {
	state, _, err := q.read(ctx, 0, false, mayRead(q.keys.Start, q.keys.End))
	return state, err
}

// first returns the key that holds the lock, or nil if the queue is empty.
func (q lockQueue) first(ctx context.Context, state *store.State) (*entry.KeyValue, error) {
	return q.best(ctx, state, func(kv, best *entry.KeyValue) bool { return best == nil || kv.CreateRevision < best.CreateRevision })
}

// best scans the queue, and returns the last key for which beats reported true. beats is given nil until there is
// one.
func (q lockQueue) best(ctx context.Context, state *store.State, beats func(kv, best *entry.KeyValue) bool) (best *entry.KeyValue, err error) {
	keys, _ := state.Count(q.keys) // a State never fails
	err = readAdmitted(ctx, store.Cost{Read: keys}, func() error {
		return state.Ascend(q.keys, func(kv *entry.KeyValue) bool {
			if beats(kv, best) {
				best = kv
			}
			return true
		})
	})
	return best, err
}

var errReread = errors.New("the lock queue must be read again")

// watchEvents calls f for each event of a watch. It returns nil once f returns errReread, or the watch's revision
// is compacted.
func (q lockQueue) watchEvents(ctx context.Context, r watch.Request, f func(*mvccpb.Event) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(q.running, func() { cancel(rpctypes.ErrGRPCStopped) })()
	stream := q.hub.NewStream()
	defer stream.Close()
	stream.Client = clientOf(ctx)
	if err := stream.Watch(ctx, r); err != nil {
		return err
	}
	err := stream.Send(ctx, func(r *watch.Response) error {
		switch {
		case r.Reason != "":
			return status.Error(codes.ResourceExhausted, r.Reason)
		case r.Canceled:
			return errReread
		}
		if err := q.checkWatch(ctx, q.keys); err != nil {
			return err
		}
		encoded, _, _ := stream.AppendEvents(ctx, nil, r.Events) // cannot stop early or fail, since no previous values have to be loaded
		for _, event := range encoded {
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
	if errors.Is(err, errReread) {
		return nil
	}
	return err
}
