package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/s3"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// restoreTwice restores one source twice, and leaves the first cluster's block so many revisions. That cluster has no nodes yet.
func restoreTwice(t *testing.T, left int64) (source, c *cluster.Cluster, start, sibling int64) {
	t.Setenv("AWS_ACCESS_KEY_ID", "operator")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "none")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	ctx := clustertest.Context(t)
	source, c = clustertest.Start(t, cluster.Config{Nodes: 1}), clustertest.Start(t, cluster.Config{})
	restore := func(to string) (start int64) {
		_, said, _ := strings.Cut(cairn(t, "restore", "--bucket", source.BucketURL(), "--to", to), "starts at revision")
		must(t, errorOf(fmt.Sscan(said, &start)))
		return start
	}
	start, sibling = restore(c.BucketURL()), restore(strings.Replace(source.BucketURL(), cluster.Prefix, "drill", 1))

	b, err := s3.Open(ctx, c.BucketURL())
	must(t, err)
	var data []byte
	must(t, cluster.Await(ctx, "a get, which the emulator may fail", func(ctx context.Context) (err error) {
		data, _, err = b.Get(ctx, "revisions")
		return err
	}))
	ledger, err := head.DecodeLedger(data)
	must(t, err)
	ledger.Own[0].End = start + left
	must(t, cluster.Await(ctx, "a put", func(ctx context.Context) error {
		return errorOf(b.Put(ctx, "revisions", ledger.Encode(), bucket.Condition{}))
	}))
	return source, c, start, sibling
}

func TestAClusterThatCannotTakeAnotherBlockRefusesWritesAtTheEndOfItsOwn(t *testing.T) {
	_, c, start, sibling := restoreTwice(t, 1e8+10)
	store, err := url.Parse(c.EmulatorURL())
	must(t, err)
	var allowed atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(store)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/revisions") && !allowed.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer front.Close()
	ctx := clustertest.Context(t)
	n, err := c.AddNode("--bucket", strings.Replace(c.BucketURL(), c.EmulatorURL(), front.URL, 1))
	must(t, err)
	defer n.Kill()
	must(t, n.AwaitReady(ctx))
	client := clustertest.Client(t, n.ClientAddress)
	must(t, cluster.Await(ctx, "a refusal", func(ctx context.Context) error {
		r, err := client.Put(ctx, "key", "")
		if err == nil {
			err = fmt.Errorf("it has confirmed revision %d of its block", r.Header.Revision-start)
		} else if errors.Is(err, rpctypes.ErrTooManyRequests) {
			err = nil
		}
		return err
	}))
	allowed.Store(true)
	must(t, cluster.Await(ctx, "a write", func(ctx context.Context) error {
		r, err := client.Put(ctx, "key", "")
		if err == nil && r.Header.Revision < sibling {
			t.Errorf("it has confirmed revision %d, and a later restore starts at %d", r.Header.Revision, sibling)
		}
		return err
	}))
}

func TestARestoredClusterThatOutgrowsItsBlockJumpsPastALaterRestore(t *testing.T) {
	source, c, start, sibling := restoreTwice(t, 1e9+3000)
	ctx := clustertest.Context(t)
	for range 3 {
		must(t, errorOf(c.AddNode()))
	}
	must(t, c.AwaitReady(ctx))

	client := clustertest.Client(t, c.Endpoints()...)
	events := client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(start+1))
	var confirmed sync.Map
	check := func(key string) error {
		r, err := client.Get(ctx, key)
		if err == nil && (len(r.Kvs) != 1 || string(r.Kvs[0].Value) != strings.Repeat(key, 200)) {
			err = fmt.Errorf("%s is %v", key, r.Kvs)
		}
		return err
	}
	must(t, inParallel(ctx, 8, 8, func(ctx context.Context, writer int) error {
		for i, since := 0, 0; since < 20; i++ {
			key := fmt.Sprint(writer, "/", i)
			r, err := client.Put(ctx, key, strings.Repeat(key, 200))
			if err != nil {
				return fmt.Errorf("put: %w", err)
			}
			confirmed.Store(key, r.Header.Revision)
			if err := check(key); err != nil {
				return fmt.Errorf("get: %w", err)
			}
			if r.Header.Revision > sibling {
				since++
			}
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
	for key := range confirmed.Range {
		must(t, check(key.(string)))
	}

	var err error
	next := start + 1
	for r := range events {
		for _, e := range r.Events {
			if e.Kv.ModRevision != next {
				t.Fatalf("the watcher got revision %d, and was owed %d", e.Kv.ModRevision, next)
			}
			next++
		}
		err = r.Err()
	}
	if !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a watch across the jump ended with %v", err)
	}
	for _, to := range []*clientv3.Client{client, clustertest.Client(t, source.Endpoints()...)} {
		if r := <-to.Watch(ctx, "k", clientv3.WithRev(sibling+1)); !errors.Is(r.Err(), rpctypes.ErrCompacted) {
			t.Errorf("a watcher from the other restore got %+v", r)
		}
	}
}
