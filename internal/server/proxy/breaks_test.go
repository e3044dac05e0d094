package proxy_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

// breakingTCPProxy leads to a node, and breaks each connection after a random number of the node's bytes.
func breakingTCPProxy(t *testing.T, node string, breaks *atomic.Int32) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go func() {
				defer near.Close()
				far, err := net.Dial("tcp", node)
				if err != nil {
					return
				}
				defer far.Close()
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				_, _ = io.CopyN(near, far, rand.Int64N(8<<20))
				breaks.Add(1)
			}()
		}
	}()
	return l.Addr().String()
}

// Small revisions are forwarded by the connection's reader, larger ones wait for credit or for their
// caller, and the largest come in fragments. No caller may notice which, or that its node has changed.
func TestEventsThatAreNotDecodedAreExactThroughBreaks(t *testing.T) {
	t.Parallel()
	const revisions, keys, streams = 150, 3, 4
	valueOf := func(revision int64) []byte {
		return bytes.Repeat([]byte{byte(revision)}, []int{10, 10, 1 << 10, 30 << 10, 10, 10, 200 << 10}[revision%7])
	}
	node := apitest.NewNode(t)
	_, address := node.Serve(t, node, etcdapi.Options{MaxRequestBytes: 1})
	var breaks, fragments atomic.Int32
	address = start(t, proxy.Config{Endpoints: []string{breakingTCPProxy(t, address, &breaks)}, MemoryBytes: 128 << 20})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	watchers, ctx := errgroup.WithContext(ctx)
	caughtUp := make(chan struct{}, revisions)
	for i := range streams {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10<<(2*i)))
		must(t, err)
		defer conn.Close()
		stream, err := pb.NewWatchClient(conn).Watch(ctx)
		must(t, err)
		create := &pb.WatchCreateRequest{Key: key, RangeEnd: []byte("kez"), StartRevision: 2, Fragment: i%2 == 0}
		must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		watchers.Go(func() error {
			for next := int64(0); next < revisions*keys; {
				response, err := stream.Recv()
				if err != nil || response.Canceled || response.Created && next > 0 {
					return fmt.Errorf("stream %d got %v, %v", i, response, err)
				}
				if response.Fragment {
					fragments.Add(1)
				}
				for _, e := range response.Events {
					revision, key := 2+next/keys, fmt.Sprint("key", next%keys)
					if e.Kv.ModRevision != revision || string(e.Kv.Key) != key || !bytes.Equal(e.Kv.Value, valueOf(revision)) {
						return fmt.Errorf("stream %d is owed %s at %d, and got %s at %d", i, key, revision, e.Kv.Key, e.Kv.ModRevision)
					}
					next++
					if i == streams-1 && next%keys == 0 {
						caughtUp <- struct{}{}
					}
				}
				if i < 2 {
					time.Sleep(rand.N(5 * time.Millisecond))
				}
			}
			return nil
		})
	}
	for revision := int64(2); revision < 2+revisions && ctx.Err() == nil; revision++ {
		txn := new(pb.TxnRequest)
		for k := range keys {
			txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: fmt.Append(nil, "key", k), Value: valueOf(revision)}).Txn.Success...)
		}
		_, err := node.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindTxn, Txn: txn}})
		must(t, err)
		select {
		case <-caughtUp:
		case <-ctx.Done():
		}
	}
	must(t, watchers.Wait())
	if breaks.Load() < 5 || fragments.Load() == 0 {
		t.Errorf("there were only %d breaks and %d fragments", breaks.Load(), fragments.Load())
	}
}
