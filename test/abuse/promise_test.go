package abuse

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// serveAll makes so many calls, some at a time, and fails the test unless all succeed.
func (g target) serveAll(calls, atOnce int, call func(i int) error) {
	var all errgroup.Group
	var failures atomic.Int64
	all.SetLimit(atOnce)
	began := time.Now()
	for i := range calls {
		all.Go(func() error {
			err := call(i)
			if err != nil {
				failures.Add(1)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		g.t.Errorf("%d of %d calls failed, the first with: %v", failures.Load(), calls, err)
	}
	_, resident := g.usage()
	g.t.Logf("%d calls took %v, and the leader has %d MiB", calls, time.Since(began).Round(time.Millisecond), resident>>20)
}

func TestListsThatDoNotFitTogetherWait(t *testing.T) {
	valueBytes := sized(8<<10, 256)
	g := start(t, false, "--memory-bytes", "2GiB", "--max-inflight-bytes", fmt.Sprint(sized(0, 8<<20)))
	kv, ctx, leaf := pb.NewKVClient(g.dial()), clustertest.Context(t), puts(&pb.PutRequest{Value: make([]byte, valueBytes)})
	for range 32 {
		must(kv.Txn(ctx, nest(leaf, 128)))
	}
	g.serveAll(32, 16, func(int) error {
		list, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("mallory/"), RangeEnd: []byte("mallory0")})
		if err == nil && len(list.Kvs) != 4096 {
			return fmt.Errorf("got %d keys", len(list.Kvs))
		}
		return err
	})
}

func TestListsThatAreNeverReadMakeWay(t *testing.T) {
	g := start(t, false, "--max-inflight-bytes", "16MiB", "--memory-bytes", "2GiB")
	g.fill(1, &pb.PutRequest{Value: make([]byte, 256)})
	list := &pb.RangeRequest{Key: []byte("mallory/"), RangeEnd: []byte("mallory0")}
	request := must(proto.Marshal(list))
	for host := range byte(2) {
		c := newRawClient(must(g.dialFrom(2 + host))) // which never widens a window
		for range 6 {
			c.call(pb.KV_Range_FullMethodName, len(request), request)
		}
	}
	g.withstand(func(context.Context) {})
	kv := pb.NewKVClient(g.dial())
	g.serveAll(1, 1, func(int) error { return errorOf(kv.Range(t.Context(), list)) })
}

func TestPutsThatDoNotFitTogetherWait(t *testing.T) {
	g := start(t, false, "--memory-bytes", "2GiB")
	kv, ctx, value := pb.NewKVClient(g.dial()), clustertest.Context(t), make([]byte, 1<<20)
	g.serveAll(600, 600, func(i int) error {
		return errorOf(kv.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, i%50), Value: value}))
	})
}

func TestAFleetSignsInThroughAProxy(t *testing.T) {
	const fleet = 12_000
	g := start(t, true, "--memory-bytes", "2GiB").behindProxy()
	ctx, clients := clustertest.Context(t), make([]pb.AuthClient, 100)
	signedIn := must(pb.NewAuthClient(g.dial()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: "root"}))
	root := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, signedIn.Token)
	hash := base64.StdEncoding.EncodeToString(must(bcrypt.GenerateFromPassword([]byte("password"), bcrypt.DefaultCost)))
	for i := range clients {
		clients[i] = pb.NewAuthClient(g.dial())
		must(clients[i].UserAdd(root, &pb.AuthUserAddRequest{Name: fmt.Sprint(i), HashedPassword: hash}))
	}
	var started sync.WaitGroup
	started.Add(fleet)
	g.serveAll(fleet, fleet, func(i int) error {
		started.Done()
		started.Wait()
		i %= len(clients)
		return errorOf(clients[i].Authenticate(ctx, &pb.AuthenticateRequest{Name: fmt.Sprint(i), Password: "password"}))
	})
}

func TestIdleStreamsWithoutATokenBehindAProxy(t *testing.T) {
	g := start(t, true, "--memory-bytes", "2GiB", "--max-streams", fmt.Sprint(sized(0, 400))).behindProxy()
	for range 6 {
		watch := pb.NewWatchClient(g.dial())
		for range sized(5000, 100) {
			// The proxy opens a stream to a node when it has something to say.
			_ = must(watch.Watch(t.Context())).Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{}})
		}
	}
	g.withstand(func(context.Context) {})
}

func TestGuessedPasswordsBehindAProxy(t *testing.T) {
	g := start(t, true).behindProxy()
	auth := pb.NewAuthClient(g.dial())
	g.withstand(func(ctx context.Context) {
		g.repeat(ctx, 5000, func() error {
			return errorOf(auth.Authenticate(ctx, &pb.AuthenticateRequest{Name: "bystander", Password: "guess"}))
		})
	})
}

func TestAFleetAtOneAddressSignsInBesideAGuesser(t *testing.T) {
	g := start(t, true)
	guesser := pb.NewAuthClient(must(grpc.NewClient(g.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return g.dialFrom(2) }))))
	fleet := pb.NewAuthClient(g.dial())
	g.withstand(func(ctx context.Context) {
		var guessing sync.WaitGroup
		defer guessing.Wait()
		guessing.Go(func() {
			g.repeat(ctx, 100, func() error {
				return errorOf(guesser.Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: "guess"}))
			})
		})
		g.serveAll(12_000, 12_000, func(int) error {
			return errorOf(fleet.Authenticate(ctx, &pb.AuthenticateRequest{Name: "bystander", Password: "bystander"}))
		})
	})
}

// Each transaction is small, and yet takes the leader a tenth of a millisecond.
func TestManySmallTransactions(t *testing.T) {
	g := start(t, true)
	g.fill(1, &pb.PutRequest{})
	txn := nest(puts(&pb.PutRequest{}), 7)
	txn.Compare = []*pb.Compare{{Key: []byte("mallory/"), RangeEnd: []byte("mallory/00c00"), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER}}
	g.floodWith(20_000, txn)
}

func TestManySmallTransactionsBehindAProxy(t *testing.T) {
	start(t, true).behindProxy().floodWith(20_000, nest(puts(&pb.PutRequest{}), 8))
}

func TestRequestIDsThatCollide(t *testing.T) {
	// These fall on 16 neighbouring places in a table of 16,384 that hashes them without a key.
	var ids []requestid.ID
	for id, i := (requestid.ID{Since: 1}), uint64(0); len(ids) < 40_000; i++ {
		binary.LittleEndian.PutUint64(id.Nonce[:], i)
		if xxhash.Sum64(id.Nonce[:])%16384 < 16 {
			ids = append(ids, id)
		}
	}
	g := start(t, true)
	conn := g.dial()
	var next atomic.Int64
	g.withstand(func(ctx context.Context) {
		ctx = g.mallory(ctx)
		g.repeat(ctx, 20_000, func() error {
			id := requestid.FormatID(ids[int(next.Add(1))%len(ids)])
			return conn.Invoke(ctx, requestid.ResolvePath, wrapperspb.String(id), new(wrapperspb.Int64Value))
		})
	})
}

func TestHeadersThatAreNeverFinished(t *testing.T) {
	g := start(t, true, "--memory-bytes", "2GiB")
	g.residentBytesMax = 768 << 20
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := range 1500 {
		_ = encoder.WriteField(hpack.HeaderField{Name: "a", Value: fmt.Sprintf("%09d", i), Sensitive: true})
	}
	parts := slices.Collect(slices.Chunk(block.Bytes(), 16<<10))
	var open sync.WaitGroup
	for i := range 12_400 {
		c := newRawClient(must(g.dialFrom(byte(2 + i%4))))
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: parts[0]})
		for _, part := range parts[1:] {
			_ = c.WriteContinuation(1, false, part)
		}
		open.Go(func() { <-c.closed })
	}
	g.withstand(func(context.Context) {})
	closed := make(chan struct{})
	go func() { open.Wait(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(15 * time.Second):
		t.Error("the connections were not timed out")
	}
}

func TestHTTP1HeadersThatAreNeverFinished(t *testing.T) {
	g := start(t, true, "--memory-bytes", "2GiB")
	g.residentBytesMax = 768 << 20
	request := []byte("POST /v3/kv/put HTTP/1.1\r\n")
	for i := range 8000 {
		request = fmt.Appendf(request, "%x:\r\n", i)
	}
	for i := range 2000 {
		_, _ = must(g.dialFrom(byte(2 + i%4))).Write(request) // the node may hang up
	}
	g.withstand(func(context.Context) {})
}
