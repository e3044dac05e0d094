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

// uncountedMebibytesMax is for what has a small bound: 16 MiB of parcels and their packed
// copies, and the buffers of the local log, of peers and of the runtime. Estimates may also be an eighth too low.
const uncountedMebibytesMax = 56

var memoryMetric = regexp.MustCompile(`(?m)^(?:cairn_memory_used_bytes\{part="(\w+)"\}|go_gc_heap_live_bytes|go_memstats_stack_inuse_bytes) (\S+)$`)

// A memorySample is in mebibytes.
type memorySample struct {
	live, counted int
	parts         map[string]int
}

func sampleMemory(t *testing.T, n *cluster.Node) memorySample {
	ctx := clustertest.Context(t)
	for range 2 { // the second collection empties the pools
		must(t, errorOf(n.Get(ctx, "/debug/pprof/heap?gc=1")))
	}
	metrics, err := n.Get(ctx, "/metrics")
	must(t, err)
	s := memorySample{parts: map[string]int{}}
	for _, match := range memoryMetric.FindAllStringSubmatch(string(metrics), -1) {
		bytes, err := strconv.ParseFloat(match[2], 64)
		must(t, err)
		if mebibytes := int(bytes) >> 20; match[1] == "" {
			s.live += mebibytes
		} else {
			s.counted, s.parts[match[1]] = s.counted+mebibytes, mebibytes
		}
	}
	return s
}

// addsUp lets the estimates be too high by half. More than that would hide what nobody counts.
func (s memorySample) addsUp() bool {
	return s.live > 0 && s.live <= s.counted+s.counted/8+uncountedMebibytesMax && s.counted <= s.live+s.live/2+uncountedMebibytesMax
}

// requireCounted lets most samples be wrong. What is allocated during a collection counts as live,
// and the parts are read a moment later, but memory that nobody counts is in every sample.
func requireCounted(t *testing.T, c *cluster.Cluster, load string) {
	t.Helper()
	const goodMin = 2
	for _, n := range c.Nodes() {
		var s memorySample
		for range goodMin {
			must(t, cluster.Await(clustertest.Context(t), "the parts to add up", func(context.Context) error {
				if s = sampleMemory(t, n); !s.addsUp() {
					return fmt.Errorf("%s: %s has %+v, and /debug/pprof/heap will show why", load, n, s)
				}
				return nil
			}))
		}
		t.Logf("%s: %s has %d MiB live, and counts %d: %v", load, n, s.live, s.counted, s.parts)
	}
}

// whileRepeating repeats some work on several goroutines while check runs.
func whileRepeating(t *testing.T, workers int, work func(ctx context.Context, i int) error, check func()) {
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

func TestWhatIsCountedAddsUpToTheLiveHeap(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes half a gigabyte")
	}
	t.Parallel()
	const megabytes, streams = 50, 5000
	c, ctx := startWithMemory(t, 1024, "--enable-pprof"), clustertest.Context(t)
	n := c.Nodes()[0]
	client := clustertest.Client(t, n.ClientAddress)
	requireCounted(t, c, "idle")

	must(t, putInMemory(ctx, client, 2*megabytes))
	requireCounted(t, c, "many keys")
	must(t, errorOf(client.Delete(ctx, "/keys/", clientv3.WithPrefix())))
	requireCounted(t, c, "many deleted keys")

	putMegabytes(t, client, megabytes)
	written, err := client.Get(ctx, "/")
	must(t, err)
	rewrite := func(ctx context.Context, i int) error {
		return putMany(ctx, client, i%megabytes*megabyteKeys, megabyteKeys, 1_000_000/megabyteKeys)
	}
	putMegabytes(t, client, megabytes)
	whileRepeating(t, 4, rewrite, func() { requireCounted(t, c, "large values being rewritten") })

	whileRepeating(t, 8, func(ctx context.Context, _ int) error {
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
	for range 2 {
		putMegabytes(t, client, megabytes)
	}
	requireCounted(t, c, "watchers that do not read")
}
