package differential

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// mayBeStale reports whether etcd lets a node that lags answer the request from
// what it has.
func mayBeStale(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return request.Serializable
	case *pb.LeaseKeepAliveRequest:
		return true // the leader renews, but the header has the node's own revision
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

// withLeases sends etcd a request, and answers its keys-only ranges as 3.6 does: with
// all that a full read gives but the values. 3.7 leaves out the leases too.
func withLeases(ctx context.Context, conn *grpc.ClientConn, request proto.Message, method rpc) (proto.Message, error) {
	const messageBytesMax = requestBytesMax + 512<<10
	if proto.Size(request) > messageBytesMax { // the error has the exact size in it
		return method(ctx, conn, request)
	}
	full := proto.Clone(request)
	askForValues(full)
	response, err := method(ctx, conn, full)
	if err == nil {
		dropValues(request, response)
	}
	return response, err
}

func askForValues(request proto.Message) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if request != nil {
			request.KeysOnly = false
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
			askForValues(op.GetRequestRange())
			askForValues(op.GetRequestTxn())
		}
	}
}

func dropValues(request, response proto.Message) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if request.GetKeysOnly() {
			for _, kv := range response.(*pb.RangeResponse).Kvs {
				kv.Value = nil
			}
		}
	case *pb.TxnRequest:
		txn, ops := response.(*pb.TxnResponse), request.GetFailure()
		if txn.GetSucceeded() {
			ops = request.Success
		}
		for i, op := range ops {
			dropValues(op.GetRequestRange(), txn.Responses[i].GetResponseRange())
			dropValues(op.GetRequestTxn(), txn.Responses[i].GetResponseTxn())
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

// supplyPrevKV asks etcd for a previous value that its event lacks, by the read that it makes itself. It starts a
// watch before it notes that those are wanted, so the first events of a replay can go without.
func (r *run) supplyPrevKV(event *mvccpb.Event) {
	before := event.Kv.ModRevision - 1
	if event.PrevKv != nil || event.Kv.CreateRevision > before || before < r.compacted {
		return
	}
	response, err := pb.NewKVClient(r.etcd).Range(clustertest.Context(r.t), &pb.RangeRequest{Key: event.Kv.Key, Revision: before})
	require.NoError(r.t, err)
	if len(response.Kvs) > 0 {
		event.PrevKv = response.Kvs[0]
	}
}

// anonymise keeps of a header's ids and term only whether they are set.
func anonymise(h *pb.ResponseHeader) {
	if h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = min(h.ClusterId, 1), min(h.MemberId, 1), min(h.RaftTerm, 1)
	}
}
