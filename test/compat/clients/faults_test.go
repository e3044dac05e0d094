package clients

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// onBoth runs a test on an empty etcd, and on an empty Cairn.
func onBoth(t *testing.T, test func(t *testing.T, address string)) {
	t.Parallel()
	clustertest.SkipIfShort(t)
	t.Run("etcd", func(t *testing.T) {
		t.Parallel()
		test(t, strings.TrimPrefix(target.StartEtcd(t, 1).Endpoints()[0], "http://"))
	})
	t.Run("cairn", func(t *testing.T) {
		t.Parallel()
		test(t, clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Endpoints()[0])
	})
}

// These are the faults that docs/guide/compatibility.md puts down to the clients. If a
// newer client is told something here, take its fault off that page.
func TestPythonClientsAreToldTheSameByEtcdAndCairn(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"grpc_late_answer":          "an event of a", // though it watches b
		"grpc_missing_right":        "nothing",
		"gateway_compacted":         "nothing",
		"gateway_missing_right":     "nothing",
		"gateway_broken_connection": "nothing",
		"gateway_another_history":   "nothing",
	} {
		t.Run(name, func(t *testing.T) {
			onBoth(t, func(t *testing.T, address string) {
				output, err := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "faults.py", name, address).CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.Equal(t, want+"\n", string(output))
			})
		})
	}
}

// On etcd a watch outlives its user's password.
func TestPythonClientsGetNoEventAfterANewPassword(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"grpc_stale_token":     "^an (error|exception)",
		"gateway_new_password": "^nothing", // as whenever its stream ends
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Endpoints()[0]
			output, err := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "faults.py", name, address).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Regexp(t, want, string(output))
		})
	}
}

// On etcd a watch outlives its permission.
func TestPythonClientIsToldThatOneOfItsWatchesHasLostItsPermission(t *testing.T) {
	t.Parallel()
	address := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Endpoints()[0]
	output, err := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "faults.py", "grpc_lost_right", address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "an error\n", string(output))
}

// A copy that the network held up has the same bytes as a new call with that lease.
func TestALateLockWithoutAnIDTakesAPlaceOnEtcdAndCairn(t *testing.T) {
	onBoth(t, func(t *testing.T, address string) {
		call := func(path, body string) string {
			status, next := post(t, "http://"+address+"/v3/"+path, body)
			require.Equal(t, http.StatusOK, status, path)
			return next()
		}
		const lock, key = `{"name": "bA==", "lease": 26}`, `{"key": "bC8xYQ=="}` // l, and l/1a
		call("lease/grant", `{"ID": 26, "TTL": 600}`)
		call("lock/lock", lock)
		call("lock/unlock", key)
		require.NotContains(t, call("kv/range", key), "kvs")
		call("lock/lock", lock)
		require.Contains(t, call("kv/range", key), "kvs")
	})
}

// Behind a balancer that answers pings by itself, a late copy looks like this call.
func TestALateCampaignWithoutAnIDUndoesAProclamationOnEtcdAndCairn(t *testing.T) {
	onBoth(t, func(t *testing.T, address string) {
		ctx, client := clustertest.Context(t), clustertest.Client(t, address)
		lease, err := client.Grant(ctx, 600)
		require.NoError(t, err)
		elections := v3electionpb.NewElectionClient(client.ActiveConnection())
		campaign := &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(lease.ID), Value: []byte("starting")}
		won, err := elections.Campaign(ctx, campaign)
		require.NoError(t, err)
		_, err = elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("ready")})
		require.NoError(t, err)
		_, err = elections.Campaign(ctx, campaign)
		require.NoError(t, err)
		winner, err := elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: campaign.Name})
		require.NoError(t, err)
		require.Equal(t, "starting", string(winner.Kv.Value))
	})
}
