package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/server/throttle"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// patiently has a command wait for a machine that is busy with other tests.
const patiently = "--timeout=2m"

func isLimited(err error, name string) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), name)
}

func TestSizeLimitsHoldAtEveryRevisionThroughFailuresAndAllNodesAgree(t *testing.T) {
	t.Parallel()
	const bytesMax, keysMax = 20_000, 5
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3})
	client, all := clustertest.Client(t, c.Endpoints()...), "--endpoints="+strings.Join(c.Endpoints(), ",")
	cairn(t, "limit", "set", all, patiently, "--prefix", "/a/", "--bytes", "20,000")
	cairn(t, "limit", "set", all, patiently, "--prefix", `"/a/\xff"`, "--keys", "5", "--for", "1d")

	var writers sync.WaitGroup
	var byBytes, byKeys atomic.Int64
	writing, stop := context.WithCancel(ctx)
	defer writers.Wait()
	defer stop()
	for range 3 {
		writers.Go(func() {
			for ; writing.Err() == nil; time.Sleep(5 * time.Millisecond) {
				key := func() string { return fmt.Sprint([]string{"/a/", "/a/\xff", "/b/"}[rand.N(3)], rand.N(30)) }
				put := clientv3.OpPut(key(), strings.Repeat("v", rand.N(3000)))
				_, err := client.Txn(writing).Then(put, clientv3.OpDelete(key())).Commit()
				if isLimited(err, `prefix "/a/" has reached its limit of --bytes 20KB`) {
					byBytes.Add(1)
				} else if isLimited(err, `prefix "/a/\xff" has reached its limit of --keys 5`) {
					byKeys.Add(1)
				}
			}
		})
	}
	awaitRefusals := func() {
		bytes, keys := byBytes.Load(), byKeys.Load()
		must(t, cluster.Await(ctx, "both limits to refuse writes", func(context.Context) error {
			if byBytes.Load() < bytes+4 || byKeys.Load() < keys+4 {
				return fmt.Errorf("%d and %d", byBytes.Load()-bytes, byKeys.Load()-keys)
			}
			return nil
		}))
	}
	for _, wipe := range []bool{false, true} {
		awaitRefusals()
		leader, err := c.Leader(ctx)
		must(t, err)
		if leader.Kill(); wipe {
			must(t, leader.WipeDisk())
		}
		must(t, leader.Start())
		must(t, c.AwaitReady(ctx))
	}
	awaitRefusals()
	stop()
	writers.Wait()

	// A write that was given up may yet land, so the nodes are compared at one revision.
	var report throttle.Report
	var revision int64
	must(t, cluster.Await(ctx, "the writes to end", func(ctx context.Context) error {
		before, err := client.Get(ctx, "/")
		reports := make([]throttle.Report, len(c.Nodes()))
		for i, n := range c.Nodes() {
			must(t, json.Unmarshal([]byte(cairn(t, "limit", "list", "--json", patiently, "--endpoints", n.ClientAddress)), &reports[i]))
		}
		after, failure := client.Get(ctx, "/")
		if err != nil || failure != nil || before.Header.Revision != after.Header.Revision || reports[0].MayBeStale || reports[1].MayBeStale || reports[2].MayBeStale {
			return fmt.Errorf("%v, %v: %+v", err, failure, reports)
		}
		if report, revision = reports[0], after.Header.Revision; !reflect.DeepEqual(reports, []throttle.Report{report, report, report}) {
			t.Errorf("the nodes disagree: %+v", reports)
		}
		return nil
	}))
	must(t, errorOf(client.Put(ctx, "/end", "")))
	sizes, bytes, keys := map[string]int{}, 0, 0
	for changes, at := client.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(1)), int64(0); at <= revision; {
		response, open := <-changes
		if must(t, response.Err()); !open {
			t.Fatal("the watch has ended")
		}
		for _, e := range response.Events {
			if e.Kv.ModRevision > at && (bytes > bytesMax || keys > keysMax) {
				t.Fatalf("revision %d has %d bytes and %d keys", at, bytes, keys)
			} else if at = e.Kv.ModRevision; at > revision {
				break
			}
			if delete(sizes, string(e.Kv.Key)); e.Type == clientv3.EventTypePut {
				sizes[string(e.Kv.Key)] = len(e.Kv.Key) + len(e.Kv.Value)
			}
			bytes, keys = 0, 0
			for key, size := range sizes {
				if strings.HasPrefix(key, "/a/") {
					bytes += size
				}
				if strings.HasPrefix(key, "/a/\xff") {
					keys++
				}
			}
		}
	}
	if rows := report.Limits; len(rows) != 2 || rows[0].Used != int64(bytes) || rows[1].Used != int64(keys) || time.Until(rows[1].Until) < 23*time.Hour {
		t.Errorf("the history has %d bytes and %d keys, and the report %+v", bytes, keys, rows)
	}

	cairn(t, "limit", "set", all, patiently, "--prefix", "/c/", "--keys", "1", "--for", "100ms")
	must(t, cluster.Await(ctx, "a limit to end by itself", func(ctx context.Context) error {
		return errorOf(client.Txn(ctx).Then(clientv3.OpPut("/c/1", ""), clientv3.OpPut("/c/2", "")).Commit())
	}))
}

// At a byte a second, the first call leaves a debt that outlasts the test.
func TestARateStopsOnlyItsUserAtEveryNodeAndAWatchMissesNothing(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3})
	nodes, root, value := c.Nodes(), clustertest.Client(t, c.Endpoints()...), strings.Repeat("v", 10_000)
	addTenant(t, root, "hog")
	addTenant(t, root, "modest")
	must(t, errorOf(root.UserGrantRole(ctx, "modest", "hog")))
	enableAuthentication(t, root)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	limit := func(args ...string) []string {
		return append([]string{"limit"}, append(args, patiently, "--endpoints", proxy.ClientAddress, "--user", "root:secret")...)
	}
	for _, args := range [][]string{{"list"}, {"set", "--user", "modest", "--writes", "1"}, {"remove", "--user", "hog"}} {
		requireMatches(t, refusalOf(t, append([]string{"limit", patiently, "--endpoints", proxy.ClientAddress, "--user", "hog:hog"}, args...)...), "permission denied")
	}
	requireMatches(t, refusalOf(t, limit("set", "--user", "hogg", "--writes", "1")...), `there is no user "hogg"`)
	requireMatches(t, refusalOf(t, limit("remove", "--user", "hog")...), `user "hog" has no such limit`)
	requireMatches(t, cairn(t, limit("set", "--user", "hog", "--written-bytes", "1/s", "--read-bytes", "1")...), `^written-bytes +1/s .* never +user hog$`, `^read-bytes `)

	modest, hog := signIn(t, "modest", nodes[0].ClientAddress), signIn(t, "hog", nodes[0].ClientAddress)
	begun, err := modest.Put(ctx, "/tenants/hog/big", value)
	must(t, err)
	for _, endpoint := range []string{nodes[0].ClientAddress, nodes[1].ClientAddress, proxy.ClientAddress} {
		hog := signIn(t, "hog", endpoint)
		for name, op := range map[string]clientv3.Op{
			"written-bytes": clientv3.OpPut("/tenants/hog/big", value), "read-bytes": clientv3.OpGet("/tenants/hog/", clientv3.WithPrefix()),
			"read-bytes 1/s": clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("/tenants/hog/big")}, nil),
		} {
			patience := 100 * time.Millisecond
			must(t, cluster.Await(ctx, "a refusal by --"+name, func(ctx context.Context) error {
				patience *= 2
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				if _, err := hog.Do(ctx, op); !isLimited(err, `user "hog" has reached its limit of --`+name) {
					return fmt.Errorf("got %v", err)
				}
				return nil
			}))
		}
	}
	must(t, errorOf(hog.Delete(ctx, "/tenants/hog/big", clientv3.WithPrevKV())))

	const events = 20
	from := clientv3.WithRev(begun.Header.Revision)
	slowed, free := hog.Watch(ctx, "/tenants/hog/key", from), modest.Watch(ctx, "/tenants/hog/key", from)
	requireAll := func(changes clientv3.WatchChan) {
		for next := int64(1); next <= events; {
			response, open := <-changes
			if must(t, response.Err()); !open {
				t.Fatal("the watch has ended")
			}
			for _, e := range response.Events {
				if next++; e.Kv.Version != next-1 {
					t.Fatalf("version %d has come in place of %d", e.Kv.Version, next-1)
				}
			}
		}
	}
	for range events {
		must(t, errorOf(modest.Put(ctx, "/tenants/hog/key", value)))
	}
	requireAll(free)
	select {
	case response := <-slowed:
		t.Fatalf("beyond its limit, the watch has had %d events: %v", len(response.Events), response.Err())
	default:
	}
	awaitMetric(t, nodes[0], `cairn_tenant_refused_total\{measure="read-bytes"\} [1-9]\d*`)
	cairn(t, limit("remove", "--user", "hog", "--only", "read-bytes")...)
	requireAll(slowed)
	requireMatches(t, cairn(t, limit("list")...), `\AMEASURE.*\nwritten-bytes .*\n\z`)
}
