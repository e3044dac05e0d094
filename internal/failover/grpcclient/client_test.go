package grpcclient

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const method = "/test.Test/Call"

var bothWays = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns a connection to gRPC's own server, which holds a client to the protocol, and its least windows.
func connect(t *testing.T, handle func(grpc.ServerStream) error) *Conn {
	listener := bufconn.Listen(32 << 10)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(math.MaxInt32), grpc.StaticStreamWindowSize(1<<16), grpc.StaticConnWindowSize(1<<16),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream) }))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	socket, err := listener.Dial()
	must(t, err)
	return serve(t, socket)
}

func serve(t *testing.T, socket net.Conn) *Conn {
	c, err := New(socket, "http", "test", nil)
	must(t, err)
	var reader sync.WaitGroup
	reader.Go(c.Serve)
	t.Cleanup(func() { socket.Close(); reader.Wait() })
	return c
}

func echo(stream grpc.ServerStream) error {
	for {
		m := new(wrapperspb.BytesValue)
		if err := stream.RecvMsg(m); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.SendMsg(m); err != nil {
			return err
		}
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n), byte(rand.Int())}).Read(b)
	return b
}

func TestCallsOfEverySizeShareAConnection(t *testing.T) {
	c := connect(t, echo)
	var calls sync.WaitGroup
	for _, size := range slices.Concat(slices.Repeat([]int{0, 1, frameBytesMax - 8, frameBytesMax, 300 << 10}, 20), []int{connWindowBytes + 1}) {
		calls.Go(func() {
			request, reply := wrapperspb.Bytes(randomBytes(size)), new(wrapperspb.BytesValue)
			if err := c.Invoke(t.Context(), method, request, reply); err != nil || !bytes.Equal(reply.Value, request.Value) {
				t.Errorf("%d bytes came back as %d, with error %v", size, len(reply.Value), err)
			}
		})
	}
	if calls.Wait(); len(c.streams) > 0 || c.line.Len() > 0 {
		t.Errorf("%d streams are kept, and %d are in line", len(c.streams), c.line.Len())
	}
}

func TestMetadataAndADeadlineArriveAndAnErrorComesBack(t *testing.T) {
	long := strings.Repeat("~", 3*frameBytesMax)
	refusal := status.Error(codes.OutOfRange, " 100% naïve\n")
	c := connect(t, func(stream grpc.ServerStream) error {
		deadline, _ := stream.Context().Deadline()
		if got := metadata.ValueFromIncomingContext(stream.Context(), "key"); !slices.Equal(got, []string{"a", long}) || (time.Until(deadline)-time.Hour).Abs() > time.Minute {
			t.Errorf("the call has %d values, and ends at %v", len(got), deadline)
		}
		return refusal
	})
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "key", "a", "key", long), time.Hour)
	defer cancel()
	// The server never reads this request, which is far larger than its window.
	if err := c.Invoke(ctx, method, wrapperspb.Bytes(make([]byte, 1<<20)), new(wrapperspb.BytesValue)); !errors.Is(err, refusal) {
		t.Errorf("got %v", err)
	}
}

func TestACallThatIsGivenUpEndsAtTheServer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	c := connect(t, func(stream grpc.ServerStream) error {
		cancel()
		<-stream.Context().Done()
		close(ended)
		return nil
	})
	if err := c.Invoke(ctx, method, wrapperspb.Bytes(nil), new(wrapperspb.BytesValue)); status.Code(err) != codes.Canceled {
		t.Errorf("got %v", err)
	}
	<-ended
}

func TestAServerThatReadsNothingHoldsNoCallPastItsDeadlineOrItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			far.Read(make([]byte, 1<<10))
			http2.NewFramer(far, nil).WriteSettings()
		}()
		c := serve(t, near)
		for _, size := range []int{1, 1 << 20, 1} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := c.Invoke(ctx, method, wrapperspb.Bytes(make([]byte, size)), nil); status.Code(err) != codes.DeadlineExceeded {
				t.Errorf("a call of %d bytes got %v", size, err)
			}
		}
		time.AfterFunc(time.Second, func() { far.Close() })
		for range 2 {
			if err := c.Invoke(t.Context(), method, wrapperspb.Bytes(make([]byte, 1<<20)), nil); status.Code(err) != codes.Unavailable {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAStreamThatIsNotReadHoldsOneWindowAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, responses = 64 << 10, 3 * StreamWindowBytes / (64 << 10)
		var sent atomic.Int64
		c := connect(t, func(stream grpc.ServerStream) error {
			if name, _ := grpc.MethodFromServerStream(stream); name == method {
				return echo(stream)
			}
			for ; sent.Load() < responses; sent.Add(1) {
				if err := stream.SendMsg(wrapperspb.Bytes(make([]byte, size))); err != nil {
					return err
				}
			}
			return nil
		})
		stream, err := c.NewStream(t.Context(), bothWays, "/test.Test/Flood")
		must(t, err)
		if synctest.Wait(); sent.Load()*size > StreamWindowBytes+4*size {
			t.Errorf("%d responses were sent", sent.Load())
		}
		must(t, c.Invoke(t.Context(), method, wrapperspb.Bytes(nil), new(wrapperspb.BytesValue)))
		for range responses {
			must(t, stream.RecvMsg(new(wrapperspb.BytesValue)))
		}
		if err := stream.RecvMsg(new(wrapperspb.BytesValue)); err != io.EOF {
			t.Errorf("the stream ends with %v", err)
		}
	})
}

// A collector takes the responses of even length. It has no lock but for what Flush uses.
type collector struct {
	t         *testing.T
	got       [][]byte
	unflushed atomic.Bool
}

func (c *collector) Take(encoded []byte) bool {
	m := new(wrapperspb.BytesValue)
	if err := proto.Unmarshal(encoded, m); err != nil {
		c.t.Error(err)
	}
	if len(m.Value)%2 == 1 {
		return false
	}
	c.got = append(c.got, m.Value)
	c.unflushed.Store(true)
	return true
}

func (c *collector) Flush() { c.unflushed.Store(false) }

func TestAShortcutAndRecvMsgShareTheResponsesInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shortcut := &collector{t: t}
		stream, err := connect(t, echo).NewStream(t.Context(), bothWays, method, WithShortcut{Shortcut: shortcut})
		must(t, err)
		var want [][]byte
		for range 2000 {
			want = append(want, randomBytes(rand.N(1<<rand.N(18))))
		}
		go func() {
			for _, value := range want {
				if err := stream.SendMsg(wrapperspb.Bytes(value)); err != nil {
					t.Error(err)
				}
			}
			stream.CloseSend()
		}()
		for m := new(wrapperspb.BytesValue); stream.RecvMsg(m) == nil; {
			if shortcut.got = append(shortcut.got, m.Value); len(m.Value)%2 == 0 {
				t.Error("a response was not offered")
			}
		}
		if synctest.Wait(); !slices.EqualFunc(shortcut.got, want, bytes.Equal) || shortcut.unflushed.Load() {
			t.Errorf("%d responses of %d came, and not all are right or flushed", len(shortcut.got), len(want))
		}
	})
}
