package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/format/kvwire"
)

// Field numbers of pb.WatchResponse.
const (
	watchHeader = iota + 1
	watchID
	watchCreated
	watchCanceled
	watchCompactRevision
	watchCancelReason
	watchFragment
)

// Field numbers of pb.ResponseHeader.
const (
	headerCluster = iota + 1
	headerMember
	headerRevision
	headerTerm
)

// appendWatchHead encodes a response that has a header and no events, as proto.Marshal would.
// Every delivery has one, and by reflection it cost as much as copying the event.
func appendWatchHead(b []byte, r *pb.WatchResponse) []byte {
	b = append(protowire.AppendTag(b, watchHeader, protowire.BytesType), 0)
	start := len(b)
	b = kvwire.AppendInt(b, headerCluster, int64(r.Header.ClusterId))
	b = kvwire.AppendInt(b, headerMember, int64(r.Header.MemberId))
	b = kvwire.AppendInt(b, headerRevision, r.Header.Revision)
	b = kvwire.AppendInt(b, headerTerm, int64(r.Header.RaftTerm))
	b[start-1] = byte(len(b) - start) // four numbers take 44 bytes at most, so their length takes one

	b = kvwire.AppendInt(b, watchID, r.WatchId)
	b = appendFlag(b, watchCreated, r.Created)
	b = appendFlag(b, watchCanceled, r.Canceled)
	b = kvwire.AppendInt(b, watchCompactRevision, r.CompactRevision)
	b = append(kvwire.AppendLength(b, watchCancelReason, len(r.CancelReason)), r.CancelReason...)
	return appendFlag(b, watchFragment, r.Fragment)
}

func appendFlag(b []byte, field protowire.Number, set bool) []byte {
	return kvwire.AppendInt(b, field, int64(protowire.EncodeBool(set)))
}
