package migration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/etcdsnap"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/compat/target"
)

// -full tries a migration at the customer's size. It is off because of
// the disk and memory that it takes. Give it after a change to how snapshots are read or written. See
// journal/81-etcd-snapshots.md.
var full = flag.Bool("full", false, "also move 4 GB, which takes up to 50 GB each of disk and memory")

var (
	fullKeys       = flag.Int64("full-keys", 600_000, "with -full, how many keys")
	fullValueBytes = flag.Int("full-value-bytes", 6700, "with -full, the size of each value")
)

// fullSnapshot returns a file of values that do not compress, its keys, and the last of them.
func fullSnapshot(t *testing.T) (file string, keys []string, last *entry.KeyValue) {
	seed, random := store.Seed{Revision: *fullKeys + 1}, rand.NewChaCha8([32]byte{})
	for revision := int64(2); revision <= seed.Revision; revision++ {
		last = &entry.KeyValue{
			Key: fmt.Appendf(nil, "/k/%016x", random.Uint64()), Value: entry.ValueOf(make([]byte, *fullValueBytes)),
			CreateRevision: revision, ModRevision: revision, Version: 1,
		}
		random.Read(last.Value.Bytes())
		seed.Keys, keys = append(seed.Keys, last), append(keys, string(last.Key))
	}
	state, err := seed.State()
	require.NoError(t, err)
	f, err := os.Create(filepath.Join(t.TempDir(), "full.db"))
	require.NoError(t, err)
	defer f.Close()
	require.NoError(t, etcdsnap.Write(t.Context(), state, func() int64 { return entry.JumpMin }, func([]*entry.KeyValue) error { return nil }, func(piece []byte, _ int64) error {
		_, err := f.Write(piece)
		return err
	}))
	return f.Name(), keys, last
}

func TestTheRoundTripAtFullSize(t *testing.T) {
	if !*full {
		t.Skip("run with -full")
	}
	file, _, last := fullSnapshot(t)
	c := clustertest.Start(t, cluster.Config{})
	imported := importInto(t, c, file)
	require.NoError(t, os.Remove(file))

	n, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, n.AwaitReady(clustertest.Context(t)))
	memory := func() []string {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		require.NoError(t, err)
		return regexp.MustCompile(`(VmHWM|RssAnon).*`).FindAllString(string(status), -1)
	}
	before, began := memory(), time.Now()
	file = export(t, clustertest.Client(t, n.ClientAddress), imported)
	t.Logf("saving took %v; the node's memory went from %v to %v", time.Since(began), before, memory())
	n.Kill()

	dir := t.TempDir()
	mustRun(t, target.EtcdTool(t, "etcdutl"), "snapshot", "restore", file, "--data-dir", dir)
	etcd := startEtcd(t, "--data-dir", dir, "--quota-backend-bytes", "8000000000")
	count, err := etcd.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, fullKeys, count.Count)
	got, err := etcd.Get(t.Context(), string(last.Key))
	require.NoError(t, err)
	require.Equal(t, last.Value.Bytes(), got.Kvs[0].Value)
	require.Equal(t, last.ModRevision, got.Kvs[0].ModRevision)
	require.Equal(t, revisionIn(t, file), got.Header.Revision)
}
