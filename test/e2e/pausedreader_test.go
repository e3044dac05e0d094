package e2e

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A pausedSocket passes nothing on while pause is locked.
type pausedSocket struct {
	net.Conn
	pause *sync.Mutex
}

func (s pausedSocket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	s.pause.Lock()
	defer s.pause.Unlock()
	return n, err
}

func TestAPausedClientWhoseWindowIsFullGetsNoListAtItsAddressRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 1, Replicas: 1, Flags: []string{"--memory-bytes", "1GiB"}})
	ctx, other := clustertest.Context(t), clustertest.Client(t, c.Endpoints()...)
	for i := range 100 {
		must(t, errorOf(other.Put(ctx, fmt.Sprint("k", i), randomText(100<<10))))
	}
	var pause sync.Mutex
	paused := pb.NewKVClient(dialPlain(t, c.Endpoints()[0],
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(64<<10), // so that its socket never fills
		grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
			socket, err := net.Dial("tcp", address)
			if err != nil {
				return nil, err
			}
			return pausedSocket{socket, &pause}, socket.(*net.TCPConn).SetReadBuffer(1 << 20)
		})))
	must(t, errorOf(paused.Range(ctx, &pb.RangeRequest{Key: []byte("k1")})))
	must(t, errorOf(other.Get(ctx, "k", clientv3.WithPrefix())))

	var lists sync.WaitGroup
	defer lists.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pause.Lock()
	defer pause.Unlock()
	all := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}
	for range 30 {
		lists.Go(func() { _, _ = paused.Range(ctx, all) })
	}
	time.Sleep(30 * time.Second) // a client whose socket is full is cut off after 20 s
	if _, err := pb.NewKVClient(other.ActiveConnection()).Range(ctx, all, grpc.MaxCallRecvMsgSize(16<<20)); err != nil {
		t.Errorf("the other client was told %v", err)
	}
}
