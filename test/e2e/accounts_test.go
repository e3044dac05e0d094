package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// uncountedMebibytesMax is for what does not grow with the load: the buffers of the local log,
// of peers and of compressors, and the runtime's own. Estimates may also be an eighth too low.
const uncountedMebibytesMax = 40

var memoryMetric = regexp.MustCompile(`(?m)^(?:cairn_memory_used_bytes\{account="(\w+)"\}|go_gc_heap_live_bytes|go_memstats_stack_inuse_bytes) (\S+)$`)

// A memorySample is in mebibytes.
type memorySample struct {
	live, counted int
	accounts      map[string]int
}

func sampleMemory(t *testing.T, n *cluster.Node) memorySample {
	ctx := clustertest.Context(t)
	must(t, errorOf(n.Get(ctx, "/debug/pprof/heap?gc=1")))
	metrics, err := n.Get(ctx, "/metrics")
	must(t, err)
	s := memorySample{accounts: map[string]int{}}
	for _, match := range memoryMetric.FindAllStringSubmatch(string(metrics), -1) {
		bytes, err := strconv.ParseFloat(match[2], 64)
		must(t, err)
		if mebibytes := int(bytes) >> 20; match[1] == "" {
			s.live += mebibytes
		} else {
			s.counted, s.accounts[match[1]] = s.counted+mebibytes, mebibytes
		}
	}
	return s
}

// addsUp lets the estimates be too high by half. More than that would hide what nobody counts.
func (s memorySample) addsUp() bool {
	return s.live > 0 && s.live <= s.counted+s.counted/8+uncountedMebibytesMax && s.counted <= s.live+s.live/2+uncountedMebibytesMax
}

// requireCounted lets most samples be wrong. What is allocated during a collection counts as live,
// and the accounts are read a moment later, but memory that nobody counts is in every sample.
func requireCounted(t *testing.T, c *cluster.Cluster, load string) {
	t.Helper()
	const goodMin, wrongMax = 3, 15
	for _, n := range c.Nodes() {
		var s memorySample
		for good, wrong := 0, 0; good < goodMin; {
			if s = sampleMemory(t, n); s.addsUp() {
				good++
			} else if wrong++; wrong > wrongMax {
				t.Errorf("%s: the accounts do not add up, and /debug/pprof/heap will show why", load)
				break
			}
		}
		t.Logf("%s: %s has %d MiB live, and counts %d: %v", load, n, s.live, s.counted, s.accounts)
	}
}

// during repeats some work on several goroutines while check runs.
func during(t *testing.T, workers int, work func(ctx context.Context, i int) error, check func()) {
	ctx, stop := context.WithCancel(clustertest.Context(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := inParallel(ctx, workers, 1<<30, work); ctx.Err() == nil {
			t.Error(err)
		}
	})
	check()
}

func TestTheAccountsAddUpToTheLiveHeap(t *testing.T) {
	const megabytes, streams = 50, 5000
	c, ctx := startWithMemory(t, 1024, "--enable-pprof"), clustertest.Context(t)
	n := c.Nodes()[0]
	client := clustertest.Client(t, n.ClientAddress)
	requireCounted(t, c, "idle")

	must(t, putInMemory(ctx, client, 2*megabytes))
	requireCounted(t, c, "many keys")
	must(t, errorOf(client.Delete(ctx, "/keys/", clientv3.WithPrefix())))

	putMegabytes(t, client, megabytes)
	written, err := client.Get(ctx, "/")
	must(t, err)
	rewrite := func(ctx context.Context, i int) error {
		return putMany(ctx, client, i%megabytes*megabyteKeys, megabyteKeys, 1_000_000/megabyteKeys)
	}
	putMegabytes(t, client, megabytes)
	during(t, 4, rewrite, func() { requireCounted(t, c, "large values being rewritten") })

	during(t, 8, func(ctx context.Context, _ int) error {
		return errorOf(client.Get(ctx, "/keys/", clientv3.WithRange("/keys/000000001000"), clientv3.WithRev(written.Header.Revision)))
	}, func() { requireCounted(t, c, "lists of the past") })

	watches := pb.NewWatchClient(dialSlowly(t, n))
	for i := range streams {
		stream, err := watches.Watch(ctx)
		must(t, err)
		create := &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "/keys/%012d", i), PrevKv: true}
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	}
	awaitMetric(t, n, fmt.Sprint("cairn_watchers ", streams))
	requireCounted(t, c, "many streams")
	for range 5 {
		putMegabytes(t, client, megabytes)
	}
	requireCounted(t, c, "watchers that do not read")
}

func TestASmallNodeHoldsNearlyTwiceItsMemoryInLargeValues(t *testing.T) {
	const valueBytes, keysPerTxn, mebibytes = 7000, 100, 900
	if *scale == 1 {
		t.Skip("it writes 4 GB to the disk: give -scale 2")
	}
	c, ctx := startWithMemory(t, 512), t.Context()
	client, txns := clustertest.Client(t, c.Endpoints()...), mebibytes<<20/(valueBytes*keysPerTxn)+1
	must(t, inParallel(ctx, 8, txns, func(ctx context.Context, i int) error {
		return putMany(ctx, client, i*keysPerTxn, keysPerTxn, valueBytes)
	}))
	for _, n := range c.Nodes() {
		client := clustertest.Client(t, n.ClientAddress)
		must(t, inParallel(ctx, 8, txns, func(ctx context.Context, i int) error {
			page, err := client.Get(ctx, fmt.Sprintf("/keys/%012d", i*keysPerTxn), clientv3.WithRange(fmt.Sprintf("/keys/%012d", (i+1)*keysPerTxn)))
			if err == nil && (len(page.Kvs) != keysPerTxn || len(page.Kvs[0].Value) != valueBytes) {
				err = fmt.Errorf("page %d has %d keys, or a short value", i, len(page.Kvs))
			}
			return err
		}))
	}
}
