package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const singleDiskBytes = 512 << 20

// beginSingle returns a node that has no --bucket and a small disk, and has yet to start.
func beginSingle(t *testing.T) (*trial, *cluster.Node) {
	parallel(t)
	tr := &trial{T: t, cluster: clustertest.Start(t, cluster.Config{NoInit: true})}
	n, err := tr.cluster.NewNode()
	tr.must(err)
	n.Flags = []string{"--init-if-empty", "--data-dir", n.DataDir, "--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress}
	mountDisk(t, n, singleDiskBytes)
	return tr, n
}

func TestASingleNodeRefusesPutsBeforeItsHistoryFillsItsDisk(t *testing.T) {
	tr, n := beginSingle(t)
	ballast := filepath.Join(n.DataDir, "ballast")
	tr.must(errors.Join(os.WriteFile(ballast, make([]byte, 200<<20), 0o600), n.Start(), n.AwaitReady(tr.patience())))
	client, value := clustertest.Client(t, n.ClientAddress), make([]byte, 1<<20)
	put := func(ctx context.Context, key string) error {
		rand.Read(value)
		_, err := client.Put(ctx, key, string(value))
		return err
	}
	err := put(tr.patience(), "kept")
	for i := 0; err == nil; i++ {
		err = put(tr.patience(), fmt.Sprint("k", i%10))
	}
	if !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("the puts ended with %v", err)
	}
	_, err = client.Delete(tr.patience(), "k0", clientv3.WithRange("k9"))
	tr.must(errors.Join(err, n.Stop(tr.patience()), n.Start()))
	tr.must(cluster.Await(tr.patience(), "a read after the restart", func(ctx context.Context) error {
		_, err := client.Get(ctx, "kept")
		return err
	}))
	tr.must(os.Remove(ballast))
	tr.must(cluster.Await(tr.patience(), "a put once there is room", func(ctx context.Context) error { return put(ctx, "k0") }))
}

// awaitStored waits until n's bucket has every write, and its cache so many bytes. What is still in memory would later take room that a test has left.
func (tr *trial) awaitStored(n *cluster.Node, bytes float64) {
	tr.must(cluster.Await(tr.patience(), "the writes to reach the disk", func(ctx context.Context) error {
		page, err := n.Get(ctx, "/metrics")
		gauge := func(name string) (value float64) {
			_, rest, _ := strings.Cut(string(page), "\n"+name+" ")
			_, _ = fmt.Sscan(rest, &value)
			return value
		}
		if lag, cached := gauge("cairn_committed_revision")-gauge("cairn_flushed_revision"), gauge("cairn_value_cache_disk_bytes"); err == nil && (lag > 0 || cached < bytes) {
			return fmt.Errorf("the bucket lacks %.0f revisions, and the cache has %.0f bytes", lag, cached)
		}
		return err
	}))
}

// leaveRoom fills n's disk but for so many bytes.
func (tr *trial) leaveRoom(n *cluster.Node, bytes int64) {
	free, err := wal.OS.FreeBytes(n.DataDir)
	tr.must(err)
	tr.must(os.WriteFile(filepath.Join(n.DataDir, "ballast"+rand.Text()), make([]byte, free-bytes), 0o600))
}

func TestASingleNodeServesReadsAfterARestartOnADiskThatSomethingElseHasFilled(t *testing.T) {
	tr, n := beginSingle(t)
	tr.must(errors.Join(n.Start(), n.AwaitReady(tr.patience())))
	_, err := clustertest.Client(t, n.ClientAddress).Put(tr.patience(), "kept", "")
	tr.must(err)
	for _, stop := range []func(){func() { n.Kill() }, func() { tr.must(n.Stop(tr.patience())) }} {
		stop()
		tr.must(os.RemoveAll(valuesDir(n)))
		tr.leaveRoom(n, 0)
		tr.must(n.Start())
		client := clustertest.Client(t, n.ClientAddress)
		tr.must(cluster.Await(tr.patience(), "a read after the restart", func(ctx context.Context) error {
			got, err := client.Get(ctx, "kept")
			if err == nil && got.Count != 1 {
				t.Fatal("the key is gone")
			}
			return err
		}))
	}
}

func TestASingleNodeTakesPutsAgainOnceItsHistoryHasAgedOut(t *testing.T) {
	for name, deleted := range map[string]string{"after a deletion": "key", "by itself": "no such key"} {
		t.Run(name, func(t *testing.T) {
			tr, n := beginSingle(t)
			n.Flags = append(n.Flags, "--retention", "2s", "--restore-period", "2s", "--delete-grace", "1s")
			tr.must(errors.Join(n.Start(), n.AwaitReady(tr.patience())))
			client, value := clustertest.Client(t, n.ClientAddress), make([]byte, 1<<20)
			put := func(ctx context.Context, mebibytes int) (err error) {
				for i := 0; i < mebibytes && err == nil; i++ {
					rand.Read(value)
					_, err = client.Put(ctx, "key", string(value))
				}
				return err
			}
			tr.must(put(tr.patience(), 60)) // which is too little for a snapshot
			tr.awaitStored(n, 60<<20)
			tr.leaveRoom(n, 100<<20)
			var err error
			for i := 0; i < 200 && err == nil; i++ {
				err = put(tr.patience(), 1)
			}
			if err != nil && !errors.Is(err, rpctypes.ErrNoSpace) {
				t.Fatal(err)
			}
			_, err = client.Delete(tr.patience(), deleted)
			tr.must(err)
			tr.must(cluster.Await(tr.patience(), "puts once the history is old", func(ctx context.Context) error { return put(ctx, 15) }))
		})
	}
}
