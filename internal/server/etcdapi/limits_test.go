package etcdapi_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/certs"
	"github.com/cairn-kv/cairn/internal/base/certs/certstest"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func serveWith(t *testing.T, o etcdapi.Options) (address string) {
	node := apitest.NewNode(t)
	_, address = node.Serve(t, node, o)
	return address
}

// dialFrom connects from the loopback address that ends in host.
func dialFrom(t testing.TB, host byte, address string, options ...grpc.DialOption) *grpc.ClientConn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn := must(grpc.NewClient(address, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, to string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", to) }),
	}, options...)...))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func get(ctx context.Context, conn *grpc.ClientConn, key string) error {
	return failure(pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(key)}))
}

func post(client *http.Client, url, body string, header ...string) (code int, text string) {
	request := must(http.NewRequest(http.MethodPost, url, strings.NewReader(body)))
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func limited(err error, flag string) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), flag)
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never:", what)
		}
	}
}

func secure(ca *certstest.CA) etcdapi.Options {
	own := ca.Issue("server")
	files := certs.Options{CertFile: own.CertFile, KeyFile: own.KeyFile, TrustedCAFile: ca.CertFile}
	return etcdapi.Options{TLS: must(certs.ServerConfig(files, slog.New(slog.DiscardHandler)))}
}

func TestGRPCAndTheGatewayShareOneTLSPort(t *testing.T) {
	ca := certstest.NewCA(t)
	address := serveWith(t, secure(ca))
	for _, shown := range [][]certstest.Cert{{ca.Issue("alice")}, nil, {certstest.NewCA(t).Issue("alice")}} {
		welcome := len(shown) > 0 && shown[0].Leaf.CheckSignatureFrom(ca.Leaf) == nil
		conn := dialFrom(t, 1, address, grpc.WithTransportCredentials(credentials.NewTLS(ca.Client(shown...))))
		if err := get(t.Context(), conn, "a"); (err == nil) != welcome {
			t.Errorf("gRPC, welcome %v: %v", welcome, err)
		}
		browser := &http.Client{Transport: &http.Transport{TLSClientConfig: ca.Client(shown...), ForceAttemptHTTP2: true}}
		if code, text := post(browser, "https://"+address+"/v3/kv/range", `{"key":"YQ=="}`); (code == http.StatusOK) != welcome {
			t.Errorf("the gateway, welcome %v: %d %s", welcome, code, text)
		}
	}
	if get(t.Context(), dialFrom(t, 1, address), "a") == nil {
		t.Error("plain text was served")
	}
}

func TestConnectionsBeyondTheLimitAreToldWhy(t *testing.T) {
	address := serveWith(t, etcdapi.Options{Limits: quota.Limits{quota.Connections: 4}})
	var held []*grpc.ClientConn
	for _, host := range []byte{1, 1, 1, 2} {
		held = append(held, dialFrom(t, host, address))
		if err := get(t.Context(), held[len(held)-1], "a"); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "gRPC is told", func() bool { return limited(get(t.Context(), dialFrom(t, 3, address), "a"), "--max-connections") })
	eventually(t, "the gateway is told", func() bool {
		code, text := post(http.DefaultClient, "http://"+address+"/v3/kv/range", `{"key":"YQ=="}`)
		return code == http.StatusTooManyRequests && strings.Contains(text, "one address may have 3")
	})
	held[0].Close()
	next := dialFrom(t, 3, address)
	eventually(t, "a closed connection makes room", func() bool { return get(t.Context(), next, "a") == nil })
}

func openWatch(ctx context.Context, conn *grpc.ClientConn, key string) (pb.Watch_WatchClient, *pb.WatchResponse, error) {
	stream := must(pb.NewWatchClient(conn).Watch(ctx))
	response, err := addWatch(stream, key)
	return stream, response, err
}

func addWatch(stream pb.Watch_WatchClient, key string) (*pb.WatchResponse, error) {
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}})
	return stream.Recv() // has Send's error too
}

func TestOneAddressCannotTakeAllTheStreams(t *testing.T) {
	address := serveWith(t, etcdapi.Options{Limits: quota.Limits{quota.Streams: 8}})
	greedy := dialFrom(t, 1, address)
	ctx, release := context.WithCancel(t.Context())
	defer release()
	for i := range 7 {
		if _, _, err := openWatch(ctx, greedy, "a"); limited(err, "--max-streams") != (i == 6) {
			t.Fatalf("stream %d: %v", i, err)
		}
	}
	disguise := []string{"X-Forwarded-For", "10.0.0.1", "Grpc-Metadata-X-Forwarded-For", "10.0.0.2"}
	if code, text := post(http.DefaultClient, "http://"+address+"/v3/kv/range", `{"key":"YQ=="}`, disguise...); code != http.StatusTooManyRequests {
		t.Errorf("through the gateway: %d %s", code, text)
	}
	if err := get(t.Context(), dialFrom(t, 2, address), "a"); err != nil {
		t.Error("another address:", err)
	}
	release()
	eventually(t, "ended streams make room", func() bool { return get(t.Context(), greedy, "a") == nil })
}

func TestAWatchBeyondTheLimitIsRefusedAndItsStreamGoesOn(t *testing.T) {
	conn := dialFrom(t, 1, serveWith(t, etcdapi.Options{Limits: quota.Limits{quota.Watches: 4}}))
	ctx, release := context.WithCancel(t.Context())
	defer release()
	stream, large, _ := openWatch(ctx, conn, strings.Repeat("k", 2048))
	if r := must(addWatch(stream, "a")); large.Canceled || !strings.Contains(r.CancelReason, "--max-watches") {
		t.Fatal(large, r)
	}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: large.WatchId}}})
	must(stream.Recv())
	for i := range 4 {
		if r := must(addWatch(stream, "a")); r.Canceled != (i == 3) {
			t.Fatalf("watch %d: %v", i, r)
		}
	}
	release()
	eventually(t, "an ended stream makes room", func() bool {
		_, r, err := openWatch(t.Context(), conn, "a")
		return err == nil && !r.Canceled
	})
}

func TestResponsesThatAreNotReadCountAsBytesInFlight(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	const patience = 20 * time.Second // a read waits for room for as long as a write may take
	address := serveWith(t, etcdapi.Options{Limits: quota.Limits{quota.Bytes: 4 << 20}})
	other := dialFrom(t, 2, address)
	must(pb.NewKVClient(other).Put(t.Context(), &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1<<20)}))
	for range 8 { // responses that are read do not add up
		if err := get(t.Context(), other, "large"); err != nil {
			t.Fatal(err)
		}
	}
	deaf := dialFrom(t, 1, address, grpc.WithStaticStreamWindowSize(64<<10))
	ctx, release := context.WithCancel(t.Context())
	defer release()
	for i := range 2 { // one fits in the half that is for responses, and one overdraws
		call := must(deaf.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))
		_ = call.SendMsg(&pb.RangeRequest{Key: []byte("large")})
		if must(call.Header()) == nil {
			t.Fatalf("read %d: %v", i, call.RecvMsg(new(pb.RangeResponse)))
		}
	}
	began, third := time.Now(), make(chan error, 1)
	go func() { third <- get(ctx, deaf, "large") }()
	for waiting := true; waiting && time.Since(began) < 2*patience; time.Sleep(100 * time.Millisecond) {
		waiting = len(third) == 0
		if err := get(ctx, other, "large"); err != nil {
			t.Error("another address:", err)
		}
	}
	if len(third) == 0 {
		t.Fatal("a third read still waits")
	}
	if err := <-third; !limited(err, "--max-inflight-bytes") || time.Since(began) < patience {
		t.Errorf("a third read, after %v: %v", time.Since(began), err)
	}
	release()
	eventually(t, "dropped responses make room", func() bool { return get(t.Context(), deaf, "large") == nil })
}

func TestWritesThatWaitCountAsBytesInFlight(t *testing.T) {
	waiting := make(chan struct{})
	backend := apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: func(ctx context.Context, _ store.Proposal) (store.Result, error) {
		waiting <- struct{}{}
		<-ctx.Done()
		return store.Result{}, fmt.Errorf("%w: no leader", store.ErrRefused)
	}}
	kv := serveFaulty(t, backend, etcdapi.Options{Limits: quota.Limits{quota.Bytes: 1 << 20}}).kv()
	put := &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1<<20)}
	go kv.Put(t.Context(), put)
	<-waiting
	if err := failure(kv.Put(t.Context(), put)); !limited(err, "--max-inflight-bytes") {
		t.Error(err)
	}
}
