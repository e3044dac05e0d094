package differential

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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

// anonymise keeps of a header's ids and term only whether they are set.
func anonymise(h *pb.ResponseHeader) {
	if h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = min(h.ClusterId, 1), min(h.MemberId, 1), min(h.RaftTerm, 1)
	}
}
