package node

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
	"github.com/cairn-kv/cairn/internal/process/pace"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/replication/wire"
)

// streamBetween returns a transport whose stream to the peer "to" is up, and the frames that arrive there. That peer answers any call with a pace.
func streamBetween(t *testing.T) (*transport.Transport, <-chan []byte) {
	var records sync.Map
	up, arrived := make(chan struct{}), make(chan []byte, 1<<10)
	start := func(name string, onUp func()) (*transport.Transport, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		credentials, err := transport.NewCredentials(transport.Files{}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		self := transport.Identity{Member: head.Member{Name: name, Incarnation: 1}, Address: listener.Addr().String()}
		records.Store(name, head.Node{Member: self.Member, PeerKey: credentials.Fingerprint()})
		started := transport.Start(transport.Config{
			Self: self, Listener: listener, Credentials: credentials, PauseMax: time.Hour,
			Lookup: func(_ context.Context, name string) (head.Node, error) {
				record, _ := records.Load(name)
				return record.(head.Node), nil
			},
			Receive: func(_ head.Member, frames [][]byte, _ []*parcel.Parcel) {
				for _, frame := range frames {
					arrived <- frame
				}
			},
			Answer: func(context.Context, []byte) []byte { return pace.Reading{}.Encode() },
			Up:     func(string) { onUp() },
			Hello:  func(transport.Identity) {}, Down: func(string, bool) {}, Alive: func(string) {}, Sending: func(string) {},
		})
		t.Cleanup(started.Close)
		return started, self.Address
	}
	from, _ := start("from", sync.OnceFunc(func() { close(up) }))
	_, address := start("to", func() {})
	from.Meet("to", address)
	<-up
	return from, arrived
}

// A follower that got its window in one batch would wait for all of it, and then leave its link idle while it applied that.
func TestAPeerGetsAWindowBitByBitAndInOrder(t *testing.T) {
	const messages, messageBytes = 16, 1 << 20
	e := &env{deps: new(deps), outboxes: map[string]*transport.Batch{}}
	var arrived <-chan []byte
	e.transport, arrived = streamBetween(t)
	for i := range messages {
		e.Send("to", &wire.Damage{Object: "short"})
		e.Send("to", &wire.Damage{Object: string(make([]byte, messageBytes+i))})
		for _, want := range []int{len("short"), messageBytes + i} {
			select {
			case frame := <-arrived:
				if got, err := wire.Decode([][]byte{frame}); err != nil || len(got[0].(*wire.Damage).Object) != want {
					t.Fatalf("another message came in the place of number %d: %v", i, err)
				}
			case <-time.After(time.Minute):
				t.Fatalf("message %d waits for the rest of the window", i)
			}
		}
	}
}
