package node

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

type leaderlessRole struct {
	role
	status     atomic.Value
	catchingUp atomic.Bool
}

func (r *leaderlessRole) Cluster() etcdapi.Cluster {
	return etcdapi.Cluster{CatchingUp: r.catchingUp.Load()}
}

func (r *leaderlessRole) Status() protocol.Status { return r.status.Load().(protocol.Status) }

func (r *leaderlessRole) Leaderless() <-chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}

func TestClientsAreTurnedAwayUntilThereIsAStateOrATakeoverIsHeldUp(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		r, h := new(leaderlessRole), history.New(nil, history.Options{})
		r.status.Store(protocol.Status{Restoring: true})
		open := func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
		listener, err := frontend.Listen("127.0.0.1:0", open, nil, func() (bool, string) { return acceptsClients(r, h), "" })
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.WriteString(conn, "welcome")
				conn.Close()
			}
		}()
		expect := func(want string) {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if got, _ := io.ReadAll(conn); string(got) != want {
				t.Fatalf("a client heard %q, want %q", got, want)
			}
		}
		if expect(""); hasState {
			r.catchingUp.Store(true)
			h.Reset(store.Empty())
			expect("")
			r.catchingUp.Store(false)
		} else {
			r.status.Store(protocol.Status{WaitingFor: "a quorum"})
		}
		expect("welcome")
	}
}
