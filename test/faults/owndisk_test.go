package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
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

func TestASingleNodeServesReadsAfterARestartOnADiskThatSomethingElseHasFilled(t *testing.T) {
	known.SlowBug(t, "stores-L1", "waiting for a read after the restart")
	tr, n := beginSingle(t)
	tr.must(errors.Join(n.Start(), n.AwaitReady(tr.patience())))
	client := clustertest.Client(t, n.ClientAddress)
	_, err := client.Put(tr.patience(), "kept", "")
	tr.must(errors.Join(err, n.Stop(tr.patience()), os.RemoveAll(valuesDir(n))))
	if os.WriteFile(filepath.Join(n.DataDir, "ballast"), make([]byte, singleDiskBytes), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	tr.must(n.Start())
	ctx, cancel := context.WithTimeout(tr.patience(), 20*time.Second)
	defer cancel()
	tr.must(cluster.Await(ctx, "a read after the restart", func(ctx context.Context) error {
		_, err := client.Get(ctx, "kept", clientv3.WithSerializable())
		return err
	}))
}

func TestASingleNodeTakesPutsAgainOnceItsHistoryHasAgedOut(t *testing.T) {
	known.SlowBug(t, "heads-1", "waiting for a put once the history is old")
	tr, n := beginSingle(t)
	n.Flags = append(n.Flags, "--retention", "5s", "--restore-period", "5s", "--delete-grace", "2s")
	tr.must(errors.Join(os.WriteFile(filepath.Join(n.DataDir, "ballast"), make([]byte, 200<<20), 0o600), n.Start(), n.AwaitReady(tr.patience())))
	client, value := clustertest.Client(t, n.ClientAddress), make([]byte, 250<<10)
	var err error
	for i := 0; err == nil && i < 4000; i++ {
		rand.Read(value)
		_, err = client.Put(tr.patience(), "key", string(value))
	}
	if err != nil && !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatal(err)
	}
	_, err = client.Delete(tr.patience(), "key")
	tr.must(err)
	ctx, cancel := context.WithTimeout(tr.patience(), 40*time.Second)
	defer cancel()
	tr.must(cluster.Await(ctx, "a put once the history is old", func(ctx context.Context) error {
		_, err := client.Put(ctx, "key", "")
		return err
	}))
}
