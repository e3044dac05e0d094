// Package robustness runs etcd's own traffic generators and its checkers of
// linearizability, watches and past reads against a cluster whose leader dies.
package robustness

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/tests/v3/framework/e2e"
	"go.etcd.io/etcd/tests/v3/robustness/client"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/traffic"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

const (
	leaderKills = 3
	calm        = time.Second // of traffic before and after each kill
)

func TestEtcdsGuaranteesHoldThroughLeaderKills(t *testing.T) {
	for _, scenario := range []struct {
		name    string
		traffic traffic.Traffic
		rate    *traffic.KeyValue
	}{
		{"EtcdPut", traffic.EtcdPut, &traffic.KeyValueHigh},
		{"EtcdPutDeleteLease", traffic.EtcdPutDeleteLease, &traffic.KeyValueMedium},
		{"Kubernetes", traffic.Kubernetes, &traffic.KeyValueHigh},
		{"KubernetesCreateDelete", traffic.KubernetesCreateDelete, &traffic.KeyValueMedium},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			cluster := target.Start(t, "--watch-progress-notify-interval", "100ms")
			profile := traffic.Profile{KeyValue: scenario.rate, Watch: &traffic.WatchDefault, Compaction: &traffic.CompactionDefault}
			reports := record(t, cluster, profile, scenario.traffic)
			persisted := persistedRequests(t, cluster)
			config := validate.Config{ExpectRevisionUnique: scenario.traffic.ExpectUniqueRevision()}

			result := validate.ValidateAndReturnVisualize(zaptest.NewLogger(t), config, reports, persisted, 5*time.Minute)
			if result.Linearization.Status == validate.Failure {
				describeDeadEnd(t, result.Linearization, reports)
			}
			require.NoError(t, result.Error())
			// A check that was skipped is no error, so ask each.
			require.Equal(t, validate.Success, result.Linearization.Status)
			require.Equal(t, validate.Success, result.Watch.Status)
			require.Equal(t, validate.Success, result.Serializable.Status)

			dropAnEvent(t, reports)
			result = validate.ValidateAndReturnVisualize(zap.NewNop(), config, reports, persisted, 5*time.Minute)
			require.ErrorContains(t, result.Watch.Error(), "broke Reliable", "a dropped event went unnoticed")
		})
	}
}

// describeDeadEnd logs the operations around the point beyond which no order explains the answers.
func describeDeadEnd(t *testing.T, result validate.LinearizationResult, reports []report.ClientReport) {
	const margin = int64(300 * time.Millisecond)
	var longest []porcupine.Operation
	for _, order := range slices.Concat(result.Info.PartialLinearizationsOperations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var reached int64
	for _, op := range longest[max(0, len(longest)-10):] {
		t.Log("ordered last:", result.Model.DescribeOperation(op.Input, op.Output))
		reached = max(reached, op.Call)
	}
	var nearby []porcupine.Operation
	for _, r := range reports {
		for _, op := range r.KeyValue {
			if op.Return > reached-margin && op.Call < reached+margin || op.Output.(model.MaybeEtcdResponse).Error != "" {
				nearby = append(nearby, op)
			}
		}
	}
	slices.SortFunc(nearby, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for _, op := range nearby {
		t.Logf("%v to %v, client %d: %s", time.Duration(op.Call), time.Duration(op.Return), op.ClientId, result.Model.DescribeOperation(op.Input, op.Output))
	}
}

// record runs the traffic while it kills leaders, and returns what the clients saw.
func record(t *testing.T, cluster target.Cluster, profile traffic.Profile, load traffic.Traffic) []report.ClientReport {
	log, start, ids := zaptest.NewLogger(t), time.Now(), identity.NewIDProvider()
	writers, watchers := client.NewSet(ids, start), client.NewSet(ids, start)
	defer writers.Close()
	defer watchers.Close()
	processes := &e2e.EtcdProcessCluster{}
	for _, url := range cluster.Endpoints() {
		processes.Procs = append(processes.Procs, endpoint{url: url})
	}

	var group errgroup.Group
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Patience)
	defer group.Wait()
	defer cancel()
	faults, lastRevision := make(chan report.FailpointInjection, 1), make(chan int64, 1)
	group.Go(func() error {
		defer close(lastRevision)
		lastRevision <- report.OperationsMaxRevision(traffic.SimulateTraffic(ctx, t, log, processes, profile, load, faults, writers))
		return nil
	})
	group.Go(func() error {
		return client.CollectClusterWatchEvents(ctx, client.CollectClusterWatchEventsParam{
			Lg: log, Endpoints: cluster.Endpoints(), MaxRevisionChan: lastRevision, ClientSet: watchers,
		})
	})

	time.Sleep(calm)
	kills := report.FailpointInjection{Name: "leader kills", Start: time.Since(start)}
	for range leaderKills {
		killed := cluster.KillLeader()
		time.Sleep(calm)
		cluster.Restart(killed)
		time.Sleep(calm)
	}
	kills.End = time.Since(start)
	faults <- kills
	require.NoError(t, group.Wait())
	assert.NoError(t, client.CheckEndOfTestHashKV(ctx, processes))
	return slices.Concat(writers.Reports(), watchers.Reports())
}

// An endpoint is as much of an etcd process as the traffic looks at.
type endpoint struct {
	e2e.EtcdProcess
	url string
}

func (e endpoint) EndpointsGRPC() []string { return []string{e.url} }

// dropAnEvent removes one event from the middle of one watch.
func dropAnEvent(t *testing.T, reports []report.ClientReport) {
	for _, r := range reports {
		for _, watch := range r.Watch {
			var delivered []*model.WatchResponse
			for i := range watch.Responses {
				if len(watch.Responses[i].Events) > 0 {
					delivered = append(delivered, &watch.Responses[i])
				}
			}
			if len(delivered) >= 3 {
				delivered[1].Events = delivered[1].Events[1:]
				return
			}
		}
	}
	t.Fatal("no watch got three responses with events")
}
