package recovery

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// The follower's cache is cold, so its files lack previous values that the others' records have.
func TestAWatchOutlivesDamageToTheBacklogOfAFollowerWithANewDisk(t *testing.T) {
	const keys = 150
	s := &scene{t: t}
	s.begin(cluster.Config{Nodes: 3, Flags: []string{"--backlog-bytes", "4MiB", "--recent-bytes", "1MiB"}})
	leader, err := s.Leader(s.ctx)
	s.must(err)
	putAll := func() {
		value := make([]byte, 60_000)
		for i := range keys {
			rand.Read(value)
			s.put(leader, fmt.Sprint("k-", i), string(value))
		}
	}
	putAll()
	time.Sleep(3 * time.Second) // for the bucket to get them
	cold := s.Others(leader)[0]
	cold.Kill()
	s.must(os.RemoveAll(cold.DataDir))
	s.must(s.Emulator().SetClient(s.ctx, cold.Name, emulator.Settings{BytesPerSecond: 200_000}))
	s.must(cold.Start())
	client := clustertest.Client(t, cold.ClientAddress)
	s.must(cluster.Await(s.ctx, "the follower to serve", func(ctx context.Context) error {
		_, err := client.Get(ctx, "none")
		return err
	}))
	time.Sleep(7 * time.Second) // for it to get its vote
	first := s.put(leader, "before", "")
	for _, n := range s.Nodes() {
		s.must(s.Emulator().SetClient(s.ctx, n.Name, emulator.Settings{Outage: emulator.OutageErrors, BytesPerSecond: 200_000}))
	}
	time.Sleep(5 * time.Second) // for its downloads to end
	putAll()
	s.must(cluster.Await(s.ctx, "files to damage", func(context.Context) error {
		files, _ := filepath.Glob(filepath.Join(cold.DataDir, archive.SpillDir, "chunks*"))
		if len(files) < 8 {
			return fmt.Errorf("there are %d", len(files))
		}
		for _, file := range files[3 : len(files)-1] { // the cache may have had the values of some
			s.must(os.Truncate(file, 20))
		}
		return nil
	}))
	var got int
	for r := range client.Watch(s.ctx, "k-", clientv3.WithPrefix(), clientv3.WithRev(first)) {
		if got, err = got+len(r.Events), r.Err(); got == keys {
			return
		}
	}
	t.Errorf("the watch ended after %d of %d events: %v", got, keys, err)
}
