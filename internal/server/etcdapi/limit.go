package etcdapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/internal/server/throttle"
)

// A new limit's prefix is counted in the background. The answer waits for that, but only so long, since a proxy would take the node for stuck.
const countWaitMax, countPollInterval = time.Second, 10 * time.Millisecond

func (o operatorService) changeLimit(ctx context.Context, r operator.LimitChange) (throttle.Report, error) {
	c := r.Change()
	if c.IsUser && !c.OnlyRemoves() {
		if err := o.sync(ctx); err != nil {
			return throttle.Report{}, err
		} else if o.history.Current().Policy().User(c.Name) == nil {
			return throttle.Report{}, status.Errorf(codes.NotFound, "cairn: there is no %v", c.Subject)
		}
	}
	switch v, err := o.write(ctx, store.Command{Kind: store.KindLimit, Limit: c}); {
	case v.Refusal == store.KeyNotFound:
		return throttle.Report{}, status.Errorf(codes.NotFound, "cairn: %v has no such limit", c.Subject)
	case v.Refusal == store.LeaseExists:
		return throttle.Report{}, status.Errorf(codes.FailedPrecondition, "cairn: %v has a temporary limit that ends later, and could not come back: give a --for that outlasts it, or first replace or remove it", c.Subject)
	case v.Refusal == store.TooLarge:
		return throttle.Report{}, status.Errorf(codes.FailedPrecondition, "cairn: %d prefixes and users have limits already, which is the most", limit.SubjectsMax)
	case err != nil:
		return throttle.Report{}, err
	}
	for began := time.Now(); ; {
		report := o.throttle.Report(o.limits(), &c.Subject)
		if !report.IsCounting() || time.Since(began) > countWaitMax || wait.Sleep(ctx, countPollInterval) != nil {
			return report, nil
		}
	}
}

// listLimits answers from a linearizable state, or from this node's newest if no leader answers at once.
func (o operatorService) listLimits(ctx context.Context, r operator.LimitQuery) (throttle.Report, error) {
	stale := o.syncWithin(ctx, usageSyncTimeout) != nil
	state, _, err := o.authorize(ctx, rootOnly)
	if err != nil {
		return throttle.Report{}, err
	}
	var only *limit.Subject
	if r.Only != nil {
		only = new(r.Only.Subject())
	}
	report := o.throttle.Report(state.Limits(), only)
	report.MayBeStale = stale
	return report, nil
}
