package etcdapi

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// The Mutex and the Election of etcd's clients adopt a key that their lease already has by reading it, which no compare
// of a withdrawal can see. So a withdrawal has a request id that any node can work out from the key and its put:
//
//  1. A transaction that adopts a key is answered only once that id is called off, and only if the key is still there.
//  2. A withdrawal's id has a revision up to which its node has seen that nobody has called it off. If the cluster
//     has forgotten what came after that, it refuses the id as too old, and the key stays.

// withdrawer owns those ids, so that no user's request can take one.
const withdrawer = nobody - 1

// withdrawalID returns the id for undoing the put of a key at a revision.
func withdrawalID(key []byte, put, since int64) store.RequestID {
	id := store.RequestID{Since: since, Owner: withdrawer}
	hash := sha256.Sum256(fmt.Appendf(nil, "withdraw %d %s", put, key))
	copy(id.Nonce[:], hash[:])
	return id
}

// follow keeps the id of p's withdrawal young enough to be used, for as long as nobody adopts its key.
func (p *waiter) follow(state *store.State) {
	if p.put != 0 && state.IsOpen(p.withdrawalID) {
		p.withdrawalID.Since = state.Revision()
	}
}

// wasAdopted reports whether p's key was adopted before p put it again, which may have been after its caller gave up.
func (p *waiter) wasAdopted(state *store.State) bool {
	if p.replaced == 0 {
		return false
	}
	v, _ := state.Remembered(withdrawalID(p.key, p.replaced, p.replaced))
	return v.Refusal == store.Fenced
}

// placeAskedFor returns the key of a transaction that puts its lease's place in a queue, or else reads it.
func placeAskedFor(r *pb.TxnRequest) []byte {
	if len(r.GetCompare()) != 1 || r.Compare[0].Target != pb.Compare_CREATE || len(r.Success) == 0 || len(r.Failure) == 0 {
		return nil
	}
	c, put := r.Compare[0], r.Success[0].GetRequestPut()
	ifMissing := c.Result == pb.Compare_EQUAL && c.GetCreateRevision() == 0 && len(c.RangeEnd) == 0
	ofOneKey := bytes.Equal(put.GetKey(), c.Key) && bytes.Equal(r.Failure[0].GetRequestRange().GetKey(), c.Key)
	if !ifMissing || !ofOneKey || !store.IsPlace(c.Key, put.GetLease()) {
		return nil
	}
	return c.Key
}

// adopt returns the verdict to answer w with, given that v has found the key that it asks for.
func (s *Server) adopt(ctx context.Context, w *write, key []byte, v store.Result) (store.Result, error) {
	// A fence without an owner takes nothing from the users' budgets. But any user's request under that id can pass for it.
	for owner := uint64(0); ; owner = withdrawer {
		state := s.history.Current()
		own := state.Get(key)
		gone := own == nil || own.CreateRevision > v.Revision
		switch {
		case !gone && state.Remembers(withdrawalID(key, own.ModRevision, own.ModRevision)):
			return v, nil
		case grpcserver.InHurry(ctx):
			return store.Result{}, grpcserver.ErrWouldWait
		case gone && !w.ID.IsZero() && state.Remembers(w.ID):
			return store.Result{}, requestid.ErrPlaceLost
		case gone: // and v has left no trace
			return s.submitFor(ctx, w.Proposal)
		}
		id := withdrawalID(key, own.ModRevision, state.Revision())
		id.Owner = owner
		_, _, _ = s.adoptions.Do(fmt.Sprint(id), func() (any, error) {
			return s.submit(context.WithoutCancel(ctx), &write{Proposal: callOff(id)})
		})
		if !s.history.Current().Remembers(id) {
			return store.Result{}, frontend.ErrUnknown
		}
	}
}

// callOff returns a node's own fence for an id.
func callOff(id store.RequestID) store.Proposal {
	return store.Proposal{Command: store.Command{Kind: store.KindFence}, ID: id, Repeat: true, Caller: auth.Node}
}
