package etcdapi

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// ImportPath is the stream on which `cairn import --follow` feeds a cluster: see docs/reference/formats/import.md.
const ImportPath = "/cairn.v1.Import/Feed"

// importBytesMax is room for the largest revision, and fits in a frame between nodes.
const importBytesMax = store.ChangeBytesMax + 1<<20

// ImportProgress answers each command on that stream, with a state that is no older than its decision.
type ImportProgress struct {
	Refusal      store.Refusal
	Cluster      uint64
	Source       store.Source
	Revision     int64
	AuthRevision uint64
	AuthEnabled  bool
}

var importService = grpc.ServiceDesc{
	ServiceName: "cairn.v1.Import",
	HandlerType: (*any)(nil),
	Streams: []grpc.StreamDesc{{
		StreamName: "Feed", ServerStreams: true, ClientStreams: true,
		Handler: func(server any, stream grpc.ServerStream) error {
			for {
				if err := server.(*Server).importNext(stream); err != nil {
					return err
				}
			}
		},
	}},
}

// importNext carries out one command, which comes in pieces and ends with an empty one.
func (s *Server) importNext(stream grpc.ServerStream) error {
	ctx := stream.Context()
	account := frontend.AccountOf(ctx)
	room := account.Room()
	defer room.Release()
	var encoded []byte
	var size int64 // goes on counting once there is no room, to tell whether there ever will be
	for fits := true; ; {
		piece := new(wrapperspb.BytesValue)
		if err := stream.RecvMsg(piece); err != nil {
			return err
		}
		if len(piece.Value) == 0 {
			break
		}
		if size += int64(len(piece.Value)); size > importBytesMax {
			return refusalErrors[store.TooLarge]
		}
		if fits = fits && room.TryGrow(size); fits {
			encoded = append(encoded, piece.Value...)
		} else if account.Anonymous() {
			break
		}
	}
	switch {
	case size > room.Max() && !account.Anonymous():
		return status.Errorf(codes.InvalidArgument, "cairn: what follows etcd's revision %d takes %d bytes at once, and this node can never have room for over %d: "+
			"give the nodes more --memory-bytes or a higher --%s, and run it again", s.history.Current().Revision(), size, room.Max(), quota.Bytes.Flag())
	case size > int64(len(encoded)):
		return frontend.LimitError(errors.New("no room for the import's next revisions"))
	}
	refusal, err := s.submitImport(ctx, encoded)
	if err != nil {
		return err
	}
	state := s.history.Current()
	answer, err := json.Marshal(ImportProgress{refusal, s.backend.Cluster().ID, state.Source(), state.Revision(), state.Policy().Revision(), state.Policy().Enabled()})
	if err != nil {
		return err
	}
	return stream.SendMsg(wrapperspb.Bytes(answer))
}

func (s *Server) submitImport(ctx context.Context, encoded []byte) (store.Refusal, error) {
	if !s.history.Current().Source().Importing() {
		return store.Accepted, nil
	}
	c, err := store.DecodeCommand(encoded)
	if err != nil || c.Kind != store.KindImport {
		return 0, status.Error(codes.InvalidArgument, "cairn: this is not a command of `cairn import`: use the same build as the nodes")
	}
	v, err := s.submitFor(ctx, store.Proposal{Command: c})
	if v.Refusal != store.Overloaded && refusalErrors[v.Refusal] != nil {
		return v.Refusal, nil
	}
	return store.Accepted, err
}

var errImporting = requestid.Refused(codes.FailedPrecondition,
	errors.New("the cluster follows an etcd, and until `cairn import --switch` it serves only watches and serializable reads"))

// refuseWhileImporting keeps from a cluster that follows etcd every call that would change it, or take it for up to date.
func (s *Server) refuseWhileImporting(ctx context.Context, method string, request any) error {
	if !s.history.Current().Source().Importing() || servedWhileImporting(method, request) {
		return nil
	}
	// This node may not have heard of the switch.
	if err := s.sync(ctx); err != nil || !s.history.Current().Source().Importing() {
		return err
	}
	return errImporting
}

func servedWhileImporting(method string, request any) bool {
	switch method {
	case pb.KV_Range_FullMethodName:
		r, _ := request.(*pb.RangeRequest)
		return r.GetSerializable()
	case pb.Maintenance_Snapshot_FullMethodName: // its keys would name leases that it lacks, and so never expire
		return false
	case ImportPath, extension.FollowPath, pb.Watch_Watch_FullMethodName, pb.Cluster_MemberList_FullMethodName,
		pb.Auth_Authenticate_FullMethodName, pb.Auth_AuthStatus_FullMethodName:
		return true
	}
	return strings.HasPrefix(method, "/"+pb.Maintenance_ServiceDesc.ServiceName+"/") || strings.HasPrefix(method, "/"+healthpb.Health_ServiceDesc.ServiceName+"/")
}
