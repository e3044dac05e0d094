package proxy

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/failover"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

// The frequent calls get no goroutine while all goes well: see grpcserver.Server.Prompt. The reader of a caller's
// connection sends the first attempt, and the reader of the node's answers the caller.

var promptPaths = []string{
	pb.KV_Txn_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Range_FullMethodName,
	pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName,
}

// A promptCall is a suspended call.
type promptCall struct {
	method  *method
	request proto.Message
	began   time.Time
	ahead   failover.Ahead
	call    *grpcserver.Call
	ticket  quota.Ticket // if it is a put
}

// begin leaves a call that is at fault, or must be charged for, or must wait its turn, to its ordinary handler.
func (p *Proxy) begin(calls []*grpcserver.Call) {
	now := time.Now()
	var unsent []*grpcserver.Call
	for _, call := range calls {
		m := p.methods[call.Method()]
		ctx, err := p.outgoing(call.Hurried())
		if deadline, ok := ctx.Deadline(); err != nil || ok && deadline.Before(now) {
			continue
		}
		c := &promptCall{method: m, request: m.request.New().Interface(), began: now, call: call}
		if grpcserver.DecodedBytes(call.Request(), c.request) > 0 || proto.Unmarshal(call.Request(), c.request) != nil {
			continue
		}
		if call.IsWrite {
			contested := p.cluster.IsContested(c.request)
			if c.ticket.Claim = p.claimOf(call, len(call.Request()), contested); !p.gate.TryEnter(&c.ticket, now) {
				continue
			} else if contested {
				c.leave(false)
			}
		}
		call.Suspend(c, failover.OverdueAt(now))
		if !p.cluster.SendAhead(ctx, &c.ahead, m.path, c.request, call) {
			unsent = append(unsent, call)
		}
	}
	grpcserver.Resume(unsent)
}

// resume takes the calls whose first attempts have ended.
func resume(tags []any) {
	calls := make([]*grpcserver.Call, len(tags))
	for i, tag := range tags {
		calls[i] = tag.(*grpcserver.Call)
	}
	grpcserver.Resume(calls)
}

// Finish implements grpcserver.Pending.
func (c *promptCall) Finish(ctx context.Context) (any, error) {
	m := c.method
	if grpcserver.InHurry(ctx) {
		response, ok := c.ahead.Response(frontend.ResponseBytesFree)
		if !ok {
			if c.ahead.Overloaded() {
				c.leave(false)
				m.monitor.observeCall(m.path, c.began, rpctypes.ErrGRPCRequestTooManyRequests)
				c.call.Refuse(workarounds.ForWholeCall(ctx, nil, rpctypes.ErrGRPCRequestTooManyRequests))
			}
			return nil, grpcserver.ErrWouldWait
		}
		c.leave(true)
		m.monitor.observeCall(m.path, c.began, nil)
		return grpcserver.Encoded(response), nil
	}
	defer c.ahead.Close()
	intercept := m.frontend.Intercepted(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(c.ahead.Continue(ctx), request)
		m.monitor.observeCall(m.path, c.began, err)
		return response, err
	})
	response, err := m.respond(outwaiting(ctx), c.request, intercept)
	c.leave(wasDecided(ctx, err))
	return m.outwaitRate(ctx, c.request, response, err)
}

func (c *promptCall) leave(answered bool) {
	if c.call.IsWrite {
		c.method.gate.Leave(answered, &c.ticket)
	}
}
