package e2e

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

func TestAWriteSurvivesThoughABitOfItChangesOnTheWayToTheBucket(t *testing.T) {
	t.Parallel()
	// The first fits in the head, and the second needs a chunk.
	for name, size := range map[string]int{"head": 2000, "chunk": 512 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			value := make([]byte, size)
			rand.Read(value)
			c := clustertest.Start(t, cluster.Config{Replicas: 1})
			store, err := url.Parse(c.EmulatorURL())
			must(t, err)
			forward := httputil.NewSingleHostReverseProxy(store)
			var armed atomic.Bool
			path := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, err := io.ReadAll(r.Body)
				if err != nil {
					panic(http.ErrAbortHandler)
				}
				if strings.Contains(r.URL.Path, "/"+name) && len(body) > size && armed.CompareAndSwap(true, false) {
					body[len(body)/2] ^= 1
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				forward.ServeHTTP(w, r)
			}))
			defer path.Close()

			n, err := c.AddNode("--bucket", strings.Replace(c.BucketURL(), c.EmulatorURL(), path.URL, 1))
			must(t, err)
			must(t, n.AwaitReady(clustertest.Context(t)))
			armed.Store(true)
			_, err = clustertest.Client(t, n.ClientAddress).Put(clustertest.Context(t), "key", string(value))
			must(t, err)
			n.Kill()
			if armed.Load() {
				t.Fatal("no put was changed")
			}

			// The disk is thrown away, as any one may be.
			cairn(t, "verify", "--bucket", c.BucketURL())
			must(t, n.WipeDisk())
			must(t, n.Start())
			defer n.Kill()
			must(t, n.AwaitReady(clustertest.Context(t)))
			got, err := clustertest.Client(t, n.ClientAddress).Get(clustertest.Context(t), "key")
			must(t, err)
			if len(got.Kvs) != 1 || !bytes.Equal(got.Kvs[0].Value, value) {
				t.Error("the confirmed write is lost")
			}
		})
	}
}
