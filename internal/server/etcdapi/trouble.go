package etcdapi

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// refusalLeadMax is time enough for a refusal to reach a caller before its deadline.
const refusalLeadMax = 250 * time.Millisecond

// writeWait returns how long a write may wait, up to limit. While writes have stopped that ends just
// before the caller's deadline, or all that it would ever hear is its own "deadline exceeded".
func (s *Server) writeWait(ctx context.Context, limit time.Duration) time.Duration {
	if _, stopped := s.options.Trouble(); !stopped {
		return limit
	}
	deadline, ok := ctx.Deadline()
	if !ok {
		return limit
	}
	left := time.Until(deadline)
	return min(limit, left-min(left/10, refusalLeadMax))
}

// refuse returns the error for a write that waited in vain, and was not applied.
func (s *Server) refuse(reason error) error {
	if texts, stopped := s.options.Trouble(); stopped {
		return requestid.Stopped(reason, strings.Join(texts, "; "))
	}
	return requestid.Refused(codes.Unavailable, reason)
}

// awaitCatchUp holds a call until the node may answer it. If trouble stands in the way, it says which
// to Status and to writes of keys. Other calls keep etcd's error for a timeout, which clients know by its words.
func (s *Server) awaitCatchUp(ctx context.Context, method string, request any) error {
	texts, stopped := s.options.Trouble()
	switch {
	case !stopped:
	case method == pb.Maintenance_Status_FullMethodName: // a response would need a revision
		return status.Error(codes.Unavailable, frontend.NotServing+strings.Join(texts, "; "))
	case strings.HasPrefix(method, "/"+pb.KV_ServiceDesc.ServiceName+"/") && requestid.TakesID(method, request):
		if s.syncWithin(ctx, s.writeWait(ctx, s.options.ReadTimeout)) != nil {
			return s.refuse(context.DeadlineExceeded)
		}
		return nil
	}
	return s.sync(ctx)
}
