package grpcserver_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// creditBytes leave 4 MiB for windows, and 16 MiB at most for either small or large responses.
const creditBytes = 24 << 20

// A caller is a Client of one service. Its tests run on a fake clock.
type caller struct {
	*grpcserver.Client
	t        *testing.T
	socket   net.Conn
	credit   *grpcserver.Credit
	accounts *memory.Account
}

// withCaller checks afterwards that no memory stays charged.
func withCaller(t *testing.T, s service, test func(t *testing.T, c caller)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, s)
		near, far := net.Pipe()
		socket := &grpcserver.Socket{Conn: far}
		go f.ServeConn(context.Background(), socket, socket)
		c := caller{t: t, socket: near, accounts: memory.New("all", creditBytes)}
		c.credit = must(grpcserver.NewCredit(c.accounts, creditBytes))
		c.Client = must(grpcserver.NewClient(near, func(conn net.Conn) (net.Conn, error) { return conn, nil }, "http", "test", c.credit))
		go c.Serve()
		t.Cleanup(func() {
			near.Close()
			if synctest.Wait(); c.accounts.Used() != 0 {
				t.Errorf("still charged: %v", c.accounts.Usage())
			}
		})
		test(t, c)
	})
}

// open starts a stream, and sends it one request.
func (c caller) open(ctx context.Context, request *message) grpc.ClientStream {
	stream := must(c.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, streamPath))
	_ = stream.SendMsg(request)
	return stream
}

func (c caller) windowBytes() int64 {
	synctest.Wait()
	return c.accounts.Usage()[0].Used
}

func (c caller) read(stream grpc.ClientStream, responses int, pause time.Duration) {
	for range responses {
		if err := stream.RecvMsg(new(message)); err != nil {
			c.t.Error(err)
			return
		}
		time.Sleep(pause)
	}
}

// flood sends responses of a size for as long as paused, which may be nil, is false.
func flood(size int, paused *atomic.Bool) service {
	return service{stream: func(call grpcserver.Call) (err error) {
		for err == nil {
			if paused != nil && paused.Load() {
				time.Sleep(time.Second)
				err = call.Context().Err()
			} else {
				err = call.SendMsg(wrapperspb.Bytes(make([]byte, size)))
			}
		}
		return err
	}}
}

func TestAClientCarriesMessagesMetadataDeadlinesAndErrors(t *testing.T) {
	refusal := status.Error(codes.NotFound, " 100% naïve\n")
	withCaller(t, service{unary: func(ctx context.Context, m *message) (*message, error) {
		if _, limited := ctx.Deadline(); !limited || len(metadata.ValueFromIncomingContext(ctx, "token")) != 1 {
			return nil, refusal
		}
		if len(m.Value) == 1 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return m, nil
	}}, func(t *testing.T, c caller) {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "token", "secret"), time.Minute)
		defer cancel()
		for _, size := range []int{0, 100, grpcserver.WindowBytesMin, messageBytesMax - 10} {
			request, reply, encoded := wrapperspb.Bytes(bytes.Repeat([]byte("a"), size)), new(message), new(grpcserver.Encoded)
			if err := errors.Join(c.Invoke(ctx, unaryPath, request, reply), c.Invoke(ctx, unaryPath, request, encoded)); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(reply.Value, request.Value) || !bytes.HasSuffix(encoded.Bytes, request.Value) {
				t.Errorf("%d bytes came back changed", size)
			}
			encoded.Free()
		}
		if err := c.Invoke(t.Context(), unaryPath, new(message), new(message)); !errors.Is(err, refusal) {
			t.Errorf("got %v", err)
		}
		if err := c.Invoke(ctx, unaryPath, wrapperspb.Bytes([]byte{1}), new(message)); status.Code(err) != codes.DeadlineExceeded {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClientGivesWhatHasArrivedBeforeItReportsABrokenConnection(t *testing.T) {
	withCaller(t, service{}, func(t *testing.T, c caller) {
		ended := c.open(t.Context(), new(message))
		broken := must(c.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, streamPath))
		_ = broken.SendMsg(new(message))
		synctest.Wait()
		c.socket.Close()
		c.read(ended, 1, 0)
		c.read(broken, 1, 0)
		if err := ended.RecvMsg(new(message)); err != io.EOF {
			t.Errorf("the stream that had ended got %v", err)
		}
		for _, err := range []error{broken.RecvMsg(new(message)), c.Invoke(t.Context(), unaryPath, new(message), new(message))} {
			if status.Code(err) != codes.Unavailable {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAWindowFollowsItsStreamsRate(t *testing.T) {
	withCaller(t, flood(10<<10, nil), func(t *testing.T, c caller) {
		stream := c.open(t.Context(), new(message))
		unread := c.windowBytes()
		c.read(stream, 1000, time.Millisecond)
		fast := c.windowBytes()
		c.read(stream, 1000, 100*time.Millisecond)
		if slow := c.windowBytes(); unread > 256<<10 || fast < 1<<20 || slow > 2*unread {
			t.Errorf("the window was %d bytes at first, %d for a fast reader and %d for a slow one", unread, fast, slow)
		}
	})
}

func TestStreamsThatAreNotReadStayWithinTheCreditAndStarveOthersUntilTheyEnd(t *testing.T) {
	withCaller(t, flood(500<<10, nil), func(t *testing.T, c caller) {
		unread, end := context.WithCancel(t.Context())
		var begun atomic.Int32
		for range 100 {
			go func() {
				if c.open(unread, new(message)).RecvMsg(new(message)) == nil {
					begun.Add(1)
				}
			}()
		}
		time.Sleep(2 * time.Second)
		if n := begun.Load(); n == 0 || n > 32 || !c.credit.Starved() {
			t.Errorf("%d streams hold a response, and starved is %v", n, c.credit.Starved())
		}
		time.AfterFunc(time.Second, end)
		if c.read(c.open(t.Context(), new(message)), 100, 0); c.credit.Starved() {
			t.Error("it is still starved")
		}
	})
}

func TestACreditIsStarvedForAWhileAfterANodeHasEndedAStreamAsUnread(t *testing.T) {
	withCaller(t, service{stream: func(call grpcserver.Call) error {
		call.EndIfUnread(grpcserver.StallTimeout, func() bool { return true })
		return call.Write(make([]byte, 1<<20))
	}}, func(t *testing.T, c caller) {
		c.open(t.Context(), new(message))
		time.Sleep(time.Second)
		for i, want := range []bool{false, true, true, false} {
			if c.credit.Starved() != want {
				t.Errorf("after %d timeouts, starved is not %v", i, want)
			}
			time.Sleep(grpcserver.StallTimeout)
		}
	})
}

func TestCreditThatLiesUnusedGoesToOthersAndCannotOverdrawTheMemory(t *testing.T) {
	var paused atomic.Bool
	withCaller(t, flood(10<<10, &paused), func(t *testing.T, c caller) {
		once := c.open(t.Context(), new(message))
		c.read(once, 1000, time.Millisecond)
		fast := c.windowBytes()
		paused.Store(true)
		reading, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		go func() {
			for reading.Err() == nil && once.RecvMsg(new(message)) == nil {
			}
		}()
		time.Sleep(21 * time.Second)
		if idle := c.windowBytes(); idle > fast/4 {
			t.Errorf("the window still counts for %d of its %d bytes", idle, fast)
		}
		for range 200 {
			c.open(t.Context(), new(message))
		}
		paused.Store(false)
		if time.Sleep(2 * time.Second); c.windowBytes() > creditBytes/6 {
			t.Errorf("the windows hold %d bytes", c.windowBytes())
		}
		var err error
		for i := 0; i < 1000 && err == nil; i++ {
			err = once.RecvMsg(new(message))
		}
		if status.Code(err) != codes.Unavailable {
			t.Errorf("the stream got %v", err)
		}
	})
}

func TestAResponseThatCanNeverFitIsRefused(t *testing.T) {
	withCaller(t, flood(creditBytes, nil), func(t *testing.T, c caller) {
		if err := c.open(t.Context(), new(message)).RecvMsg(new(message)); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("got %v", err)
		}
	})
}

func TestAGroupThatWaitsForMemoryThatOtherGroupsHoldGivesUp(t *testing.T) {
	withCaller(t, flood(100<<10, nil), func(t *testing.T, c caller) {
		endless := &grpcserver.Forward{Route: func([]byte) (bool, bool) { return true, true }}
		failures := make(chan codes.Code)
		for range 4 {
			go func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				failures <- status.Code(must(c.NewStream(ctx, &grpc.StreamDesc{}, streamPath, endless)).RecvMsg(new(message)))
			}()
		}
		for range 4 { // the last may get as far as to be too large
			if code := <-failures; code != codes.Unavailable && code != codes.ResourceExhausted {
				t.Errorf("got %v", code)
			}
		}
	})
}
