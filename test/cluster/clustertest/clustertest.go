// Package clustertest ties a cluster's life to a test's.
package clustertest

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cairn-kv/cairn/test/cluster"
)

// Patience is how long a test waits for what must happen in the end. It is far
// more than anything should take, so that a slow machine fails no test.
const Patience = 2 * time.Minute

// SkipIfShort keeps a test that starts processes out of `go test -short`.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts processes")
	}
}

// Start starts a cluster that ends with the test, which it skips under -short. A node's panic,
// data race or unexpected exit fails the test. A failed test keeps the logs, which then end with the nodes' stacks.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	SkipIfShort(t)
	return StartEvenIfShort(t, config)
}

// StartEvenIfShort is Start for the few tests that give a short run a real cluster.
func StartEvenIfShort(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	KeepLogsIfFailed(t, filepath.Join(config.Dir, "logs"))
	if config.Binary == "" {
		var err error
		if config.Binary, err = cluster.Build(); err != nil {
			t.Fatal(err)
		}
	}
	c, err := cluster.Start(Context(t), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			c.DumpStacks()
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Context returns a context that ends when Patience or the test does.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Client returns a stock etcd client that is closed when the test ends.
func Client(t testing.TB, endpoints ...string) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}
