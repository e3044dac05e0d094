package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestASingleNodeRefusesPutsBeforeItsHistoryFillsItsDisk(t *testing.T) {
	parallel(t)
	tr := &trial{T: t, cluster: clustertest.Start(t, cluster.Config{NoInit: true})}
	n, err := tr.cluster.NewNode()
	tr.must(err)
	n.Flags = []string{"--init-if-empty", "--data-dir", n.DataDir, "--client-listen", n.ClientAddress, "--peer-listen", n.PeerAddress, "--http-listen", n.HTTPAddress}
	mountDisk(t, n, 512<<20)
	ballast := filepath.Join(n.DataDir, "ballast")
	tr.must(errors.Join(os.WriteFile(ballast, make([]byte, 200<<20), 0o600), n.Start(), n.AwaitReady(tr.patience())))
	client, value := clustertest.Client(t, n.ClientAddress), make([]byte, 1<<20)
	put := func(ctx context.Context, key string) error {
		rand.Read(value)
		_, err := client.Put(ctx, key, string(value))
		return err
	}
	tr.must(put(tr.patience(), "kept"))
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
