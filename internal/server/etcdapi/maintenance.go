package etcdapi

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
)

// Clients choose features by version, so Cairn gives that of the API it speaks.
var minorVersion = version.Cluster(version.Version) + ".0"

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
		StorageVersion:   minorVersion,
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
	return response, nil
}

// Defragment succeeds at once: there is no file to defragment.
func (s maintenanceService) Defragment(context.Context, *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	return &pb.DefragmentResponse{Header: s.currentHeader()}, nil
}

// Snapshot sends the store as a file that etcd can be restored from. It holds
// every write that was confirmed before the call. A halted node adds the rest of its log.
func (s maintenanceService) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	if remnant, _ := s.remnant(); remnant != nil { // admit has let anyone in, and a stranger must not hold the lock
		if err := s.maySave(stream.Context(), remnant); err != nil {
			return err
		}
	}
	if !s.snapshotting.TryLock() {
		return status.Error(codes.ResourceExhausted, "cairn: this node is already saving a snapshot")
	}
	defer s.snapshotting.Unlock()
	for {
		if again, err := s.sendSnapshot(stream); !again {
			return err
		}
	}
}

// maySave judges the caller of a halted node by its remnant. What it has shown may have other users, or none.
func (s *Server) maySave(ctx context.Context, remnant *store.State) error {
	_, refusal := s.checkAccess(ctx, remnant, rootOnly)
	if refusal != auth.Allowed {
		s.options.ObserveDenial(refusal.Stage())
	}
	return refusal.Err()
}

// sendSnapshot fetches and pins every value before it sends anything, so one that is overtaken can begin again.
func (s *Server) sendSnapshot(stream pb.Maintenance_SnapshotServer) (again bool, err error) {
	ctx := stream.Context()
	remnant, unshown := s.remnant()
	state := s.history.Current()
	if remnant == nil {
		state, _, err = s.read(ctx, 0, s.backend.Cluster().ReadOnly, rootOnly)
	} else {
		err = s.maySave(ctx, remnant)
	}
	if err != nil {
		return false, err
	}
	revision, keys := state.Revision(), state.Keys() // a slow client must not keep the whole state alive
	if remnant == nil {
		release, err := s.history.PinFetched(ctx, state)
		if err != nil {
			return s.compactedDuringRead(revision, err), snapshotError(err)
		}
		defer release(keys)
	} else {
		defer s.history.Pin(state)(keys)
		if err := s.backend.(Halter).CheckRemnant(ctx, remnant.Position()); err != nil {
			return false, status.Errorf(codes.FailedPrecondition, "cairn: %v", err)
		}
		state, revision = remnant, remnant.Revision()
	}
	fileRevision := revision + entry.JumpMin
	if s.options.FileRevision != nil {
		fileRevision = s.options.FileRevision(ctx, revision, s.backend.Cluster().ReadOnly)
	}
	var buffer []byte
	load := loaderWith(unshown, func(kvs []*entry.KeyValue) error {
		buffer = slices.Grow(buffer[:0], int(store.UnloadedBytes(kvs)))
		return s.history.LoadInto(ctx, kvs, buffer)
	})
	begun := false
	err = etcdsnap.Write(ctx, state, fileRevision, load, func(piece []byte, remaining int64) error {
		begun = true
		return stream.Send(&pb.SnapshotResponse{Header: s.header(revision), RemainingBytes: uint64(remaining), Blob: piece})
	})
	if err != nil {
		return !begun && s.compactedDuringRead(revision, err), snapshotError(err)
	}
	return false, nil
}

func snapshotError(err error) error {
	return status.Errorf(codes.Internal, "cairn: save a snapshot: %v", err)
}

// loaderWith extends load to the values that records wrote.
func loaderWith(records []entry.Record, load store.Loader) store.Loader {
	written := map[entry.ValueID][]byte{}
	for _, r := range records {
		for i := range r.Changes {
			if kv := &r.Changes[i]; kv.Value.Large() {
				written[kv.ValueID()] = kv.Value.Bytes()
			}
		}
	}
	return func(kvs []*entry.KeyValue) error {
		for i, kv := range kvs {
			if kv.NeedsLoading() && written[kv.ValueID()] != nil {
				kvs[i] = kv.WithValue(written[kv.ValueID()])
			}
		}
		return load(kvs)
	}
}

func (maintenanceService) Downgrade(context.Context, *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return nil, unimplemented("there is no downgrade step: restart each node with the older binary, which refuses formats it cannot read")
}
