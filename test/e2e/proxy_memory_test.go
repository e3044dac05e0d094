package e2e

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

const (
	// A watcher is owed 2 MB, in revisions of 100 KB.
	revisionKeys      = 10
	historyKeys       = 200
	historyValueBytes = 10_000
)

// startProxy returns a proxy that must stay within its memory, and a client of it.
func startProxy(t *testing.T, mebibytes int) (*cluster.ClientProxy, *clientv3.Client) {
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 1, Flags: []string{"--memory-bytes", "4GiB"}}), clustertest.Context(t)
	p, err := c.AddClientProxy(ctx, c.Endpoints(), "--memory-bytes", fmt.Sprint(mebibytes, "MiB"))
	must(t, err)
	t.Cleanup(func() { clustertest.RequireProxyPeak(t, mebibytes, p) })
	return p, clustertest.Client(t, p.ClientAddress)
}

func writeHistory(t *testing.T, client *clientv3.Client) {
	for first := 0; first < historyKeys; first += revisionKeys {
		must(t, putMany(clustertest.Context(t), client, first, revisionKeys, historyValueBytes))
	}
}

// watchHistory opens so many watches from the first revision. Each takes in 64 KiB more than is read from it.
func watchHistory(t *testing.T, p *cluster.ClientProxy, watches int) (streams []pb.Watch_WatchClient) {
	const watchesPerConnection = 10
	ctx, create := clustertest.Context(t), &pb.WatchCreateRequest{Key: []byte("/keys/"), RangeEnd: []byte("/keys0"), StartRevision: 1}
	for len(streams) < watches {
		conn, err := grpc.NewClient(p.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(1<<20))
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		for range watchesPerConnection {
			stream, err := pb.NewWatchClient(conn).Watch(ctx)
			must(t, err)
			must(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
			streams = append(streams, stream)
		}
	}
	return streams
}

// readHistory checks so many of a watch's events, and reads so many bytes a second.
func readHistory(stream pb.Watch_WatchClient, events, bytesPerSecond int) error {
	for next := 0; next < events; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, event := range response.Events {
			if key := fmt.Sprintf("/keys/%012d", next); string(event.Kv.Key) != key || len(event.Kv.Value) != historyValueBytes {
				return fmt.Errorf("got %s in place of %s, or the wrong value", event.Kv.Key, key)
			}
			next++
		}
		time.Sleep(time.Duration(len(response.Events)*historyValueBytes) * time.Second / time.Duration(bytesPerSecond))
	}
	return nil
}

func TestAProxyStaysWithinItsMemoryWhileWatchersReplaySlowly(t *testing.T) {
	t.Parallel()
	const watchers = 300
	p, client := startProxy(t, 256)
	writeHistory(t, client)
	streams := watchHistory(t, p, watchers)
	must(t, inParallel(clustertest.Context(t), watchers, watchers, func(_ context.Context, i int) error {
		return readHistory(streams[i], historyKeys/3, 200_000)
	}))
}

func TestAProxyStaysWithinItsMemoryAndServesOthersBesideWatchesThatAreNeverRead(t *testing.T) {
	t.Parallel()
	p, client := startProxy(t, 512)
	for _, stream := range watchHistory(t, p, 3000) {
		must(t, errorOf(stream.Recv())) // only that it is created
	}
	reader, read := watchHistory(t, p, 1)[0], make(chan error, 1)
	go func() { read <- readHistory(reader, historyKeys, 1<<30) }() // it must read all along, or it is one of the others
	writeHistory(t, client)
	must(t, <-read)
	list, err := client.Get(clustertest.Context(t), "/keys/", clientv3.WithPrefix())
	if err != nil || len(list.Kvs) != historyKeys {
		t.Errorf("a list ended with %v", err)
	}
}

// Each request is for a range that is empty, so the node refuses it in a few bytes.
func TestAProxyStaysWithinItsMemoryWhileCallersAskAndReadNoAnswers(t *testing.T) {
	t.Parallel()
	const callers, requests = 50, 30
	p, client := startProxy(t, 128)
	streams := watchHistory(t, p, callers)
	must(t, putMany(clustertest.Context(t), client, 0, 2*revisionKeys, historyValueBytes)) // more than the callers take in
	create := &pb.WatchCreateRequest{Key: append([]byte("b"), make([]byte, 100_000)...), RangeEnd: []byte("a")}
	var sent atomic.Int32
	for _, stream := range streams {
		go func() { // ends with the test at the latest
			for i := 0; i < requests && stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) == nil; i++ {
				sent.Add(1)
			}
		}()
	}
	// The proxy may make the callers wait, or end their streams.
	for before := int32(0); before == 0 || sent.Load() > before; time.Sleep(time.Second) {
		before = sent.Load()
	}
}
