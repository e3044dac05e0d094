package node

import (
	"io"
	"net"
	"testing"

	"github.com/cairn-kv/cairn/internal/etcdapi"
	"github.com/cairn-kv/cairn/internal/history"
	"github.com/cairn-kv/cairn/internal/store"
)

type leaderlessBackend struct {
	etcdapi.Backend
	leaderless chan struct{}
}

func (b leaderlessBackend) Leaderless() <-chan struct{} { return b.leaderless }

func TestClientsAreTurnedAwayUntilThereIsAStateOrNoLeader(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		backend, h := leaderlessBackend{leaderless: make(chan struct{})}, history.New(nil, history.Options{})
		go func() {
			if conn, err := (door{listener, backend, h}).Accept(); err == nil {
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
			h.Reset(store.Empty())
		} else {
			close(backend.leaderless)
		}
		expect("welcome")
	}
}
