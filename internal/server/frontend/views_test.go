package frontend_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// epochs is a cluster whose epoch a test raises.
type epochs struct {
	mu      sync.Mutex // guards epoch and changed
	epoch   uint64
	changed chan struct{}
	looks   atomic.Int64
	address string
}

func serveEpochs(t *testing.T) *epochs {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	e := &epochs{changed: make(chan struct{}), address: l.Addr().String()}
	s := frontend.New(frontend.Options{}, nil, func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		return handle(service, stream)
	})
	s.ServeViews(func() (*extension.View, <-chan struct{}) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.looks.Add(1)
		return &extension.View{Epoch: e.epoch, Members: make([]extension.Member, 100)}, e.changed
	})
	go s.Serve(l)
	t.Cleanup(func() { s.Stop(context.Background()) })
	return e
}

func (e *epochs) raise() {
	e.mu.Lock()
	defer e.mu.Unlock()
	close(e.changed)
	e.epoch, e.changed = e.epoch+1, make(chan struct{})
}

// follow returns a function that reads a new client's views up to an epoch.
func (e *epochs) follow(t *testing.T) (await func(epoch uint64)) {
	conn, err := grpc.NewClient(e.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath)
	if err != nil || stream.SendMsg(new(wrapperspb.BytesValue)) != nil {
		t.Fatal("it cannot follow:", err)
	}
	return func(epoch uint64) {
		for last := uint64(0); ; {
			message := new(wrapperspb.StringValue)
			if err := stream.RecvMsg(message); err != nil {
				t.Fatal(err)
			}
			view, err := extension.DecodeView(message)
			if err != nil || view.Epoch < last {
				t.Fatalf("epoch %d came after %d: %v", view.Epoch, last, err)
			}
			if last = view.Epoch; last == epoch {
				return
			}
		}
	}
}

func TestAChangeIsWorkedOutOnceForAllSubscribers(t *testing.T) {
	const subscribers, changes = 20, 50
	e := serveEpochs(t)
	var clients []func(uint64)
	for range subscribers {
		clients = append(clients, e.follow(t))
	}
	for epoch := range uint64(changes) {
		for _, await := range clients {
			await(epoch)
		}
		e.raise()
	}
	if e.looks.Load() > subscribers*changes/2 {
		t.Errorf("%d changes took %d looks at the cluster", changes, e.looks.Load())
	}
}

func TestASubscriberThatReadsNothingDelaysNoOtherAndEndsWithTheNewestView(t *testing.T) {
	const changes = 200 // are several windows
	e := serveEpochs(t)
	deaf, attentive := e.follow(t), e.follow(t)
	deaf(0)
	for epoch := range uint64(changes) {
		attentive(epoch)
		e.raise()
	}
	deaf(changes)
}
