package etcdapi

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// emptyStoreBytes is added to the size that Status gives: clients take 0 for a fault.
const emptyStoreBytes = 4096

type maintenanceService struct {
	pb.UnsafeMaintenanceServer
	*Server
}

func (s maintenanceService) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	state, cluster := s.history.Current(), s.backend.Cluster()
	self, _ := cluster.member(cluster.Self)
	size, index := emptyStoreBytes+state.Bytes(), uint64(state.Position().Index)
	response := &pb.StatusResponse{
		Header:           s.header(state.Revision()),
		Version:          version.Version,
		StorageVersion:   frontend.MinorVersion,
		DbSize:           size,
		DbSizeInUse:      size,
		DbSizeQuota:      cluster.Quota.Bytes,
		Leader:           cluster.Leader,
		RaftTerm:         uint64(cluster.Epoch),
		RaftIndex:        index,
		RaftAppliedIndex: index,
		IsLearner:        self.Learner,
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if cluster.Leader == 0 {
		response.Errors = []string{rpctypes.ErrNoLeader.Error()}
	}
	for _, alarm := range s.alarms(state) {
		// This is etcd's text. Protobuf's own varies from build to build on purpose.
		response.Errors = append(response.Errors, fmt.Sprintf("memberID:%d alarm:%v", alarm.MemberID, alarm.Alarm))
	}
	trouble, _ := s.options.Trouble()
	response.Errors = append(response.Errors, trouble...)
	return response, nil
}

// alarms returns NOSPACE while the store is full, in the name of the leader, which
// is the node that refuses the writes.
func (s *Server) alarms(state *store.State) []*pb.AlarmMember {
	cluster := s.backend.Cluster()
	if !cluster.Quota.Full(state) {
		return nil
	}
	return []*pb.AlarmMember{{MemberID: cmp.Or(cluster.Leader, cluster.Self), Alarm: pb.AlarmType_NOSPACE}}
}

// HashKV hashes the keys that are live at a revision, and takes a large value by its
// checksum. Nodes agree on the result, but etcd, which hashes its history too, gives another.
func (s maintenanceService) HashKV(ctx context.Context, r *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	state, view, err := s.read(ctx, r.Revision, true, rootOnly)
	if err != nil {
		return nil, err
	}
	hash := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	var version []byte
	err = view.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		version = entry.AppendVersion(codec.AppendBytes(version[:0], kv.Key), kv)
		hash.Write(version)
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, readError(err)
	}
	return &pb.HashKVResponse{
		Header:          s.header(state.Revision()),
		Hash:            hash.Sum32(),
		HashRevision:    view.Revision(),
		CompactRevision: cmp.Or(state.Compacted(), -1),
	}, nil
}

func (s maintenanceService) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	keys, err := s.HashKV(ctx, &pb.HashKVRequest{})
	if err != nil {
		return nil, err
	}
	return &pb.HashResponse{Header: keys.Header, Hash: keys.Hash}, nil
}

func (s maintenanceService) MoveLeader(ctx context.Context, r *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	cluster := s.backend.Cluster()
	switch target, known := cluster.member(r.TargetID); {
	case cluster.Self != cluster.Leader:
		return nil, rpctypes.ErrGRPCNotLeader
	case r.TargetID == cluster.Self:
		return &pb.MoveLeaderResponse{}, nil
	case !known || target.Learner:
		return nil, rpctypes.ErrGRPCBadLeaderTransferee
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.WriteTimeout)
	defer cancel()
	if err := s.backend.MoveLeader(ctx, r.TargetID); err != nil {
		return nil, status.Errorf(codes.Unavailable, "cairn: move the leader: %v", err)
	}
	return &pb.MoveLeaderResponse{}, nil
}

func (s maintenanceService) Alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action != pb.AlarmRequest_GET {
		if _, _, err := s.authorize(ctx, rootOnly); err != nil {
			return nil, err
		}
	}
	if r.Action == pb.AlarmRequest_ACTIVATE {
		return nil, unimplemented("alarms cannot be raised by hand: NOSPACE follows the live data, and a damaged node rebuilds itself")
	}
	response := &pb.AlarmResponse{Header: s.currentHeader()}
	if r.Action == pb.AlarmRequest_GET && r.Alarm != pb.AlarmType_CORRUPT {
		response.Alarms = s.alarms(s.history.Current())
	}
	// `etcdctl endpoint health` takes a read and an empty list to mean that writes work. None of etcd's alarms fits.
	if texts, stopped := s.options.Trouble(); stopped && r.Action == pb.AlarmRequest_GET && len(response.Alarms) == 0 {
		return nil, status.Error(codes.FailedPrecondition, "cairn: writes have stopped: "+strings.Join(texts, "; "))
	}
	return response, nil
}

// Defragment succeeds at once: there is no file to defragment.
func (s maintenanceService) Defragment(context.Context, *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	return &pb.DefragmentResponse{Header: s.currentHeader()}, nil
}

func (maintenanceService) Downgrade(context.Context, *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return nil, unimplemented("there is no downgrade step: restart each node with the older binary, which refuses formats it cannot read")
}
