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
	"github.com/cairn-kv/cairn/test/known"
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

// pythonFaults has what the caller sees on etcd in each case of faults.py. docs/guide/compatibility.md puts them down to the
// clients. If a newer client is told something on etcd, take its fault off that page.
var pythonFaults = map[string]string{
	"grpc_late_answer":          "an event of a", // though it watches b
	"grpc_missing_right":        "nothing",
	"grpc_stale_token":          "nothing",
	"gateway_compacted":         "nothing",
	"gateway_missing_right":     "nothing",
	"gateway_broken_connection": "nothing",
	"gateway_another_history":   "nothing",
	"gateway_new_password":      "an event of a", // which is no fault of the client's: the watch goes on
}

func seenByPython(t *testing.T, name, address string) string {
	output, err := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "faults.py", name, address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func seenOnCairn(t *testing.T, name string) string {
	return seenByPython(t, name, clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1}).Endpoints()[0])
}

func TestPythonClientsHaveTheirFaultsOnEtcdToo(t *testing.T) {
	t.Parallel()
	clustertest.SkipIfShort(t)
	for name, want := range pythonFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, want, seenByPython(t, name, strings.TrimPrefix(target.StartEtcd(t, 1).Endpoints()[0], "http://")))
		})
	}
}

func TestPythonsGatewayClientIsToldThatItsWatchHasEnded(t *testing.T) {
	known.Bug(t, "F91", "(?s)(its caller saw nothing.*){5}")
	for name := range pythonFaults {
		if strings.HasPrefix(name, "gateway_") && seenOnCairn(t, name) == "nothing" {
			t.Errorf("%s: its caller saw nothing", name)
		}
	}
}

func TestPythonClientGivesAWatchNoEventOfAnother(t *testing.T) {
	known.Bug(t, "F92", "the watch of b got an event of a")
	if seenOnCairn(t, "grpc_late_answer") == "an event of a" {
		t.Error("the watch of b got an event of a")
	}
}

func TestPythonClientIsToldThatALaterWatchWasRefused(t *testing.T) {
	known.Bug(t, "F100", "its caller saw nothing")
	if seenOnCairn(t, "grpc_missing_right") == "nothing" {
		t.Error("its caller saw nothing")
	}
}

// On etcd a watch outlives its user's password.
func TestPythonClientsGetNoEventAfterANewPassword(t *testing.T) {
	t.Parallel()
	require.Regexp(t, "^an (error|exception)", seenOnCairn(t, "grpc_stale_token"))
	require.NotContains(t, seenOnCairn(t, "gateway_new_password"), "an event")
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
