package e2e

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/server/activity"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/operator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// addTenant makes a user whose password is their name, and who has the keys under /tenants/NAME/.
func addTenant(t *testing.T, root *clientv3.Client, name string) {
	ctx, prefix := clustertest.Context(t), "/tenants/"+name+"/"
	must(t, errors.Join(errorOf(root.UserAdd(ctx, name, name)), errorOf(root.RoleAdd(ctx, name)), errorOf(root.UserGrantRole(ctx, name, name)),
		errorOf(root.RoleGrantPermission(ctx, name, prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite)))))
}

func signIn(t *testing.T, name, endpoint string) *clientv3.Client {
	session, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Username: name, Password: name, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { session.Close() })
	return session
}

func refusalOf(t *testing.T, args ...string) string {
	t.Helper()
	binary, err := cluster.Build()
	must(t, err)
	output, err := exec.CommandContext(clustertest.Context(t), binary, args...).CombinedOutput()
	if err == nil {
		t.Errorf("%q has succeeded: %s", args, output)
	}
	return string(output)
}

// Each culprit uses another node than the one that is asked.
func TestOneCommandNamesTheCulpritOfEachIncident(t *testing.T) {
	t.Parallel()
	const value = "a-value-for-no-log"
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--slow-call", "1ns"}})
	nodes, root := c.Nodes(), clustertest.Client(t, c.Endpoints()...)
	for _, name := range []string{"hot", "lister", "modest"} {
		addTenant(t, root, name)
	}
	enableAuthentication(t, root)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints()[:1])
	must(t, err)
	hot, lister, modest := signIn(t, "hot", nodes[1].ClientAddress), signIn(t, "lister", nodes[2].ClientAddress), signIn(t, "modest", nodes[1].ClientAddress)
	for i := range 40 {
		must(t, errorOf(lister.Put(ctx, fmt.Sprint("/tenants/lister/junk/", i), strings.Repeat(value, 4000))))
	}
	unread, err := pb.NewWatchClient(signIn(t, "hot", nodes[2].ClientAddress).ActiveConnection()).Watch(ctx)
	must(t, err)
	must(t, unread.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("/tenants/hot/key")}}}))
	heard := modest.Watch(ctx, "/tenants/modest/key")

	var loads sync.WaitGroup
	defer loads.Wait()
	loading, stop := context.WithCancel(ctx)
	defer stop()
	repeat := func(pause time.Duration, call func() error) {
		loads.Go(func() {
			for ; loading.Err() == nil; time.Sleep(pause) {
				if err := call(); err != nil && loading.Err() == nil {
					t.Error(err)
				}
			}
		})
	}
	for range 12 { // so that it makes nine writes in ten, however long each takes
		repeat(110*time.Millisecond, func() error { return errorOf(hot.Put(loading, "/tenants/hot/key", strings.Repeat(value, 2000))) })
	}
	repeat(200*time.Millisecond, func() error {
		return errorOf(lister.Get(metadata.AppendToOutgoingContext(loading, frontend.ClientKey, "10.9.9.9"), "/tenants/lister/junk/", clientv3.WithPrefix()))
	})
	repeat(300*time.Millisecond, func() error {
		defer func() { <-heard }()
		return errorOf(modest.Put(ctx, "/tenants/modest/key", value))
	})

	asRoot := []string{"--endpoints", proxy.ClientAddress, "--user", "root:secret"}
	must(t, cluster.Await(ctx, "the unread watch to fall behind", func(context.Context) error {
		var top activity.Top
		must(t, json.Unmarshal([]byte(cairn(t, append(asRoot, "top", "--json", "--by", "lag")...)), &top))
		if len(top.Keys) == 0 || top.Keys[0].Lag < 50 || top.Keys[0].Name != "/tenants/hot/key" || top.Users[0].Name != "hot" {
			return fmt.Errorf("got %+v", top)
		}
		return nil
	}))
	for range 20 { // a tenant's long questions must keep no operator waiting
		loads.Go(func() {
			_, _ = operator.Top.Call(loading, modest.ActiveConnection(), activity.TopRequest{Seconds: activity.SecondsMax, Rows: 1})
		})
	}
	requireMatches(t, cairn(t, "top", "--endpoints", nodes[1].ClientAddress, "--user", "root:secret"), `all, over 3 s`)
	requireMatches(t, cairn(t, append(asRoot, "top")...),
		`USER\n.* hot\n.* lister\n.* modest\n`, `ADDRESS\n.* 127.0.0.1\n.* 10.9.9.9 via 127.0.0.1\n`, `PREFIX\n.* /tenants/hot/\n.* /tenants/lister/junk/\n`, `KEY\n.* /tenants/hot/key\n`)
	requireMatches(t, cairn(t, append(asRoot, "top", "--by", "events")...), ` /tenants/modest/key$`)
	requireMatches(t, cairn(t, append(asRoot, "du")...), `^ *2.9 MB +42 +all under ""`, `^ *2.9 MB +40 +/tenants/lister/junk/$`)
	requireMatches(t, cairn(t, append(asRoot, "status")...), `^voters +n0 n1 n2 `, `^settings +--retention 2h0m0s,`)

	asModest := []string{"--endpoints", nodes[0].ClientAddress, "--user", "modest:modest"}
	own := cairn(t, append(asModest, "top")...) + cairn(t, append(asModest, "du", "/tenants/modest/")...)
	if !strings.Contains(own, "/tenants/modest/key") || strings.Contains(own, "hot") || strings.Contains(own, "lister") || strings.Contains(own, "127.0.0.1") {
		t.Errorf("a tenant is shown:\n%s", own)
	}
	requireMatches(t, refusalOf(t, append(asModest, "du", "/tenants/")...), "permission denied")
	for _, command := range []string{"top", "du", "status"} {
		requireMatches(t, refusalOf(t, command, "--endpoints", nodes[0].ClientAddress), "user name is empty")
	}
	if page, err := nodes[0].Get(ctx, "/top"); err == nil || !strings.Contains(err.Error(), "credentials") {
		t.Errorf("the HTTP port gives %s: %v", page, err)
	}

	must(t, cluster.Await(ctx, "the log to name the lister", func(context.Context) error {
		if log := nodes[2].Log(); !strings.Contains(log, "lister at 10.9.9.9 via 127.0.0.1") || !strings.Contains(log, "under /tenants/lister/junk/") {
			return errors.New(log)
		}
		return nil
	}))
	for _, n := range nodes {
		if strings.Contains(n.Log(), value) {
			t.Errorf("%v has logged a value", n)
		}
	}

	stop()
	loads.Wait()
	nodes[2].Kill()
	requireMatches(t, cairn(t, append(asRoot, "top", "--for", "1s")...), `all, over 1 s`)
}

func TestTheHTTPPortNamesNoKeyWhereClientsNeedACertificate(t *testing.T) {
	t.Parallel()
	ca, ctx := certstest.NewCA(t), clustertest.Context(t)
	own := ca.Issue("server")
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", ca.CertFile}})
	if page, err := c.Nodes()[0].Get(ctx, "/top"); err == nil || !strings.Contains(err.Error(), "credentials") {
		t.Errorf("the HTTP port gives %s: %v", page, err)
	}
	client := ca.Issue("operator")
	requireMatches(t, cairn(t, "du", "--endpoints", c.Endpoints()[0], "--cacert", ca.CertFile, "--cert", client.CertFile, "--key", client.KeyFile), `0 B +0 +all under`)
}

func TestAQuestionWithABadFlagOrNoNodeSaysSo(t *testing.T) {
	t.Parallel()
	clustertest.SkipIfShort(t)
	for args, want := range map[string]string{
		"top --for 0": "--for must be", "top --for 1h": "--for must be", "top --by size": `--by: "size" is not one of`, "top --rows 0": "--rows must be",
		"du --by size": "not bytes or keys", "du --depth -1": "--depth cannot", "du a b": "at most 1 arg",
		"du --endpoints 127.0.0.1:1": "asking --endpoints 127.0.0.1:1: .*refused", "status --endpoints 127.0.0.1:1": "or --bucket",
	} {
		requireMatches(t, refusalOf(t, strings.Fields(args)...), want)
	}
}

func TestAnEncryptedClustersLogNamesNoKey(t *testing.T) {
	t.Parallel()
	ctx, file := clustertest.Context(t), filepath.Join(t.TempDir(), "key")
	must(t, os.WriteFile(file, []byte(base64.StdEncoding.EncodeToString([]byte(rand.Text()+"123456"))), 0o600))
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Env: []string{"CAIRN_ENCRYPTION_KEY_FILE=" + file}, Flags: []string{"--slow-call", "1ns"}})
	n := c.Nodes()[0]
	must(t, errorOf(clustertest.Client(t, n.ClientAddress).Put(ctx, "/secret/name", "")))
	must(t, cluster.Await(ctx, "the log to have the put", func(context.Context) error {
		if log := n.Log(); !strings.Contains(log, "method=Put") {
			return errors.New(log)
		}
		return nil
	}))
	if strings.Contains(n.Log(), "/secret/") {
		t.Errorf("the log is:\n%s", n.Log())
	}
}
