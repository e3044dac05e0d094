package follow

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// partlyCutOff is an empty store, which answers every other read as a member without a leader does.
type partlyCutOff struct {
	pb.UnimplementedKVServer
	reads atomic.Int64
}

func (s *partlyCutOff) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	switch {
	case s.reads.Add(1)%2 == 0:
		return &pb.RangeResponse{Header: new(pb.ResponseHeader)}, nil
	case len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) > 0:
		return nil, rpctypes.ErrGRPCNoLeader
	}
	return nil, errors.New("this read would have waited for its timeout")
}

func TestNoReadWaitsForAMemberThatIsCutOff(t *testing.T) {
	m := moverOf(t, func(s *grpc.Server) { pb.RegisterKVServer(s, new(partlyCutOff)) })
	n := &nodes{client: m.etcd}
	n.progress.Store(new(etcdapi.ImportProgress))
	_, err := present(t.Context(), m.etcd)
	if err = errors.Join(err, m.compare(t.Context(), n)); err != nil {
		t.Error(err)
	}
}
