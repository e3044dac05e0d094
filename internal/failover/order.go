package failover

import (
	"cmp"
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/requestid"
)

// A call that fails is sent to another node, and takes its Affinity along, though the first may be well. The
// second may be a moment behind. So an Affinity remembers which node has shown it the latest revision, and
// while that one works, a read that another answers with less is sent again. Once it fails, reads may go back.

var errBehind = status.Error(codes.Unavailable, "cairn: the node is behind what this connection has seen")

// A lead is the latest revision that a node has shown to an Affinity.
type lead struct {
	node     *node
	revision atomic.Int64
}

// A floor is an Affinity's lead as an attempt was sent.
type floor struct {
	affinity *Affinity
	node     *node
	revision int64
}

func (a *Affinity) floor() *floor {
	a = cmp.Or(a.sharesLead, a)
	if l := a.lead.Load(); l != nil {
		return &floor{a, l.node, l.revision.Load()}
	}
	return &floor{affinity: a}
}

// saw notes that n has shown a revision.
func (a *Affinity) saw(n *node, revision int64) {
	for {
		l := a.lead.Load()
		if l == nil || l.node != n {
			if l != nil && l.node.works.Load() && revision <= l.revision.Load() {
				return
			}
			next := &lead{node: n}
			if next.revision.Store(revision); a.lead.CompareAndSwap(l, next) {
				return
			}
		} else if before := l.revision.Load(); revision <= before || l.revision.CompareAndSwap(before, revision) && a.lead.Load() == l {
			return
		}
	}
}

// accept notes the revision of a response. It fails if that answers a read, and is older than it may be.
func (a *attempt) accept(response any, isRead bool) error {
	if part, ok := response.(*pb.RangeStreamResponse); ok {
		response = part.RangeResponse
	}
	headed, ok := response.(interface{ GetHeader() *pb.ResponseHeader })
	if !ok {
		return nil
	}
	return a.acceptRevision(headed.GetHeader().GetRevision(), isRead)
}

func (a *attempt) acceptRevision(revision int64, isRead bool) error {
	n, f := a.picked.Load(), a.floor.Load()
	if f == nil || revision == 0 {
		return nil
	}
	if isRead && revision < f.revision && n != f.node && f.node.works.Load() {
		return errBehind
	}
	f.affinity.saw(n, revision)
	return nil
}

// acceptReply is accept for the attempt that a unary call's context has.
func acceptReply(ctx context.Context, request, reply any) error {
	return ctx.Value(attemptKey{}).(*attempt).accept(reply, isRead(request))
}

func isRead(request any) bool {
	if txn, ok := request.(*pb.TxnRequest); ok {
		return !requestid.Writes(txn)
	}
	_, isRange := request.(*pb.RangeRequest)
	return isRange
}
