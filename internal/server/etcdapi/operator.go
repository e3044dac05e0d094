package etcdapi

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/status"
)

// An operatorService answers `cairn top`, `cairn du` and `cairn status`. They are wanted most
// when something is wrong, so none of them needs a leader or the bucket.
type operatorService struct {
	*Server
	// A flood of questions takes little from other calls, and a tenant's keeps no operator waiting.
	ofRoot, ofOthers questionTurns
}

// questionTurns have a token for each call that is under way.
type questionTurns struct{ ranking, counting chan struct{} }

func newQuestionTurns() questionTurns {
	return questionTurns{make(chan struct{}, rankingsMax), make(chan struct{}, 1)}
}

func (o operatorService) turnsOf(ctx context.Context) questionTurns {
	if _, refusal := o.checkAccess(ctx, o.history.Current(), rootOnly); refusal == auth.Allowed {
		return o.ofRoot
	}
	return o.ofOthers
}

func newOperatorService(s *Server) operatorService {
	return operatorService{s, newQuestionTurns(), newQuestionTurns()}
}

// rankingsMax calls of Top may be under way. They mostly wait, and each holds about a megabyte.
const rankingsMax = 16

func (o operatorService) describe() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: operator.Service,
		Methods: []grpc.MethodDesc{operator.Top.ServedBy(o.top), operator.Usage.ServedBy(o.usage), operator.Status.ServedBy(o.status),
			operator.ChangeLimit.ServedBy(o.changeLimit), operator.ListLimits.ServedBy(o.listLimits),
			operator.ShowSettings.ServedBy(o.settings), operator.Set.ServedBy(o.set)},
	}
}

func inTurn(ctx context.Context, turns chan struct{}, f func()) error {
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
		f()
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// gather sums the load of this node and of those that it knows.
func (o operatorService) gather(ctx context.Context, turns questionTurns, seconds int) (sum *activity.Tally, missing []string, _ error) {
	nodes := map[string]activity.Source{"this node": func(_ context.Context, seconds int) (activity.Reading, error) { return o.meter.Read(seconds), nil }}
	if c := o.backend.Cluster(); o.options.MeterOf != nil {
		for _, m := range c.Members {
			if m.ID != c.Self {
				nodes[m.Name] = o.options.MeterOf(m.Name)
			}
		}
	}
	err := inTurn(ctx, turns.ranking, func() { sum, missing = activity.Gather(ctx, nodes, seconds) })
	return sum, missing, err
}

// top goes by the rights that its caller has once the figures are in.
func (o operatorService) top(ctx context.Context, r activity.TopRequest) (activity.Top, error) {
	sum, missing, err := o.gather(ctx, o.turnsOf(ctx), r.Seconds)
	if err != nil {
		return activity.Top{}, err
	}
	state, caller, err := o.authorize(ctx, anyUser)
	if err != nil {
		return activity.Top{}, err
	}
	top := sum.Rank(r, viewerOf(state.Policy(), caller))
	top.Missing = missing
	return top, nil
}

func viewerOf(policy *auth.Policy, c auth.Caller) activity.Viewer {
	return activity.Viewer{
		User: c.Name, Admin: policy.MayAdminister(c) == auth.Allowed,
		MayRead: func(keys entry.KeyRange) bool { return policy.May(c, auth.Read, keys) == auth.Allowed },
	}
}

// OpenTop answers a caller of another port, who has no credentials. It fails unless the client port would let the same caller read every key.
func (s *Server) OpenTop(ctx context.Context, overLoopback bool, r activity.TopRequest) (activity.Top, error) {
	isOpen := func() bool {
		return s.hasCaughtUp() && !s.history.Current().Policy().Enabled() && s.options.admitsWithoutCertificate(overLoopback)
	}
	if !isOpen() {
		return activity.Top{}, activity.ErrNeedsCredentials
	}
	sum, missing, err := s.operator.gather(ctx, s.operator.ofOthers, r.Seconds)
	if err != nil {
		return activity.Top{}, err
	} else if !isOpen() {
		return activity.Top{}, activity.ErrNeedsCredentials
	}
	top := sum.Rank(r, viewerOf(auth.Initial(), auth.Caller{}))
	top.Missing = missing
	return top, nil
}

// admitsWithoutCertificate reports whether such a caller could connect to the client port, and would be no stranger there.
func (o *Options) admitsWithoutCertificate(overLoopback bool) bool {
	if o.Exposed {
		return !o.NeedsCertificate && o.AdmitStrangers
	}
	return !o.NeedsCertificate && overLoopback
}

// usage counts the keys of a linearizable state, or of this node's newest if no leader answers at once.
func (o operatorService) usage(ctx context.Context, r activity.UsageRequest) (u activity.Usage, err error) {
	keys := entry.PrefixRange(r.Prefix)
	may := func(s *store.State, c auth.Caller) auth.Refusal { return s.Policy().May(c, auth.Read, keys) }
	stale := o.syncWithin(ctx, usageSyncTimeout) != nil
	if _, _, err := o.authorize(ctx, may); err != nil { // before it takes a turn
		return u, err
	}
	late := inTurn(ctx, o.turnsOf(ctx).counting, func() {
		var state *store.State
		if state, _, err = o.authorize(ctx, may); err == nil {
			u, err = activity.MeasureUsage(ctx, state, r)
		}
	})
	u.MayBeStale = stale
	return u, cmp.Or(err, late)
}

// usageSyncTimeout outlasts a takeover.
const usageSyncTimeout = 2 * time.Second

func (o operatorService) status(ctx context.Context, _ struct{}) (status.Cluster, error) {
	if o.options.Survey == nil {
		return status.Cluster{}, grpcstatus.Error(codes.Unimplemented, "cairn: this server does not survey its cluster")
	}
	return o.options.Survey(ctx), nil
}
