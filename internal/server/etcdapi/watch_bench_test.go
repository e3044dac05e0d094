package etcdapi_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

// BenchmarkResume times 17,000 watches that resume on one connection, as a proxy's do, until
// all are current and have had the last 400 revisions. Half of them have missed an event.
func BenchmarkResume(b *testing.B) {
	const watches, keys, missed = 17_000, 800, 400
	key := func(i int) []byte { return fmt.Appendf(nil, "/fleet/machines/%07d", i%keys) }
	for _, streams := range []int{1, 1000} {
		b.Run(fmt.Sprint("streams=", streams), func(b *testing.B) {
			node := apitest.NewNode(b)
			_, address := node.Serve(b, node, etcdapi.Options{})
			conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
			if err != nil {
				b.Fatal(err)
			}
			defer conn.Close()
			start, written := node.History.Current().Revision()+1, map[int]bool{}
			for _, i := range rand.Perm(keys)[:missed] {
				if _, err := pb.NewKVClient(conn).Put(b.Context(), &pb.PutRequest{Key: key(i), Value: make([]byte, 200)}); err != nil {
					b.Fatal(err)
				}
				written[i] = true
			}
			resume := func(ctx context.Context, first, end int) error {
				stream, err := pb.NewWatchClient(conn).Watch(ctx)
				responses := end - first
				for i := first; i < end && err == nil; i++ {
					create := &pb.WatchCreateRequest{Key: key(i), StartRevision: start}
					if err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); written[i%keys] {
						responses++
					}
				}
				for ; responses > 0 && err == nil; responses-- {
					_, err = stream.Recv()
				}
				return err
			}
			for b.Loop() {
				ctx, cancel := context.WithCancel(b.Context())
				var all sync.WaitGroup
				for s := range streams {
					all.Go(func() {
						if err := resume(ctx, s*watches/streams, (s+1)*watches/streams); err != nil {
							b.Error(err)
						}
					})
				}
				all.Wait()
				b.StopTimer()
				for cancel(); node.Hub.Stats().Streams > 0; {
					time.Sleep(10 * time.Millisecond)
				}
				b.StartTimer()
			}
		})
	}
}
