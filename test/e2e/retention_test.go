package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// It makes a fixed number of writes, at most 400 a second, and each round waits for its watcher. So a slow machine
// takes longer, and is asked for no more.
func TestUnderRetentionTheBucketLevelsOff(t *testing.T) {
	t.Parallel()
	const keys, valueBytes, rounds, perRound = 600, 2000, 800, 20
	c := clustertest.Start(t, cluster.Config{
		Nodes: 3, EmulatorFlags: []string{"--latency=0"},
		Flags: []string{"--retention=1s", "--restore-period=1s", "--delete-grace=1s", "--snapshot-bytes=1"},
	})
	client := clustertest.Client(t, c.Endpoints()...)
	events, next := client.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(2)), int64(2)
	least, headBytes := int64(math.MaxInt64), int64(0)
	for round, pace := 0, time.Tick(50*time.Millisecond); round < rounds; round++ {
		<-pace
		ctx := clustertest.Context(t)
		must(t, inParallel(ctx, perRound, perRound, func(ctx context.Context, i int) error {
			value := make([]byte, valueBytes)
			rand.Read(value)
			return errorOf(client.Put(ctx, fmt.Sprint((round*perRound+i)%keys), string(value)))
		}))
		for next < int64(2+(round+1)*perRound) {
			select {
			case r := <-events:
				must(t, r.Err())
				for _, e := range r.Events {
					if e.Kv.ModRevision != next {
						t.Fatalf("the watcher got revision %d, and was owed %d", e.Kv.ModRevision, next)
					}
					next++
				}
			case <-ctx.Done():
				t.Fatalf("the watcher never got revision %d", next)
			}
		}
		// Between deletions the bucket grows by as much as it keeps, so one sample says little. What leaks raises every trough.
		if round >= rounds*2/3 && round%10 == 0 {
			info, err := os.Stat(c.ObjectPath("head"))
			must(t, err)
			least, headBytes = min(least, bytesUnder(filepath.Dir(c.ObjectPath("head")))), max(headBytes, info.Size())
		}
	}
	// With the previous values and the snapshots, a bucket that nothing was deleted from would have 1.7 times this.
	const written = rounds * perRound * valueBytes
	t.Logf("of %d bytes of values, the bucket held %d at its lowest in the last third, and its head %d at most", written, least, headBytes)
	if least > written*3/4 || headBytes > 8<<10 {
		t.Error("that is too much")
	}
}

// The last revision is a deletion, of which no snapshot tells, and the node that is asked has only the bucket.
func TestChunksOfRenewalsAreDeletedAndTheLastRevisionCanStillBeWatched(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{
		Nodes: 3, EmulatorFlags: []string{"--latency=0"},
		Flags: []string{"--retention=1s", "--restore-period=0", "--delete-grace=1s", "--snapshot-bytes=1"},
	})
	client := clustertest.Client(t, c.Endpoints()...)
	const keys = 20
	for i := range keys {
		must(t, errorOf(client.Put(clustertest.Context(t), fmt.Sprint("k", i), "v")))
	}
	deletion, err := client.Delete(clustertest.Context(t), "k", clientv3.WithPrefix())
	must(t, err)
	for range 5 {
		lease, err := client.Grant(clustertest.Context(t), 3)
		must(t, err)
		must(t, errorOf(client.KeepAlive(t.Context(), lease.ID)))
	}
	await := func(what string, wanted func(head.Head) bool) head.Head {
		h, err := c.AwaitHead(clustertest.Context(t), what, func(h head.Head) bool {
			_, _ = client.Grant(clustertest.Context(t), 3) // one more entry that changes no key
			return wanted(h)
		})
		must(t, err)
		return h
	}
	await("a prelude", func(h head.Head) bool { return h.Floor.Revision == deletion.Header.Revision })
	h := await("a chunk of renewals", func(h head.Head) bool { return len(h.Chunks) > 0 && h.Chunks[len(h.Chunks)-1].Inline == "" })
	await("its deletion", func(head.Head) bool {
		_, err := os.Stat(c.ObjectPath(objname.Chunk(h.Chunks[len(h.Chunks)-1])))
		return os.IsNotExist(err)
	})

	binary, err := cluster.Build()
	must(t, err)
	for _, args := range [][]string{{"objects"}, {"chunk", fmt.Sprint(deletion.Header.Revision)}} {
		must(t, cluster.Await(clustertest.Context(t), "inspect to know the prelude", func(ctx context.Context) error { // an index may go meanwhile
			inspect := exec.CommandContext(ctx, binary, append([]string{"inspect", "--bucket", c.BucketURL()}, args...)...)
			inspect.Env = []string{"AWS_ACCESS_KEY_ID=operator", "AWS_SECRET_ACCESS_KEY=none"}
			if said, err := inspect.CombinedOutput(); err != nil || !strings.Contains(string(said), objname.Chunk(h.Prelude.Chunk)) {
				return fmt.Errorf("inspect %s ended with %v, having said: %s", args, err, said)
			}
			return nil
		}))
	}

	n, err := c.AddNode()
	must(t, err)
	must(t, n.AwaitReady(clustertest.Context(t)))
	r := <-clustertest.Client(t, n.ClientAddress).Watch(clustertest.Context(t), "k", clientv3.WithPrefix(), clientv3.WithRev(deletion.Header.Revision))
	if must(t, r.Err()); len(r.Events) != keys {
		t.Fatalf("got %d events", len(r.Events))
	}
	for _, e := range r.Events {
		if e.Kv.ModRevision != deletion.Header.Revision || e.Type != clientv3.EventTypeDelete {
			t.Errorf("the event of %s is wrong", e.Kv.Key)
		}
	}
}

// bytesUnder passes over the files that are deleted meanwhile.
func bytesUnder(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
