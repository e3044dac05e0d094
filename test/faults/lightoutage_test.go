package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/internal/tool/emulator"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
	"github.com/cairn-kv/cairn/test/known"
)

// overwrite puts so many MiB under one key, without waiting for the bucket.
func (q quiet) overwrite(client *clientv3.Client, key string, mib int) {
	value := make([]byte, 1<<20)
	for range mib {
		rand.Read(value)
		_, err := client.Put(q.patience(), key, string(value))
		q.must(err)
	}
}

func TestALightNodeReplaysAnOutageWithItsPreviousValues(t *testing.T) {
	q := beginQuiet(t, smallAndForgetful...)
	light, err := q.cluster.AddNode("--light")
	q.must(err)
	q.must(light.AwaitReady(q.patience()))
	q.put(8000, "key")
	q.put(10, "later")
	q.beginOutage(emulator.OutageErrors)
	client := clustertest.Client(t, q.leader().ClientAddress)
	put, err := client.Put(q.patience(), "key", "new")
	q.must(err)
	q.overwrite(client, "ballast", 24)
	for _, n := range q.cluster.Nodes() {
		q.awaitSpill(n, "spill", func(chunks int) bool { return chunks > 0 })
		files, _ := filepath.Glob(filepath.Join(valuesDir(n), "*"))
		for _, file := range files {
			_ = os.Truncate(file, 0) // a sweep would soon drop the replaced value, and may just have
		}
	}

	r := <-clustertest.Client(t, light.ClientAddress).Watch(q.patience(), "key", clientv3.WithRev(put.Header.Revision), clientv3.WithPrevKV())
	if len(r.Events) != 1 || r.Events[0].PrevKv == nil || string(r.Events[0].PrevKv.Value) != q.values["key"] {
		t.Fatalf("it sent %d events, or the wrong value: %v", len(r.Events), r.Err())
	}
}

func TestALightNodeServesThroughAnOutageThatOutgrowsItsDisk(t *testing.T) {
	known.SlowBug(t, "platform-P2", "the light node to serve")
	q := beginQuiet(t, smallAndForgetful...)
	light, err := q.cluster.NewNode("--light", "--cache-bytes", "128MiB")
	q.must(err)
	mountDisk(t, light, 330<<20)
	q.must(light.Start())
	q.must(light.AwaitReady(q.patience()))
	q.beginOutage(emulator.OutageErrors)
	q.overwrite(clustertest.Client(t, q.leader().ClientAddress), "ballast", 130)
	client := clustertest.Client(t, light.ClientAddress)
	q.must(cluster.Await(q.patience(), "the light node to serve", func(ctx context.Context) error {
		if _, err := client.Get(ctx, "absent"); err != nil {
			return fmt.Errorf("a read failed: %w", err)
		}
		return nil
	}))
}
