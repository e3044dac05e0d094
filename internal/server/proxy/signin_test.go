package proxy_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestSignInsThatANodeHasNoRoomForWaitTheirTurn(t *testing.T) {
	const fleet = 200
	node, proceed := populated(t), make(chan struct{})
	server, address := node.Serve(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		select {
		case <-proceed:
		case <-ctx.Done():
		}
		return ctx.Err()
	}}, etcdapi.Options{Limits: quota.Limits{quota.Streams: 640}, ReadTimeout: time.Hour})
	signIns, ended := pb.NewAuthClient(connect(t, start(t, proxy.Config{Endpoints: []string{address}}))), make(chan error, fleet)
	for range fleet {
		go func() {
			_, err := signIns.Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "alice", Password: "alice"})
			ended <- err
		}()
	}
	const share = 640 / 32 * 3 / 4
	for deadline := time.Now().Add(time.Minute); server.Usage()[quota.Streams].Held < share; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the strangers' share was never used up")
		}
	}
	select {
	case err := <-ended:
		t.Fatal("one did not wait:", err)
	case <-time.After(300 * time.Millisecond):
	}
	close(proceed)
	for range fleet {
		must(t, <-ended)
	}
}
