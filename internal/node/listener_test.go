package node

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

type leaderlessRole struct {
	role
	status atomic.Value
}

func (r *leaderlessRole) Status() protocol.Status { return r.status.Load().(protocol.Status) }

func (r *leaderlessRole) Leaderless() <-chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}

func TestClientsAreTurnedAwayUntilThereIsAStateOrATakeoverIsHeldUp(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		r, h := new(leaderlessRole), history.New(nil, history.Options{})
		r.status.Store(protocol.Status{Restoring: true})
		go func() {
			if conn, err := (readyListener{listener, r, h, func() bool { return false }}).Accept(); err == nil {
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
		expect("")
		if hasState {
			h.Reset(store.Empty())
		} else {
			r.status.Store(protocol.Status{WaitingFor: "a quorum"})
		}
		expect("welcome")
	}
}

func TestAClientIsHeldWhileTheClusterWaitsForThisNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	r, h := new(leaderlessRole), history.New(nil, history.Options{})
	r.status.Store(protocol.Status{Restoring: true})
	asked := 0
	awaited := func() bool {
		listener.Close() // so that Accept fails if it drops the client
		if asked++; asked == 3 {
			h.Reset(store.Empty())
		}
		return true
	}
	conn, err := (readyListener{listener, r, h, awaited}).Accept()
	if err != nil || asked != 3 {
		t.Fatalf("Accept returned %v after %d looks", err, asked)
	}
	conn.Close()
}
