package grpcserver_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

const roundTrip = 40 * time.Millisecond

// link returns the ends of a connection with a long round trip and no limit on its bandwidth.
func link() (client, server net.Conn) {
	client, near := net.Pipe()
	server, far := net.Pipe()
	go delay(near, far)
	go delay(far, near)
	return client, server
}

func delay(from, to net.Conn) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	packets := make(chan packet, 1<<14)
	go func() {
		defer close(packets)
		space := make([]byte, 64<<10)
		for n, err := from.Read(space); err == nil; n, err = from.Read(space) {
			packets <- packet{slices.Clone(space[:n]), time.Now().Add(roundTrip / 2)}
		}
	}()
	defer to.Close()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		to.Write(p.bytes)
	}
}

// A fetch asks for a response of some size, after a pause.
type fetch struct {
	pause time.Duration
	bytes int
}

// roundTrips returns how many each fetch takes a client with gRPC's default windows,
// by the clock of a synctest bubble.
func roundTrips(t *testing.T, stock bool, fetches []fetch) (trips []int) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan int, 1)
		s := service{unary: func(context.Context, *message) (*message, error) {
			return wrapperspb.Bytes(make([]byte, <-sizes)), nil
		}}
		client, server := link()
		if stock {
			theirs := grpc.NewServer(grpc.StaticStreamWindowSize(2<<20), grpc.StaticConnWindowSize(16<<20))
			theirs.RegisterService(s.describe(), nil)
			l := make(listener, 1)
			l <- server
			go theirs.Serve(l)
			defer theirs.Stop()
		} else {
			socket := &grpcserver.Socket{Conn: server}
			go newFixture(t, s).ServeConn(t.Context(), socket, socket)
		}
		conn := must(grpc.NewClient("passthrough:link", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return client, nil })))
		defer time.Sleep(time.Second) // for the link to empty
		defer conn.Close()
		for _, f := range fetches {
			time.Sleep(f.pause)
			sizes <- f.bytes
			began := time.Now()
			if err := conn.Invoke(t.Context(), unaryPath, noise(1), new(message), grpc.MaxCallRecvMsgSize(1<<30)); err != nil {
				t.Fatal(err)
			}
			trips = append(trips, int(time.Since(began)/roundTrip))
		}
	})
	return trips
}

type listener chan net.Conn

func (l listener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (l listener) Close() error   { close(l); return nil }
func (l listener) Addr() net.Addr { return &net.TCPAddr{} }

// gRPC's Go client sizes its windows by the time that its pings take.
func TestAClientThatFetchesMuchNowAndThenComesToNeedOneRoundTrip(t *testing.T) {
	for _, bytes := range []int{200 << 10, 1 << 20} {
		fetches := slices.Repeat([]fetch{{10 * time.Second, bytes}}, 10)
		ours := roundTrips(t, false, fetches)
		if t.Log(bytes, "bytes: from gRPC's server", roundTrips(t, true, fetches), "and from ours", ours); ours[len(ours)-1] != 1 {
			t.Error("the client's window has not grown")
		}
	}
}
