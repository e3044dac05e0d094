package etcdapi_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/test/known"
)

// A pausedConn reads nothing while its lock is held.
type pausedConn struct {
	net.Conn
	pause *sync.Mutex
}

func (c pausedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pause.Lock()
	defer c.pause.Unlock()
	return n, err
}

func TestAWatcherWhoseProcessPausesGoesOnAfterwards(t *testing.T) {
	known.SlowBug(t, "clients-E6", "the stream ended")
	const events = 50
	f := serve(t)
	var pause sync.Mutex
	conn := must(grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(1<<30), grpc.WithStaticConnWindowSize(1<<30), // so that only its socket fills
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			socket, err := net.Dial("tcp", f.address)
			return pausedConn{socket, &pause}, err
		})))
	defer conn.Close()
	stream, _, _ := openWatch(t.Context(), conn, "a")
	pause.Lock()
	for range events {
		must(f.Put(t.Context(), "a", strings.Repeat("v", 1<<20)))
	}
	time.Sleep(45 * time.Second) // which the kernel's own clock must see
	pause.Unlock()
	for got := 0; got < events; {
		r, err := stream.Recv()
		if err != nil {
			t.Fatalf("the stream ended after %d events: %v", got, err)
		}
		got += len(r.Events)
	}
}

func TestALeaseLastsItsTTLFromWhenASlowAnswerArrives(t *testing.T) {
	known.Bug(t, "N40", "before its TTL had passed")
	f := serve(t)
	lease := must(f.Grant(t.Context(), 10)).ID
	ttl := must(f.KeepAliveOnce(t.Context(), lease)).TTL
	f.node.Pass(3 * time.Second) // the answer's way to the client
	f.node.Pass(time.Duration(ttl)*time.Second - 100*time.Millisecond)
	if must(f.TimeToLive(t.Context(), lease)).TTL < 0 {
		t.Error("the lease ended before its TTL had passed at the client")
	}
}

func TestARenewalGetsItsWholeTTLThoughTripsToTheLeaderAreSlow(t *testing.T) {
	known.SlowBug(t, "N33", "was told 9 s")
	node := apitest.NewNode(t)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindRenew {
			defer time.Sleep(2600 * time.Millisecond)
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	if ttl := must(f.KeepAliveOnce(t.Context(), must(f.Grant(t.Context(), 10)).ID)).TTL; ttl != 10 {
		t.Errorf("a renewal for 10 s was told %d s", ttl)
	}
}
