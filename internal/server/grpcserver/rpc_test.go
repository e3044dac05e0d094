package grpcserver_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const (
	messageBytesMax = 1 << 20
	unaryPath       = "/test/Unary"
	streamPath      = "/test/Stream"
)

type message = wrapperspb.BytesValue

// A service is the handlers of one test. A nil one echoes.
type service struct {
	screen grpcserver.Screen
	unary  func(context.Context, *message) (*message, error)
	stream func(*grpcserver.Call) error
	begin  func([]*grpcserver.Call) // if not nil, makes the unary method prompt
	limits quota.Limits
	vet    func(context.Context, int) error
	http   http.Handler
}

type fixture struct {
	*grpcserver.Server
	t       testing.TB
	address string
	ledger  *quota.Ledger
}

func echoStream(call *grpcserver.Call) error {
	for {
		var m message
		if err := call.RecvMsg(&m); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := call.SendMsg(&m); err != nil {
			return err
		}
	}
}

func (s service) describe() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{
		ServiceName: "test",
		Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var m message
			if err := decode(&m); err != nil {
				return nil, err
			}
			return s.unary(ctx, &m)
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "Stream", ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error { return s.stream(stream.(*grpcserver.Call)) }}},
	}
}

// newFixture's cleanup checks that nothing stays charged.
func newFixture(t testing.TB, s service) fixture {
	if s.unary == nil {
		s.unary = func(_ context.Context, m *message) (*message, error) { return m, nil }
	}
	if s.screen == nil {
		s.screen = func(*grpcserver.Call, []byte, int) error { return nil }
	}
	if s.stream == nil {
		s.stream = echoStream
	}
	f := fixture{t: t, ledger: quota.NewLedger(s.limits)}
	if s.vet != nil {
		f.ledger = quota.NewAnonymousLedger(s.limits)
	}
	account := f.ledger.Open("everyone")
	f.Server = grpcserver.NewServer(grpcserver.Options{
		Account:   func(context.Context) (*quota.Account, error) { return account, nil },
		HTTP:      s.http,
		OverLimit: func(err error) error { return status.Error(codes.ResourceExhausted, err.Error()) },
		Stream: func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(service, stream)
		},
		Vet: s.vet, MessageBytesMax: messageBytesMax, HeaderBytesMax: 8 << 10,
	})
	f.RegisterService(s.describe(), nil)
	if s.begin != nil {
		f.Prompt(s.screen, s.begin, unaryPath)
	}
	t.Cleanup(func() {
		now, cancel := context.WithCancel(context.Background())
		cancel()
		f.Shutdown(now)
		for r, usage := range f.ledger.Usage() {
			if usage.Held != 0 {
				t.Errorf("%d %v are still charged", usage.Held, quota.Resource(r))
			}
		}
	})
	return f
}

func serve(t testing.TB, s service) fixture {
	f, l := newFixture(t, s), must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	f.address = l.Addr().String()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			socket := &grpcserver.Socket{Conn: conn}
			go f.ServeConn(context.Background(), socket, socket)
		}
	}()
	return f
}

func (f fixture) dial(options ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(f.address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(n int) *message {
	m := wrapperspb.Bytes(make([]byte, n))
	rand.Read(m.Value)
	return m
}

func openStream(ctx context.Context, conn *grpc.ClientConn) grpc.ClientStream {
	return must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, streamPath))
}

var smallWindows = []grpc.DialOption{grpc.WithStaticStreamWindowSize(64 << 10), grpc.WithStaticConnWindowSize(64 << 10)}

func TestCallsOfAllSizesShareAConnectionUnmixed(t *testing.T) {
	f := serve(t, service{})
	for _, conn := range []*grpc.ClientConn{f.dial(), f.dial(smallWindows...)} {
		var callers sync.WaitGroup
		for _, size := range []int{0, 1, 1000, 16<<10 - 9, 16<<10 - 8, 16 << 10, 70_000, 200_000, messageBytesMax - 4} {
			callers.Go(func() {
				for range 20 {
					if sent, got := noise(size), new(message); conn.Invoke(t.Context(), unaryPath, sent, got) != nil || !proto.Equal(sent, got) {
						t.Errorf("a call of %d bytes came back wrong", size)
					}
				}
			})
			callers.Go(func() {
				stream := openStream(t.Context(), conn)
				for range 20 {
					if sent, got := noise(size), new(message); errors.Join(stream.SendMsg(sent), stream.RecvMsg(got)) != nil || !proto.Equal(sent, got) {
						t.Errorf("a stream's message of %d bytes came back wrong", size)
					}
				}
				if err := errors.Join(stream.CloseSend(), stream.RecvMsg(new(message))); !errors.Is(err, io.EOF) {
					t.Error("the stream's end:", err)
				}
			})
		}
		callers.Wait()
	}
}

func TestAHandlerGetsMetadataAndADeadlineAndItsErrorGoesBack(t *testing.T) {
	const words = " 100% naïve\n "
	conn := serve(t, service{unary: func(ctx context.Context, _ *message) (*message, error) {
		md, _ := metadata.FromIncomingContext(ctx)
		deadline, _ := ctx.Deadline()
		if left := time.Until(deadline); left > time.Hour+time.Second || left < 50*time.Minute || strings.Join(md["a"], "") != "12" || md["b-bin"][0] != "\x00\xff" {
			t.Error(left, md)
		}
		return nil, status.Error(codes.Aborted, words)
	}}).dial()
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "a", "1", "a", "2", "b-bin", "\x00\xff"), time.Hour)
	defer cancel()
	if s := status.Convert(conn.Invoke(ctx, unaryPath, noise(1), new(message))); s.Code() != codes.Aborted || s.Message() != words {
		t.Error(s)
	}
}

func TestARefusedCallLeavesItsConnectionWorking(t *testing.T) {
	conn := serve(t, service{}).dial()
	for want, err := range map[codes.Code]error{
		codes.Unimplemented:     conn.Invoke(t.Context(), "/test/Unknown", noise(messageBytesMax/2), new(message)),
		codes.ResourceExhausted: conn.Invoke(t.Context(), unaryPath, noise(8*messageBytesMax), new(message)),
		codes.OK:                conn.Invoke(t.Context(), unaryPath, noise(1), new(message)),
	} {
		if status.Code(err) != want {
			t.Errorf("want %v: %v", want, err)
		}
	}
}

func TestAStreamThatIsNotReadRefusesShortcutsAndHoldsUpNoOther(t *testing.T) {
	piece := must(proto.Marshal(noise(10_000)))
	taken, ended := make(chan int), make(chan error)
	conn := serve(t, service{stream: func(call *grpcserver.Call) error {
		n := 0
		for ; call.TryWrite(piece[:7], nil, piece[7:]); n++ {
			call.Flush()
		}
		taken <- n
		for err := error(nil); ; err = call.Write(piece) {
			if err != nil {
				ended <- err
				return err
			}
		}
	}}).dial(grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(1<<20))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream := openStream(ctx, conn)
	if n := <-taken; n != 64<<10/len(piece) {
		t.Errorf("%d messages were taken", n)
	}
	if err := conn.Invoke(ctx, unaryPath, noise(500_000), new(message)); err != nil {
		t.Error(err)
	}
	for range 50 {
		if got := new(message); stream.RecvMsg(got) != nil || !bytes.Equal(must(proto.Marshal(got)), piece) {
			t.Fatal("a message came wrong")
		}
	}
	if cancel(); status.Code(<-ended) != codes.Canceled {
		t.Error("the handler was not told that the client gave up")
	}
}

func TestAMessageInPartsArrivesWholeOrNotAtAllAndHoldsUpNoOtherCall(t *testing.T) {
	want := noise(100_000)
	encoded, halfWay, goOn := must(proto.Marshal(want)), make(chan bool), make(chan bool)
	conn := serve(t, service{stream: func(call *grpcserver.Call) error {
		for {
			err := call.WritePart(len(encoded), encoded[:7], encoded[7:50_000])
			call.Flush()
			halfWay <- call.TryWrite(nil)
			if err != nil || !<-goOn {
				call.Abort()
				return err
			}
			_ = call.WritePart(len(encoded), encoded[50_000:]) // the client looks at the outcome
		}
	}}).dial(grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20))
	stream := openStream(t.Context(), conn)
	for _, finish := range []bool{true, false} {
		if <-halfWay {
			t.Error("a message was written inside another")
		}
		if err := conn.Invoke(t.Context(), unaryPath, noise(1000), new(message)); err != nil {
			t.Error(err)
		}
		goOn <- finish
		got := new(message)
		if err := stream.RecvMsg(got); finish && !proto.Equal(got, want) || !finish && status.Code(err) != codes.Internal {
			t.Fatalf("got %d bytes, and %v", len(got.Value), err)
		}
	}
}

func TestShutdownLetsCallsFinishAndTakesNoMore(t *testing.T) {
	entered, finish := make(chan struct{}), make(chan struct{})
	f := serve(t, service{unary: func(_ context.Context, m *message) (*message, error) {
		entered <- struct{}{}
		<-finish
		return m, nil
	}})
	conn, sent, got := f.dial(), noise(500_000), new(message)
	var all sync.WaitGroup
	all.Go(func() {
		if err := conn.Invoke(t.Context(), unaryPath, sent, got); err != nil || !proto.Equal(sent, got) {
			t.Error("the call in progress:", err)
		}
	})
	<-entered
	before := conn.GetState()
	all.Go(func() { f.Shutdown(t.Context()) })
	conn.WaitForStateChange(t.Context(), before)
	if err := conn.Invoke(t.Context(), unaryPath, sent, new(message)); status.Code(err) != codes.Unavailable {
		t.Error("a later call:", err)
	}
	close(finish)
	all.Wait()
}
