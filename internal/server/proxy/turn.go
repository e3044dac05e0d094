package proxy

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/workarounds"
)

// Puts wait their turn at a proxy as they do at a node. So a flood fills neither the proxy's own
// processors nor its connections to the nodes, which the other callers' calls and all events share.
//
// A compare-and-set of a contested key may then wait at its node, as a loser. It has a lane of its own, and leaves the gate as soon as it has passed.

// gateSlack is more than a node's, so that the writes which wait for a node that has died leave room for the rest.
const gateSlack = 30 * time.Millisecond

func (p *Proxy) newGate() *quota.Gate {
	return quota.NewGate(quota.GateOptions{Slack: gateSlack, State: func() quota.GateState {
		return quota.GateState{Stopped: p.cluster.Waits(), Voterless: p.cluster.Voterless()}
	}})
}

// lineOf divides an address's share among its tokens, which a proxy cannot check.
func (p *Proxy) lineOf(call *grpcserver.Call, cost int64) fair.Caller {
	ctx, token := call.Hurried(), ""
	for _, key := range [...]string{rpctypes.TokenFieldNameSwagger, rpctypes.TokenFieldNameGRPC} {
		if tokens := incoming.Values(ctx, key); len(tokens) > 0 {
			token = tokens[0]
		}
	}
	return quota.CallerFor(p.frontend.Client(ctx).Address, token, cost)
}

func (p *Proxy) claimOf(call *grpcserver.Call, size int, contested bool) fair.Claim {
	cost, left := etcdapi.CostOfPut(size), patience
	if deadline, ok := call.Hurried().Deadline(); ok {
		left = min(left, time.Until(deadline))
	}
	line := p.lineOf(call, cost)
	if contested {
		line = quota.Express(line)
	}
	return fair.Claim{Caller: line, Cost: cost, Left: quota.Useful(left)}
}

// screen is a grpcserver.Screen.
func (p *Proxy) screen(call *grpcserver.Call, head []byte, size int) error {
	return etcdapi.Screen(p.gate, call, head, func() fair.Caller { return p.lineOf(call, etcdapi.CostOfPut(size)) })
}

// respondInTurn is respond for a put.
func (m method) respondInTurn(ctx context.Context, request proto.Message, intercept grpc.UnaryServerInterceptor) (any, error) {
	response, err := m.takeTurn(outwaiting(ctx), request, intercept)
	return m.outwaitRate(ctx, request, response, err)
}

type outwaitsKey struct{}

// outwaiting returns the context for an attempt that outwaitRate follows. A rate's refusal must then leave a caller's own id open.
func outwaiting(ctx context.Context) context.Context {
	if call := grpcserver.CallOf(ctx); call.IsWrite && !etcdapi.IsNew(call) {
		return context.WithValue(ctx, outwaitsKey{}, true)
	}
	return ctx
}

// outwaitRate follows a put's turn. A node refuses at once what is over an operator's rate, so that it does not wait in the room of other callers' puts.
func (m method) outwaitRate(ctx context.Context, request proto.Message, response any, err error) (any, error) {
	if !requestid.IsOverRate(err) || !grpcserver.CallOf(ctx).IsWrite {
		return response, err
	}
	const pauseMin, pauseMax = 100 * time.Millisecond, time.Second
	until := requestid.EndOfRatePatience(ctx, time.Now())
	for pause, isLast := pauseMin, false; requestid.IsOverRate(err) && !isLast; pause = min(2*pause, pauseMax) {
		if wait.Sleep(ctx, min(pause/2+rand.N(pause/2), time.Until(until))) != nil {
			return nil, rpctypes.ErrGRPCTimeout
		}
		attempt := ctx
		if isLast = !time.Now().Before(until); !isLast {
			attempt = outwaiting(ctx)
		}
		response, err = m.takeTurn(attempt, request, m.frontend.Intercepted(m.interceptUnary))
	}
	return response, err
}

func (m method) takeTurn(ctx context.Context, request proto.Message, intercept grpc.UnaryServerInterceptor) (any, error) {
	call, began := grpcserver.CallOf(ctx), time.Now()
	ticket := &quota.Ticket{Claim: m.claimOf(call, proto.Size(request), m.cluster.IsContested(request)), Insists: !etcdapi.IsNew(call)}
	if !m.gate.Await(ctx, ticket) {
		err := rpctypes.ErrGRPCRequestTooManyRequests
		if ticket.Insists || ctx.Err() != nil || m.gate.WasHeldUp(ticket) { // of a repeat's earlier copies nothing is known
			err = rpctypes.ErrGRPCTimeout
		}
		m.monitor.observeCall(m.path, began, err)
		return nil, workarounds.ForWholeCall(ctx, nil, err)
	}
	if m.cluster.IsContested(request) {
		m.gate.Leave(false, ticket)
	}
	response, err := m.respond(ctx, request, intercept)
	m.gate.Leave(wasDecided(ctx, err), ticket)
	return response, err
}

// wasDecided reports whether the cluster has done the work of a write, whatever its verdict.
func wasDecided(ctx context.Context, err error) bool {
	return err == nil || ctx.Err() == nil && status.Code(err) != codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) && !requestid.IsOverRate(err)
}
