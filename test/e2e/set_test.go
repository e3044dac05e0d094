package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestSettingsChangeWithoutARestartAndOutliveOne(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{
		Nodes: 3, EmulatorFlags: []string{"--latency=0"}, Flags: []string{"--retention=1h", "--quota-backend-bytes=64KiB"},
	})
	client := clustertest.Client(t, c.Endpoints()...)
	put := func(key any) error { return errorOf(client.Put(ctx, fmt.Sprint(key), strings.Repeat("v", 40<<10))) }
	must(t, errors.Join(put(1), put(2)))
	if err := put(3); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("a full store answered %v", err)
	}
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	via := "--endpoints=" + proxy.ClientAddress
	for wrong, want := range map[string]string{"quota-backend-bytes=8": "no room", "replicas=5": "3 nodes that are running", "delete-grace=5": "with its unit"} {
		if out := refusalOf(t, "set", via, "retention=1s", wrong); !strings.Contains(out, want) {
			t.Errorf("%s: %s", wrong, out)
		}
	}
	if out := cairn(t, "set", via); strings.Contains(out, "cairn set") {
		t.Errorf("a command that was refused has changed something:\n%s", out)
	}

	cairn(t, "set", via, "quota-backend-bytes=1MiB", "retention=24h", "restore-period=30h", "log-level=error")
	must(t, cluster.Await(ctx, "the larger quota", func(context.Context) error { return put(3) }))
	must(t, errorOf(c.AwaitHead(ctx, "the longer retention", func(h head.Head) bool { return h.Keep.Retention == 24*time.Hour })))
	awaitInEachLog := func(text string, times int) {
		for _, n := range c.Nodes() {
			must(t, cluster.Await(ctx, n.Name+" to log "+text, func(context.Context) error {
				if strings.Count(n.Log(), text) < times {
					return errors.New("not yet")
				}
				return nil
			}))
		}
	}
	awaitInEachLog("log-level=error", 1)

	for _, n := range c.Nodes() {
		must(t, n.Stop(ctx))
		if strings.Contains(n.Log(), "msg=stopping") {
			t.Errorf("%s still logs at the level of its flag", n.Name)
		}
		must(t, n.Start())
		must(t, c.AwaitReady(ctx))
	}
	must(t, put(4))
	if h, err := c.Head(ctx); err != nil || h.Keep.Retention != 24*time.Hour {
		t.Errorf("the restarts left a retention of %v: %v", h.Keep.Retention, err)
	}
	awaitInEachLog("log-level=error", 2)

	if out := refusalOf(t, "set", via, "--unset=quota-backend-bytes"); !strings.Contains(out, "no room") {
		t.Errorf("going back to a quota that the keys have outgrown: %s", out)
	}
	must(t, errorOf(client.Delete(ctx, "1", clientv3.WithFromKey())))

	addTenant(t, client, "tenant")
	enableAuthentication(t, client)
	if out := refusalOf(t, "set", via, "--user=tenant:tenant", "retention=1s"); !strings.Contains(out, "permission denied") {
		t.Errorf("a tenant was told: %s", out)
	}
	// --retention was given, so it decides again. --restore-period was left out, so it shortens nothing.
	cairn(t, "set", via, "--user=root:secret", "--unset=retention,restore-period,quota-backend-bytes,log-level")
	h, err := c.AwaitHead(ctx, "the flag's retention", func(h head.Head) bool { return h.Keep.Retention == time.Hour })
	if err != nil || h.Keep.RestorePeriod != 30*time.Hour {
		t.Errorf("the restore period is %v: %v", h.Keep.RestorePeriod, err)
	}
	awaitInEachLog("no longer overrides any flag", 1)
}

func TestSetReplicasCountsOnlyNodesThatCouldVote(t *testing.T) {
	t.Parallel()
	ctx, c := clustertest.Context(t), clustertest.Start(t, cluster.Config{Nodes: 3, EmulatorFlags: []string{"--latency=0"}, Flags: []string{"--memory-bytes=1GiB"}})
	via := "--endpoints=" + c.Endpoints()[0]
	client := clustertest.Client(t, c.Endpoints()[0])
	for _, memory := range []string{"512MiB", "1GiB"} {
		must(t, errorOf(c.AddNode("--light", "--memory-bytes="+memory)))
	}
	must(t, cluster.Await(ctx, "five members", func(ctx context.Context) error {
		if list, err := client.MemberList(ctx); err != nil || len(list.Members) < 5 {
			return errors.Join(errors.New("not yet"), err)
		}
		return nil
	}))
	// A node that is slow may be silent, so the count can be lower.
	if out := refusalOf(t, "set", via, "replicas=5"); !strings.Contains(out, "large enough to vote") {
		t.Error(out)
	}
}
