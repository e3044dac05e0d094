package etcdapi

import (
	"context"
	"strings"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/incoming"
	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

// A rule says whether a state allows a caller something. It is asked only while
// authentication is on.
type rule func(*store.State, auth.Caller) auth.Refusal

func anyone(*store.State, auth.Caller) auth.Refusal { return auth.Allowed }

func anyUser(s *store.State, c auth.Caller) auth.Refusal { return s.Policy().MayEnter(c) }

func rootOnly(s *store.State, c auth.Caller) auth.Refusal { return s.Policy().MayAdminister(c) }

func mayRead(key, rangeEnd []byte) rule {
	return func(s *store.State, c auth.Caller) auth.Refusal {
		return s.Policy().May(c, auth.Read, entry.RangeOf(key, rangeEnd))
	}
}

// ruleForMethod returns the rule that a call must pass before its handler runs, or nil if
// the handler applies its own. A method that is not named here takes root.
func ruleForMethod(method string) rule {
	switch method {
	case pb.KV_Range_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.KV_Put_FullMethodName,
		pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.Watch_Watch_FullMethodName,
		pb.Lease_LeaseKeepAlive_FullMethodName, pb.Auth_Authenticate_FullMethodName, pb.Auth_AuthStatus_FullMethodName,
		pb.Auth_UserGet_FullMethodName, pb.Auth_RoleGet_FullMethodName,
		v3lockpb.Lock_Lock_FullMethodName, v3lockpb.Lock_Unlock_FullMethodName, v3electionpb.Election_Campaign_FullMethodName,
		v3electionpb.Election_Proclaim_FullMethodName, v3electionpb.Election_Resign_FullMethodName,
		v3electionpb.Election_Leader_FullMethodName, v3electionpb.Election_Observe_FullMethodName,
		healthpb.Health_Check_FullMethodName, healthpb.Health_Watch_FullMethodName, healthpb.Health_List_FullMethodName,
		extension.FollowPath:
		return nil
	case pb.Lease_LeaseGrant_FullMethodName, pb.Lease_LeaseRevoke_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName,
		pb.Lease_LeaseLeases_FullMethodName, pb.Cluster_MemberList_FullMethodName, pb.Maintenance_Status_FullMethodName,
		pb.Maintenance_Alarm_FullMethodName, requestid.ResolvePath,
		operator.Top.Path(), operator.Usage.Path(), operator.Status.Path():
		return anyUser
	}
	return rootOnly
}

// authorize returns a current state that allows the call, and who made it. A node
// that lags may not have heard of a user or a grant, so it catches up before it refuses.
func (s *Server) authorize(ctx context.Context, may rule) (*store.State, auth.Caller, error) {
	state := s.history.Current()
	caller, refusal := s.checkAccess(ctx, state, may)
	if refusal != auth.Allowed {
		if err := s.catchUp(ctx); err != nil {
			return nil, auth.Caller{}, err
		}
		state = s.history.Current()
		caller, refusal = s.checkAccess(ctx, state, may)
	}
	if refusal == auth.Allowed {
		return state, caller, nil
	}
	s.options.ObserveDenial(refusal.Stage())
	// Clients sign in again on the exact words for a bad token, which helps unless its user is unknown here.
	if refusal.Stage() == auth.DeniedPermission || refusal == auth.InvalidToken && caller.Name != "" && state.Policy().User(caller.Name) == nil {
		return state, caller, s.asFarAsKnown(refusal.Err())
	}
	return state, caller, refusal.Err()
}

// asFarAsKnown returns a denial as this node may give it. One that is read-only cannot
// catch up with the leader, so it does not use etcd's words, which clients take for final.
func (s *Server) asFarAsKnown(denial error) error {
	if !s.backend.Cluster().ReadOnly {
		return denial
	}
	why := status.Convert(denial)
	return status.Error(why.Code(), "cairn: this node is read-only, and may be behind: by the users that it has, "+strings.TrimPrefix(why.Message(), "etcdserver: "))
}

func (s *Server) checkAccess(ctx context.Context, state *store.State, may rule) (auth.Caller, auth.Refusal) {
	if !state.Policy().Enabled() {
		if frontend.IsStranger(ctx) {
			return auth.Caller{}, auth.Stranger
		}
		return auth.Caller{}, auth.Allowed
	}
	caller, refusal := s.identify(ctx, state)
	if refusal != auth.Allowed {
		return caller, refusal
	}
	return caller, may(state, caller)
}

// identify goes by a call's token, or else by its connection's certificate. As
// with etcd, a certificate counts for nothing at the gateway.
func (s *Server) identify(ctx context.Context, state *store.State) (caller auth.Caller, refusal auth.Refusal) {
	stream, isStream := ctx.Value(streamCallerKey{}).(*streamCaller)
	if isStream && stream.Load() != nil {
		return *stream.Load(), auth.Allowed
	}
	tokens := incoming.Values(ctx, rpctypes.TokenFieldNameGRPC)
	if len(tokens) == 0 {
		tokens = incoming.Values(ctx, rpctypes.TokenFieldNameSwagger)
	}
	switch certified, direct := frontend.CertifiedUser(ctx); {
	case len(tokens) == 0 && direct && !frontend.IsStranger(ctx): // a proxy lends a stranger nothing
		caller.Name = certified
	case len(tokens) > 0 && tokens[0] != extension.AnonymousToken:
		caller, refusal = s.verifyToken(state, strings.TrimPrefix(tokens[0], "Bearer "))
	}
	if isStream && refusal == auth.Allowed {
		known := caller
		stream.Store(&known)
	}
	return caller, refusal
}

// A streamCaller remembers who opened a stream. What they began on it while their
// token was good, such as a watch or a wait for a lock, outlives the token.
type streamCaller = atomic.Pointer[auth.Caller]

type streamCallerKey struct{}

// forgetCaller returns the context for a new request on a long-lived stream, which
// needs a token that is still good.
func forgetCaller(ctx context.Context) context.Context {
	return context.WithValue(ctx, streamCallerKey{}, nil)
}

// keepUsingToken counts a call as using its token until ctx ends. A standby may wait for a lock for longer than
// the TTL, and if this node dies, its call is made again with that token. One that has ended stays so.
func (s *Server) keepUsingToken(ctx context.Context) {
	for ctx := forgetCaller(ctx); ; {
		s.checkAccess(ctx, s.history.Current(), anyone)
		if wait.Sleep(ctx, s.options.TokenTTL/10) != nil {
			return
		}
	}
}

// rememberCaller returns the context for a long-lived stream.
func (s *Server) rememberCaller(ctx context.Context) context.Context {
	ctx = context.WithValue(ctx, streamCallerKey{}, new(streamCaller))
	s.checkAccess(ctx, s.history.Current(), anyone)
	return ctx
}

func (s *Server) userOfCall(ctx context.Context) (name string, anonymous bool) {
	state := s.history.Current()
	if state == nil {
		return "", false
	}
	caller, refusal := s.checkAccess(ctx, state, anyUser)
	if refusal != auth.Allowed {
		return "", true
	}
	return caller.Name, false
}

func (s *Server) vet(ctx context.Context) error {
	if s.history.Current() == nil {
		if err := s.sync(ctx); err != nil {
			return err
		}
	}
	_, _, err := s.authorize(ctx, anyUser)
	return err
}

// refuseStranger stops a stranger's call before its handler, while authentication is off. It spares
// probes, and the calls that a client or a proxy makes before it has a token.
func (s *Server) refuseStranger(ctx context.Context, method string) error {
	switch {
	case s.history.Current().Policy().Enabled() || !frontend.IsStranger(ctx):
		return nil
	case method == pb.Auth_Authenticate_FullMethodName, method == extension.FollowPath,
		strings.HasPrefix(method, "/"+healthpb.Health_ServiceDesc.ServiceName+"/"):
		return nil
	}
	_, _, err := s.authorize(ctx, anyUser)
	if err != nil {
		s.warnings.Do(func() { s.options.Logger.Warn("refusing a caller without credentials", "error", err) })
	}
	return err
}
