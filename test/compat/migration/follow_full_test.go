package migration

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

var (
	fullRate = flag.Int("full-rate", 3000, "with -full, writes a second during a move from a running etcd")
	fullGap  = flag.Duration("full-gap", 0, "with -full, how long nothing follows etcd before the switch")
)

const fullLeases, fullWriters = 12_000, 512

// A fleet writes new values to uneven keys, and watches them all. It goes to Cairn when etcd refuses it.
type fleet struct {
	etcd    *clientv3.Client
	cairn   atomic.Pointer[clientv3.Client]
	moved   chan struct{}
	running sync.WaitGroup

	mu                 sync.Mutex       // guards the rest
	confirmed, watched map[int64]uint32 // each revision's checksum
	last               time.Time        // when a write was last confirmed
	pauses             [3]time.Duration // the longest between two: on etcd, across the switch, and on Cairn
	onCairn            bool
}

func (f *fleet) write(ctx context.Context, keys []string, leases []clientv3.LeaseID) {
	pace, move := rate.NewLimiter(rate.Limit(*fullRate), fullWriters), sync.OnceFunc(func() { close(f.moved) })
	for range fullWriters {
		f.running.Go(func() {
			for to, value := f.etcd, make([]byte, *fullValueBytes); pace.Wait(ctx) == nil; {
				cryptorand.Read(value)
				i := rand.N(1 + rand.N(len(keys)))
				r, err := to.Put(ctx, keys[i], string(value), clientv3.WithLease(leases[i%len(leases)]))
				if errors.Is(err, rpctypes.ErrCorrupt) {
					to = f.cairn.Load()
					move()
				} else if err == nil {
					f.confirm(r.Header.Revision, value, to != f.etcd)
				}
			}
		})
	}
}

func (f *fleet) confirm(revision int64, value []byte, onCairn bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	phase := 0
	if f.onCairn {
		phase = 2
	} else if f.onCairn = onCairn; onCairn {
		phase = 1
	}
	f.confirmed[revision], f.pauses[phase], f.last = crc32.ChecksumIEEE(value), max(f.pauses[phase], time.Since(f.last)), time.Now()
}

// watch returns the last revision that it saw, once ctx ends or that is through.
func (f *fleet) watch(ctx context.Context, t *testing.T, c *clientv3.Client, after, through int64) int64 {
	for r := range c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(after+1)) {
		f.mu.Lock()
		for _, e := range r.Events {
			after++
			assert.Equal(t, after, e.Kv.ModRevision)
			f.watched[after] = crc32.ChecksumIEEE(e.Kv.Value)
		}
		if f.mu.Unlock(); after >= cmp.Or(through, after+1) {
			break
		}
	}
	return after
}

func TestAMoveFromARunningEtcdAtFullSize(t *testing.T) {
	if !*full {
		t.Skip("run with -full")
	}
	began, dir := time.Now(), t.TempDir()
	took := func(what string) {
		t.Logf("%s took %.1f s", what, time.Since(began).Seconds())
		began = time.Now()
	}
	file, keys, _ := fullSnapshot(t)
	mustRun(t, target.EtcdTool(t, "etcdutl"), "snapshot", "restore", file, "--data-dir", dir)
	require.NoError(t, os.Remove(file))
	etcd := startEtcd(t, "--data-dir", dir, "--quota-backend-bytes", "32000000000")
	leases := make([]clientv3.LeaseID, fullLeases)
	many(t, len(leases), func(ctx context.Context, i int) error {
		l, err := etcd.Grant(ctx, 3600)
		if err == nil {
			leases[i] = l.ID
		}
		return err
	})
	took("filling etcd")

	c, first := clustertest.Start(t, cluster.Config{Flags: []string{"--memory-bytes", "4GiB"}}), revisionOf(t, etcd)
	f := &fleet{etcd: etcd, moved: make(chan struct{}), confirmed: map[int64]uint32{}, watched: map[int64]uint32{}, last: time.Now()}
	loaded := f.last
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	f.write(writing, keys, leases)
	watching, leave := context.WithCancel(t.Context())
	reached := make(chan int64, 1)
	go func() { <-f.moved; leave() }()
	go func() { reached <- f.watch(watching, t, etcd, first, 0) }()

	nodes, follower := target.StartFollowing(t, etcd.Endpoints(), c)
	cairn := clustertest.Client(t, nodes.Endpoints()...)
	f.cairn.Store(cairn)
	took("copying, starting the nodes and catching up")
	if *fullGap > 0 {
		follower.Kill()
		time.Sleep(*fullGap)
	}
	switcher := target.Follow(t, etcd.Endpoints(), c, "--switch")
	switcher.Ends(0, switched)
	took("comparing and switching")
	t.Logf("etcd took %.0f writes a second", float64(revisionOf(t, etcd)-first)/time.Since(loaded).Seconds())

	after := f.watch(clustertest.Context(t), t, cairn, <-reached, revisionOf(t, cairn)+int64(2**fullRate))
	stop()
	f.running.Wait()
	if last := revisionOf(t, cairn); last > after {
		f.watch(clustertest.Context(t), t, cairn, after, last)
	}
	for revision, sum := range f.confirmed {
		require.Equal(t, sum, f.watched[revision], "revision %d", revision)
	}
	t.Log(follower.Log(), switcher.Log())
	t.Logf("of %d writes, the longest pause was %v on etcd, %v across the switch and %v on Cairn", len(f.confirmed), f.pauses[0], f.pauses[1], f.pauses[2])
}
