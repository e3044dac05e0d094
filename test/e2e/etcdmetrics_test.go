package e2e

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// sumOf adds up the series that begin with a pattern, of which there must be some.
func sumOf(t *testing.T, n *cluster.Node, pattern string) (sum float64) {
	t.Helper()
	metrics, err := n.Get(clustertest.Context(t), "/metrics")
	must(t, err)
	series := regexp.MustCompile(`(?m)^`+pattern+`\S* (\S+)$`).FindAllSubmatch(metrics, -1)
	if len(series) == 0 {
		t.Fatalf("nothing matches %s in:\n%s", pattern, metrics)
	}
	for _, s := range series {
		value, err := strconv.ParseFloat(string(s[1]), 64)
		must(t, err)
		sum += value
	}
	return sum
}

func awaitAtLeast(t *testing.T, n *cluster.Node, pattern string, least float64) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), pattern, func(context.Context) error {
		if got := sumOf(t, n, pattern); got < least {
			return fmt.Errorf("%s has %v, want %v", n, got, least)
		}
		return nil
	}))
}

func TestEtcdsMetricsFollowCallsBytesAndLeaders(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--leader-timeout=5s", "--peer-compression=false", "--quota-backend-bytes=8000000"}})
	ctx := clustertest.Context(t)
	leader, err := c.Leader(ctx)
	must(t, err)
	follower, client := c.Others(leader)[0], clustertest.Client(t, leader.ClientAddress)
	const (
		put   = `grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"`
		watch = `grpc_method="Watch",grpc_service="etcdserverpb.Watch",grpc_type="bidi_stream"`
	)
	syncs, changes := sumOf(t, leader, `etcd_disk_wal_fsync_duration_seconds_count`), sumOf(t, follower, `etcd_server_leader_changes_seen_total`)
	watching, endWatch := context.WithCancel(ctx)
	defer endWatch()
	<-client.Watch(watching, "other", clientv3.WithCreatedNotify())
	// A small put takes no goroutine, and a large one does.
	for key, size := range map[string]int{"a": 9, "b": 99, "c": 999_889} {
		value := make([]byte, size)
		_, _ = rand.Read(value) // so that it does not shrink when it is packed
		_, err = client.Put(ctx, key, string(value))
		must(t, err)
	}
	if _, err = client.Put(ctx, "d", "v", clientv3.WithLease(7)); err == nil {
		t.Fatal("a put with no such lease succeeded")
	}
	_, err = client.Get(ctx, "c")
	must(t, err)
	_, err = client.Compact(ctx, 3)
	must(t, err)
	for _, metric := range []string{
		`etcd_server_has_leader 1`, `etcd_server_is_leader 1`, `etcd_server_is_learner 0`, `etcd_server_proposals_failed_total 0`,
		`grpc_server_started_total{` + put + `} 4`, `grpc_server_handling_seconds_count{` + put + `} 4`, `grpc_server_handling_seconds_sum{` + put + `} [\d.]*[1-9].*`,
		`grpc_server_handled_total{grpc_code="OK",` + put + `} 3`, `grpc_server_handled_total{grpc_code="NotFound",` + put + `} 1`,
		`grpc_server_started_total{` + watch + `} 1`, `grpc_server_handled_total{grpc_code="OK",` + watch + `} 0`,
		`etcd_mvcc_db_total_size_in_bytes 1e\+06`, `etcd_mvcc_db_total_size_in_use_in_bytes 1e\+06`, `etcd_server_quota_backend_bytes 8e\+06`,
		`etcd_debugging_mvcc_current_revision 4`, `etcd_debugging_mvcc_compact_revision 3`,
		`etcd_network_client_grpc_received_bytes_total 1\.000\d*e\+06`, `etcd_network_client_grpc_sent_bytes_total 1\.000\d*e\+06`,
	} {
		awaitMetric(t, leader, metric)
	}
	awaitMetric(t, follower, `etcd_server_is_leader 0`)
	awaitAtLeast(t, leader, `etcd_disk_wal_fsync_duration_seconds_count`, syncs+1)
	awaitAtLeast(t, leader, fmt.Sprintf(`etcd_network_peer_sent_bytes_total{To="%x"`, etcdapi.MemberID(follower.Name)), 1e6)
	awaitAtLeast(t, follower, fmt.Sprintf(`etcd_network_peer_received_bytes_total{From="%x"`, etcdapi.MemberID(leader.Name)), 1e6)
	// A client that leaves is no failure to etcd's alerts.
	endWatch()
	awaitMetric(t, leader, `grpc_server_handled_total{grpc_code="Canceled",`+watch+`} 1`)

	must(t, leader.Stop(ctx))
	awaitAtLeast(t, follower, `etcd_server_leader_changes_seen_total`, changes+1)
	must(t, c.AwaitReady(ctx))
	must(t, leader.Start())
	must(t, c.AwaitReady(ctx))
	awaitMetric(t, leader, `etcd_server_leader_changes_seen_total 0`)

	follower = c.Others(mustLeader(t, c))[0]
	client = clustertest.Client(t, follower.ClientAddress)
	_, err = client.Get(ctx, "a")
	must(t, err)
	for _, n := range c.Others(follower) {
		n.Pause()
	}
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err = client.Put(brief, "a", "v"); err == nil {
		t.Fatal("one voter of three confirmed a write")
	}
	awaitAtLeast(t, follower, `etcd_server_proposals_failed_total`, 1)
	awaitMetric(t, follower, `grpc_server_handling_seconds_count{`+put+`} [1-9]`)
	awaitMetric(t, follower, `etcd_server_has_leader 0`)
}

func mustLeader(t *testing.T, c *cluster.Cluster) *cluster.Node {
	leader, err := c.Leader(clustertest.Context(t))
	must(t, err)
	return leader
}

func TestTheClientPortShowsMetricsToAllButStrangers(t *testing.T) {
	t.Parallel()
	ca := certstest.NewCA(t)
	server := ca.Issue("server")
	for name, c := range map[string]struct {
		host, flag string
		client     *tls.Config
		want       int // 0 if the connection must fail
	}{
		"on loopback alone":     {"127.0.0.1", "--log-level=info", ca.Client(), http.StatusOK},
		"with a certificate":    {"", "--trusted-ca-file=" + ca.CertFile, ca.Client(ca.Issue("prometheus")), http.StatusOK},
		"without a certificate": {"127.0.0.1", "--trusted-ca-file=" + ca.CertFile, ca.Client(), 0},
		"a stranger":            {"", "--log-level=info", ca.Client(), http.StatusUnauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, err := clustertest.Start(t, cluster.Config{}).NewNode("--cert-file", server.CertFile, "--key-file", server.KeyFile, c.flag)
			must(t, err)
			_, port, _ := net.SplitHostPort(n.ClientAddress)
			n.Flags = append(n.Flags, "--client-listen", net.JoinHostPort(c.host, port), "--client-advertise", "https://"+n.ClientAddress)
			must(t, n.Start())
			must(t, n.AwaitReady(clustertest.Context(t)))
			for _, http2 := range []bool{false, true} {
				transport := &http.Transport{TLSClientConfig: c.client.Clone(), ForceAttemptHTTP2: http2}
				defer transport.CloseIdleConnections()
				code, body := 0, []byte(nil)
				response, err := (&http.Client{Transport: transport}).Get("https://" + n.ClientAddress + "/metrics")
				if err == nil {
					code = response.StatusCode
					body, err = io.ReadAll(response.Body)
					response.Body.Close()
				}
				if code != c.want || strings.Contains(string(body), "\netcd_server_has_leader 1\n") != (c.want == http.StatusOK) {
					t.Errorf("got %d and %v: %s", code, err, body)
				}
			}
		})
	}
}
