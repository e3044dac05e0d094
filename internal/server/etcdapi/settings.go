package etcdapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/setting"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

const (
	// inForceTimeout is how long a change waits to come into force. That takes a few puts to the bucket.
	inForceTimeout = 5 * time.Second
	// inForceInterval is how often it looks. It outlasts the age of a Cluster.
	inForceInterval = 100 * time.Millisecond
)

func (o operatorService) settings(ctx context.Context, _ struct{}) (operator.Settings, error) {
	stale := o.syncWithin(ctx, usageSyncTimeout) != nil
	all := o.describeSettings()
	all.MayBeStale = stale
	return all, nil
}

func (o operatorService) describeSettings() operator.Settings {
	c, overrides := o.backend.Cluster(), o.history.Current().Overrides()
	inForce := c.Settings.With(setting.Quota, c.Quota.Bytes)
	if level, ok := overrides.Get(setting.LogLevel); ok {
		inForce = inForce.With(setting.LogLevel, level)
	}
	return operator.DescribeSettings(inForce, overrides)
}

func (o operatorService) set(ctx context.Context, r operator.SetRequest) (operator.Settings, error) {
	change, _ := r.Change() // which has been validated
	if err := checkFits(&change, o.backend.Cluster(), o.history.Current()); err != nil {
		return operator.Settings{}, err
	}
	if _, err := o.write(ctx, store.Command{Kind: store.KindSet, Set: &change}); err != nil {
		return operator.Settings{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, inForceTimeout)
	defer cancel()
	for {
		ended := wait.Sleep(ctx, inForceInterval) != nil
		if all := o.describeSettings(); ended || !slices.ContainsFunc(all.Settings, operator.Setting.IsPending) {
			return all, nil
		}
	}
}

// checkFits refuses a value that is most likely a slip, and would stop writes or slow them to the bucket's pace.
// To unset one brings back the flags' value.
func checkFits(change *setting.Change, c Cluster, state *store.State) error {
	next := func(n setting.Name) (value int64, changes bool) {
		if before := state.Overrides(); before.Has(n) && !before.After(change).Has(n) {
			value, changes = c.Flags.Get(n)
			return value, changes && value != before.Or(n, 0)
		}
		return change.Set.Get(n)
	}
	if quota, ok := next(setting.Quota); ok && quota <= state.Bytes() {
		return status.Errorf(codes.FailedPrecondition, "cairn: %v=%s would leave no room, since the keys and values take %d bytes", setting.Quota, setting.Quota.Format(quota), state.Bytes())
	}
	if replicas, ok := next(setting.Replicas); ok && replicas > max(int64(c.MayVote), c.Settings.Or(setting.Replicas, 0)) {
		return status.Errorf(codes.FailedPrecondition, "cairn: %v=%d is more than the %d nodes that are running and large enough to vote: start the others first", setting.Replicas, replicas, c.MayVote)
	}
	return nil
}
