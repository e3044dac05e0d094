package clients

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

func TestJSONGatewayAnswersAsEtcdsDoes(t *testing.T) {
	t.Parallel()
	etcd, cairn := target.StartEtcd(t, 1).Endpoints()[0], target.Start(t).Endpoints()[0]
	// Keys and values are in base64: "a" is YQ==, "b" is Yg==.
	for _, request := range []struct{ path, body string }{
		{"/v3/kv/put", `{"key": "YQ==", "value": "MQ=="}`},
		{"/v3/kv/put", `{"key": "YQ==", "value": "Mg==", "prev_kv": true, "unknown": 1}`},
		{"/v3/kv/put", `{"value": "MQ=="}`},
		{"/v3/kv/range", `{"key": "YQ==", "rangeEnd": "AA==", "sort_order": "DESCEND"}`},
		{"/v3/kv/range", `{"key": "YQ==", "revision": 9}`},
		{"/v3/kv/range", `{"key": `},
		{"/v3beta/kv/range", `{"key": "YQ==", "revision": "2"}`},
		{"/v3/lease/grant", `{"ID": 7, "TTL": 600}`},
		{"/v3/lease/keepalive", `{"ID": 7}`},
		{"/v3/lease/leases", `{}`},
		{"/v3/kv/txn", `{"compare": [{"key": "Yg==", "target": "CREATE", "create_revision": 0}],
			"success": [{"request_put": {"key": "Yg==", "lease": 7}}]}`},
		{"/v3/kv/lease/revoke", `{"ID": 7}`},
		{"/v3/lease/revoke", `{"ID": 7}`},
		{"/v3/lease/timetolive", `{"ID": 7}`},
		{"/v3/kv/deleterange", `{"key": "YQ==", "prev_kv": true}`},
		{"/v3/kv/compaction", `{"revision": 2}`},
		{"/v3/lease/grant", `{"ID": 26, "TTL": 600}`},
		{"/v3/lock/lock", `{"name": "bA==", "lease": 26}`},
		{"/v3/lock/unlock", `{"key": "bC8xYQ=="}`}, // l/1a
		{"/v3/election/leader", `{"name": "ZQ=="}`},
		{"/v3/election/campaign", `{"name": "ZQ==", "lease": 26, "value": "MQ=="}`},
		{"/v3/election/proclaim", `{"value": "Mg=="}`},
		{"/v3/election/proclaim", `{"leader": {"name": "ZQ==", "key": "ZS8xYQ==", "rev": 8, "lease": 26}, "value": "Mg=="}`},
		{"/v3/election/proclaim", `{"leader": {"name": "ZQ==", "key": "ZS8xYQ==", "rev": 9, "lease": 26}, "value": "Mg=="}`},
		{"/v3/election/leader", `{"name": "ZQ=="}`},
		{"/v3/election/observe", `{"name": "ZQ=="}`},
		{"/v3/election/resign", `{"leader": {"name": "ZQ==", "key": "ZS8xYQ==", "rev": 8, "lease": 26}}`},
		{"/v3/election/resign", `{"leader": {"name": "ZQ==", "key": "ZS8xYQ==", "rev": 9, "lease": 26}}`},
		{"/v3/maintenance/alarm", `{}`},
		{"/v3/no/such/path", `{}`},
	} {
		wantStatus, want := post(t, etcd+request.path, request.body)
		gotStatus, got := post(t, cairn+request.path, request.body)
		require.Equal(t, wantStatus, gotStatus, request)
		require.JSONEq(t, want(), got(), request)
	}

	const watch = `{"create_request": {"key": "YQ==", "range_end": "AA==", "start_revision": 2, "prev_kv": true}}`
	_, want := post(t, etcd+"/v3/watch", watch)
	_, got := post(t, cairn+"/v3/watch", watch)
	created := want()
	if os.Getenv("COMPAT_TARGET") != "etcd" { // Cairn gives the revision before the start: see docs/guide/compatibility.md
		created = regexp.MustCompile(`"revision": ?"\d+"`).ReplaceAllString(created, `"revision":"1"`)
	}
	require.JSONEq(t, created, got(), "the watch's creation")
	require.JSONEq(t, want(), got(), "the watch's events")
}

var identities = regexp.MustCompile(`"(cluster_id|member_id|raft_term)": ?"\d+"`)

// post returns the response's status, and a function that reads its next line
// with the server's identities blanked.
func post(t *testing.T, url, body string) (int, func() string) {
	request, err := http.NewRequestWithContext(clustertest.Context(t), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewScanner(response.Body)
	return response.StatusCode, func() string {
		require.True(t, lines.Scan(), "%s: %v", url, lines.Err())
		return identities.ReplaceAllString(lines.Text(), `"$1":""`)
	}
}

func TestClientPortServesVersionAndHealth(t *testing.T) {
	t.Parallel()
	endpoint := target.Start(t).Endpoints()[0]
	get := func(path string) (fields map[string]string) {
		response, err := http.Get(endpoint + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(body, &fields), "%s: %s", path, body)
		return fields
	}
	require.Regexp(t, `^3\.7\.\d+$`, get("/version")["etcdserver"])
	require.Contains(t, get("/version"), "etcdcluster")
	require.Equal(t, "true", get("/health")["health"])

	conn := clustertest.Client(t, endpoint).ActiveConnection()
	health, err := grpc_health_v1.NewHealthClient(conn).Check(clustertest.Context(t), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, health.Status)
}

// OpenStack's services reach etcd through this library.
func TestPythonGatewayClientWorks(t *testing.T) {
	t.Parallel()
	endpoint := target.Start(t).Endpoints()[0]
	output, err := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "etcd3gw_check.py", endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestPythonGatewayClientIsToldOfRefusalsThatEtcdLacks(t *testing.T) {
	t.Parallel()
	const script = `
import os, sys
from etcd3gw.client import Etcd3Client
host, port = sys.argv[1].split(":")
try:
    watches = [Etcd3Client(host=host, port=port, api_path="/v3/").watch("key") for _ in range(10)]
except Exception as e:
    print(e, flush=True)
os._exit(0)
`
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--max-watches", "8"}})
	limited := c.Endpoints()
	proxy, err := c.AddClientProxy(ctx, limited)
	require.NoError(t, err)
	readOnly := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--read-only", "--bucket", c.BucketURL()}}).Endpoints()[0]
	for address, want := range map[string]string{limited[0]: "max-watches", proxy.ClientAddress: "max-watches", readOnly: "this-node-is-read-only"} {
		output, err := exec.CommandContext(ctx, "/usr/bin/python3", "-c", script, address).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), want)
	}
}
