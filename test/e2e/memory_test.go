package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

var scale = flag.Int("scale", 1, "multiply the writes of the tests of memory and of large deletions")

func randomValue(bytes int) string {
	value := make([]byte, bytes)
	rand.Read(value)
	return string(value)
}

// inParallel calls write with each number below n, until one call fails.
func inParallel(ctx context.Context, writers, n int, write func(ctx context.Context, i int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range writers {
		all.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; {
				// A busy machine may be slower than the load, which is not what is tested here.
				switch err := write(ctx, i); {
				case err == nil:
					i = int(next.Add(1)) - 1
				case !errors.Is(err, rpctypes.ErrTooManyRequests) && !requestid.IsRefused(err):
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

// startWithMemory starts three nodes with so many mebibytes each. The test fails if
// one of them has ever held more by its end.
func startWithMemory(t *testing.T, mebibytes int, flags ...string) *cluster.Cluster {
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: append(flags, "--memory-bytes", fmt.Sprint(mebibytes, "MiB"))})
	if strings.HasSuffix(c.Nodes()[0].Binary, "-race") {
		t.Skip("the race detector takes several times the memory of the program")
	}
	t.Cleanup(func() { clustertest.RequirePeak(t, mebibytes, c.Nodes()...) })
	return c
}

func TestASmallStoreThatIsRewrittenQuicklyStaysWithinItsMemory(t *testing.T) {
	const keys, valueBytes = 200, 100_000
	c := startWithMemory(t, 512)
	client, value := clustertest.Client(t, c.Endpoints()...), randomValue(valueBytes+keys)
	must(t, inParallel(clustertest.Context(t), 64, *scale*30*keys, func(ctx context.Context, i int) error {
		_, err := client.Put(ctx, fmt.Sprint(i%keys), value[i%199:][:valueBytes])
		return err
	}))
}

func TestManyListsOfThePastStayWithinTheMemory(t *testing.T) {
	const keys, keysPerTxn, valueBytes, readers = 1000, 20, 10_000, 24
	c, ctx := startWithMemory(t, 256), clustertest.Context(t)
	client := clustertest.Client(t, c.Nodes()[0].ClientAddress)
	must(t, inParallel(ctx, 4, 5*keys/keysPerTxn, func(ctx context.Context, i int) error {
		return putMany(ctx, client, i*keysPerTxn%keys, keysPerTxn, valueBytes)
	}))
	awaitFlushed(t, c, 5*keys/keysPerTxn)
	must(t, inParallel(ctx, readers, readers, func(ctx context.Context, i int) error {
		past := clientv3.WithRev(int64(2*keys/keysPerTxn + i))
		list, err := client.Get(ctx, "/keys/", clientv3.WithPrefix(), clientv3.WithKeysOnly(), past)
		if err == nil && len(list.Kvs) != keys {
			err = fmt.Errorf("a list has %d keys", len(list.Kvs))
		}
		return err
	}))
}

func TestTooMuchDataIsRefusedBeforeItKillsANodeAndCanBeDeleted(t *testing.T) {
	for name, valueBytes := range map[string]int{"large values": 10_000, "small values": entry.SmallValueBytesMax, "tiny keys": 0} {
		t.Run(name, func(t *testing.T) {
			const keysPerTxn = 50
			// By default large values could fill half of the disk.
			c, ctx := startWithMemory(t, 512, "--quota-backend-bytes", "600MiB"), clustertest.Context(t)
			client := clustertest.Client(t, c.Endpoints()...)
			err := inParallel(ctx, 16, 2<<30/(keysPerTxn*(valueBytes+500)), func(ctx context.Context, i int) error {
				return putMany(ctx, client, i*keysPerTxn, keysPerTxn, valueBytes)
			})
			if !errors.Is(err, rpctypes.ErrNoSpace) {
				t.Fatalf("writing four times the memory ended with %v", err)
			}
			restarted := c.Nodes()[0]
			clustertest.RequirePeak(t, 512, restarted)
			restarted.Kill()
			must(t, restarted.Start())
			must(t, c.AwaitReady(ctx))
			// One revision can delete only so much.
			perDeletion := store.PreviousBytesMax / (valueBytes + 100)
			for first := 0; ; first += perDeletion {
				deleted, err := client.Delete(ctx, "/keys/", clientv3.WithRange(fmt.Sprintf("/keys/%012d", first+perDeletion)))
				must(t, err)
				if deleted.Deleted == 0 {
					must(t, putMany(ctx, client, 0, keysPerTxn, valueBytes))
					awaitFlushed(t, c, deleted.Header.Revision)
					return
				}
				t.Logf("it deleted %d keys", deleted.Deleted)
			}
		})
	}
}

// putMany puts n numbered keys under /keys/ in one transaction.
func putMany(ctx context.Context, client *clientv3.Client, first, n, valueBytes int, options ...clientv3.OpOption) error {
	puts := make([]clientv3.Op, n)
	for i := range puts {
		puts[i] = clientv3.OpPut(fmt.Sprintf("/keys/%012d", first+i), randomValue(valueBytes), options...)
	}
	_, err := client.Txn(ctx).Then(puts...).Commit()
	return err
}

func awaitFlushed(t *testing.T, c *cluster.Cluster, revision int64) {
	t.Helper()
	must(t, cluster.Await(clustertest.Context(t), "the bucket", func(ctx context.Context) error {
		h, err := c.Head(ctx)
		if err == nil && h.Tip.Revision < revision {
			err = fmt.Errorf("it has revision %d of %d", h.Tip.Revision, revision)
		}
		return err
	}))
}

func TestTheQuotaWarnsRaisesEtcdsAlarmAndClearsItByItself(t *testing.T) {
	t.Parallel()
	const quotaBytes = 1 << 20
	c := clustertest.Start(t, cluster.Config{Nodes: 3, Flags: []string{"--quota-backend-bytes", "1MiB"}})
	client, ctx := clustertest.Client(t, c.Endpoints()...), clustertest.Context(t)
	requireAlarms := func(want int) {
		t.Helper()
		for _, n := range c.Nodes() {
			client := clustertest.Client(t, n.ClientAddress)
			_, err := client.Get(ctx, "/") // reads go on, and bring the node up to date
			must(t, err)
			list, err := client.AlarmList(ctx)
			must(t, err)
			status, err := client.Status(ctx, n.ClientAddress)
			must(t, err)
			if len(list.Alarms) != want || strings.Count(fmt.Sprint(status.Errors), "alarm:NOSPACE") != want ||
				want > 0 && list.Alarms[0].Alarm != pb.AlarmType_NOSPACE || status.DbSizeQuota != quotaBytes {
				t.Fatalf("%s should have %d alarms: it lists %v, and its status is %v", n, want, list.Alarms, status)
			}
		}
	}

	must(t, putMany(ctx, client, 0, 9, 100_000))
	requireAlarms(0)
	for _, n := range c.Nodes() {
		awaitMetric(t, n, `cairn_quota_used_ratio 0\.85\d*`)
		must(t, cluster.Await(ctx, "a warning", func(context.Context) error {
			if !strings.Contains(n.Log(), "most of its quota") {
				return errors.New("there is none in the log")
			}
			return nil
		}))
	}

	must(t, putMany(ctx, client, 9, 2, 100_000))
	leader, err := c.Leader(ctx)
	must(t, err)
	must(t, leader.Stop(ctx))
	must(t, leader.Start())
	must(t, c.AwaitReady(ctx))
	requireAlarms(1)
	for _, n := range c.Nodes() {
		client := clustertest.Client(t, n.ClientAddress)
		if _, err := client.Put(ctx, "one more", ""); !errors.Is(err, rpctypes.ErrNoSpace) {
			t.Errorf("a full store answers %v at %s", err, n)
		}
		must(t, errorOf(client.Grant(ctx, 60))) // from the reserve
	}

	must(t, errorOf(client.Delete(ctx, "/keys/000000000000")))
	requireAlarms(0)
	must(t, errorOf(client.Put(ctx, "one more", "")))
}
