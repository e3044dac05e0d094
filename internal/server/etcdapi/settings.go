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
	if err := checkFits(change.Set, o.backend.Cluster(), o.history.Current()); err != nil {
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
func checkFits(v setting.Values, c Cluster, state *store.State) error {
	if quota, ok := v.Get(setting.Quota); ok && quota <= state.Bytes() {
		return status.Errorf(codes.FailedPrecondition, "cairn: %v=%s would leave no room, since the keys and values take %d bytes", setting.Quota, setting.Quota.Format(quota), state.Bytes())
	}
	var running int64
	for _, m := range c.Members {
		if !m.Silent {
			running++
		}
	}
	if replicas, ok := v.Get(setting.Replicas); ok && replicas > max(running, c.Settings.Or(setting.Replicas, 0)) {
		return status.Errorf(codes.FailedPrecondition, "cairn: %v=%d is more than the %d nodes that are running: start the others first", setting.Replicas, replicas, running)
	}
	return nil
}
