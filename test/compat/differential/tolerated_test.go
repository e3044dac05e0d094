package differential

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// mayBeStale reports whether etcd lets a node that lags answer the request from
// what it has.
func mayBeStale(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return request.Serializable
	case *pb.TxnRequest:
		for _, op := range slices.Concat(request.Success, request.Failure) {
			if !op.GetRequestRange().GetSerializable() {
				return false
			}
		}
		return true
	}
	return false
}

// tolerate removes from two responses what would differ between two etcds too.
func tolerate(want, got proto.Message) {
	for _, response := range []proto.Message{want, got} {
		anonymise(response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader())
		switch response := response.(type) {
		case *pb.LeaseLeasesResponse:
			slices.SortFunc(response.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
		case *pb.LeaseTimeToLiveResponse:
			slices.SortFunc(response.Keys, bytes.Compare)
			const runSecondsMax = 3600
			if elapsed := response.GrantedTTL - response.TTL; response.TTL > 0 && 0 <= elapsed && elapsed < runSecondsMax {
				response.TTL = response.GrantedTTL
			}
		}
	}
}

// rangeStreamWhereItWorks asks etcd for a Range instead if a stream has a sort
// target but no order: it would sort each message by itself, and repeat keys.
func (r *run) rangeStreamWhereItWorks(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (proto.Message, error) {
	response, err := rangeStream(ctx, conn, request)
	if asked := request.(*pb.RangeRequest); err == nil && conn == r.etcd && asked.SortTarget != pb.RangeRequest_KEY {
		return pb.NewKVClient(conn).Range(ctx, asked)
	}
	return response, err
}

// compactable returns the nearest revision at or below the given one that changes
// no key twice. Compacted at one that does, etcd loses the first change's event.
func (r *run) compactable(revision int64) int64 {
	for r.changesAKeyTwice[revision] {
		revision--
	}
	return revision
}

// noteRepeats finds those revisions among a response's events.
func (r *run) noteRepeats(events []*mvccpb.Event) {
	changedAt := map[string]int64{}
	for _, event := range events {
		key, revision := string(event.Kv.Key), event.Kv.ModRevision
		if changedAt[key] == revision {
			r.changesAKeyTwice[revision] = true
		}
		changedAt[key] = revision
	}
}

// anonymise keeps of a header's ids and term only whether they are set.
func anonymise(h *pb.ResponseHeader) {
	if h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = min(h.ClusterId, 1), min(h.MemberId, 1), min(h.RaftTerm, 1)
	}
}
