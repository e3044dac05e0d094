package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// Taking a place in a queue, and leaving it. Either write may land long after its caller has given up, asked again,
// proclaimed and resigned. So each holds only if the place is as it was at a revision that precedes all that:
//
//  1. A put has a revision from a time when its caller still waited. The leader refuses it if the key has changed
//     since, or come and gone. That is the revision in its id, since a ping may end at a proxy or a balancer.
//     For a call that brings no id, it is one that this node read before the caller answered a ping.
//  2. A withdrawal has the revision of its put, and every later call puts the key again, or adopts it: see adopt.go.
//  3. A balancer may deliver one copy twice. Both then get the verdict on one put, so each marks its own, and only
//     the one that has made the put may wait in that place, or withdraw it.

const (
	// withdrawTimeout is how long the answer to a call, or a node that stops, waits for a withdrawal.
	withdrawTimeout = 3 * time.Second
	// withdrawPause is the mean time between the attempts at one.
	withdrawPause = 200 * time.Millisecond
)

var errPlaceContested = requestid.Refused(codes.Unavailable, store.Overtaken)

var errProclaimed = requestid.Refused(codes.FailedPrecondition,
	errors.New("this lease's key has another value or lease, and over HTTP/1 this call may be an old one: use Proclaim, resign first, or use HTTP/2"))

var errProclaimedSince = requestid.Refused(codes.FailedPrecondition,
	errors.New("this lease's key was given another value or lease after the request's id was made: use Proclaim, resign first, or use an id with a newer revision"))

var errLeftSince = requestid.Refused(codes.FailedPrecondition,
	errors.New("this lease may have left the queue after the request's id was made: use an id with a newer revision"))

// join puts p's key, and notes in p what has become of that. stays says that the call has a request id.
func (q lockQueue) join(ctx context.Context, p *waiter, value []byte, stays bool) error {
	placeID := incoming.Values(ctx, extension.PlaceIDKey)
	for {
		state, err := q.current(ctx)
		if err != nil {
			return err
		}
		// The write of a call without a request id outlasts it, so that there is no place that we don't know of.
		writing := ctx
		if !stays {
			writing, p.mark = withPlaceID(context.WithoutCancel(ctx), placeID, state.Revision()), store.MarkOf(mathrand.Uint64())
		}
		id, _, _ := requestid.Attached(writing) // the write refuses a malformed one
		caller, refusal := q.checkAccess(ctx, state, anyUser)
		id = ownedBy(id, caller, refusal)
		own, since := state.Get(p.key), id.Since
		if own != nil {
			p.replaced = own.ModRevision
		}
		if state.IsOpen(id) {
			if err := q.ConfirmCaller(ctx); err != nil && stays {
				return frontend.ErrUnknown // a refusal would call off the other copies
			} else if err != nil {
				return status.FromContextError(err).Err()
			}
			switch {
			case own == nil: // the leader may not remember as far back as the index does
				since = min(q.history.NextChange(entry.RangeOf(p.key, nil), since+1, 1)-1, state.Revision())
			case stays && own.ModRevision > since: // perhaps by an earlier call whose answer was lost, so the same value may be put
				err, since = q.spareValue(ctx, p, value, errProclaimedSince), state.Revision()
			case !stays && len(incoming.Values(ctx, extension.UnpingedKey)) > 0:
				err = q.spareValue(ctx, p, value, errProclaimed)
			}
			if err != nil {
				return err
			}
		}
		done, err := q.put(writing, p, value, since)
		revision, applied := requestid.AppliedAt(err)
		if err == nil {
			revision, applied = done.Header.Revision, true
		}
		switch {
		case applied && !stays && !q.history.Current().HasMark(id, p.mark):
			return frontend.ErrUnknown // on which its sender calls it off, and sends another copy
		case applied:
			q.notePut(p, revision)
			return nil
		case errors.Is(err, frontend.ErrUnknown):
			p.pending = id
		case !errors.Is(err, errPlaceContested):
		case !stays && len(placeID) > 0:
			return requestid.ErrTooOld // on which its sender reads a revision, makes sure of its own caller, and sends another copy
		case stays && own == nil && q.history.Current().Get(p.key) == nil:
			return errLeftSince
		default:
			continue
		}
		return err
	}
}

// put writes p's key, with p's mark if it has one, unless the key has changed since a revision.
func (q lockQueue) put(ctx context.Context, p *waiter, value []byte, since int64) (_ *pb.TxnResponse, err error) {
	c := store.Put(&pb.PutRequest{Key: p.key, Value: value, Lease: p.lease})
	c.Revision = since
	w := &write{began: time.Now()}
	if err = q.checkWritingTxn(ctx, &c, 1); err != nil {
		return nil, err
	}
	if w.Proposal, err = proposal(ctx, c); err != nil {
		return nil, err
	}
	var v store.Result
	if err = q.allow(ctx, w); err == nil {
		w.Digest = cmp.Or(p.mark, w.Digest)
		v, err = q.carryOut(ctx, w)
	}
	return q.txnResponse(ctx, w, v, err)
}

// notePut takes the revision of p's put, which may have been made long ago, by another copy. A key that was created after it is another place.
func (q lockQueue) notePut(p *waiter, revision int64) {
	p.put, p.created, p.withdrawalID = revision, revision, withdrawalID(p.key, revision, revision)
	if own := q.history.Current().Get(p.key); own != nil {
		p.created = min(own.CreateRevision, revision)
	}
}

// withPlaceID returns the context for a write under the id that a caller gave for its place, or else under a new one of that revision.
func withPlaceID(ctx context.Context, given []string, revision int64) context.Context {
	if len(given) == 0 {
		id := requestid.ID{Since: revision}
		rand.Read(id.Nonce[:])
		given = []string{requestid.AsOwn(requestid.FormatID(id))}
	}
	md, _ := metadata.FromIncomingContext(ctx)
	md = metadata.Join(md) // which is never nil
	md[requestid.IDKey], md[requestid.RepeatKey] = given, []string{requestid.Sole}
	delete(md, extension.AddresseeKey) // a put changes something, and so needs no ticket
	return metadata.NewIncomingContext(ctx, md)
}

// spareValue refuses a Campaign that the network may have held up, if it would undo a proclamation or a later call.
// It must follow a linearizable read of p's key. If the key changes after that, the put fails, and it is asked again.
func (q lockQueue) spareValue(ctx context.Context, p *waiter, value []byte, refusal error) error {
	present, err := q.readRange(ctx, &pb.RangeRequest{Key: p.key, Serializable: true}, false, q.history.Load)
	if err == nil && len(present.Kvs) > 0 && (!bytes.Equal(present.Kvs[0].Value, value) || present.Kvs[0].Lease != p.lease) {
		return refusal
	}
	return err
}

// leave undoes the put of a call that has failed, and returns the error for its caller.
func (q lockQueue) leave(p waiter, failure error) error {
	left := make(chan bool, 1)
	q.tasks.Go(func() { left <- q.withdraw(p) })
	select {
	case gone := <-left:
		if reason, denied := strings.CutPrefix(status.Convert(failure).Message(), notPermitted); gone && denied {
			return requestid.Withdrawn(reason)
		} else if gone {
			return failure
		}
	case <-time.After(withdrawTimeout):
	}
	return frontend.ErrUnknown // the key may stay for a while, so the call was not simply refused
}

// withdraw undoes p's put, or calls it off, and reports whether it has. It goes on until the cluster has decided, or this node has stopped.
func (q lockQueue) withdraw(p waiter) bool {
	if p.put == 0 {
		v, decided := q.insist(func() store.Proposal { return callOff(p.pending) })
		if v.AppliedAt() == 0 {
			return decided && v.Refusal != store.TooOld
		}
		if !q.history.Current().HasMark(p.pending, p.mark) {
			return false
		}
		q.notePut(&p, v.AppliedAt())
	}
	if p.wasAdopted(q.history.Current()) {
		return false
	}
	v, decided := q.insist(func() store.Proposal {
		p.follow(q.history.Current())
		return store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: q.withdrawal(p)}, ID: p.withdrawalID, Caller: auth.Node}
	})
	return decided && v.Refusal == store.Accepted
}

// insist submits attempts at one of the node's own requests until it has a verdict. It takes no turn among the clients' writes, as the put that it undoes has had one.
func (s *Server) insist(attempt func() store.Proposal) (_ store.Result, decided bool) {
	lasting, end := context.WithCancel(context.Background())
	defer end()
	defer context.AfterFunc(s.running, func() { time.AfterFunc(withdrawTimeout, end) })()
	for {
		p := attempt()
		ctx, cancel := context.WithTimeout(lasting, s.options.WriteTimeout)
		v, err := s.backend.Submit(ctx, p)
		cancel()
		state := s.history.Current()
		lacksRoom := v.Refusal == store.Overloaded || v.Refusal == store.TooOld && (state.IsOpen(p.ID) || state.Remembers(p.ID))
		if err == nil && !lacksRoom {
			return v, true
		}
		if wait.Sleep(s.running, mathrand.N(2*withdrawPause)) != nil {
			return store.Result{}, false
		}
	}
}

// withdrawal returns the transaction for a call that put p's key,
// and has given up. Other calls with that lease, on any node, may have been told that
// they hold the lock. So the key stays if one of them has put it since or, unless this
// call made it, if it is the first.
func (q lockQueue) withdrawal(p waiter) *pb.TxnRequest {
	leave := store.DeleteRange(&pb.DeleteRangeRequest{Key: p.key})
	if p.created != p.put {
		noneAhead := &pb.Compare{
			Key: q.keys.Start, RangeEnd: q.keys.End,
			Target: pb.Compare_CREATE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: p.created - 1},
		}
		unlessFirst := &pb.TxnRequest{Compare: []*pb.Compare{noneAhead}, Failure: leave.Txn.Success}
		leave.Txn.Success = []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: unlessFirst}}}
	}
	return withCompare(&pb.Compare{Key: p.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: p.put}}, leave)
}
