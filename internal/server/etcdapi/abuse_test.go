package etcdapi_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

func serveUsersWith(t *testing.T, o etcdapi.Options) fixture {
	node := populated(t)
	administer(node, enable)
	return serveFaulty(t, apitest.Faulty{Node: node}, o)
}

// nestedPuts returns a transaction with a level for each width, which puts keys under prefix.
func nestedPuts(prefix string, widths ...int) *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for i := range widths[0] {
		key := fmt.Sprintf("%s/%x", prefix, i)
		op := store.Put(putOf(key)).Txn.Success[0]
		if len(widths) > 1 {
			op.Request = &pb.RequestOp_RequestTxn{RequestTxn: nestedPuts(key, widths[1:]...)}
		}
		txn.Success = append(txn.Success, op)
	}
	return txn
}

// holdStreams opens watch streams until one is refused, and returns how many were not.
func holdStreams(ctx context.Context, conn *grpc.ClientConn) (held int) {
	for ; ; held++ {
		if _, _, err := openWatch(ctx, conn, "alice/"); err != nil {
			return held
		}
	}
}

func TestNeitherStrangersNorAUserShutOutAnotherUserAtTheSameAddress(t *testing.T) {
	const limit = 640
	f := serveUsersWith(t, etcdapi.Options{Limits: quota.Limits{quota.Streams: limit}})
	alice, anonymous := f.as("alice"), 0
	for _, host := range []byte{1, 2, 3, 1} {
		anonymous += holdStreams(t.Context(), dialFrom(t, host, f.address))
	}
	if anonymous > limit/10 {
		t.Errorf("strangers hold %d streams", anonymous)
	}
	if held := holdStreams(alice, dialFrom(t, 1, f.address)) + holdStreams(alice, dialFrom(t, 2, f.address)); held != limit*3/4 {
		t.Errorf("one user holds %d streams", held)
	}
	if err := failure(f.signedIn(t, "bob").Put(t.Context(), "bob/a", "")); err != nil {
		t.Error(err)
	}
	if code, text := post(http.DefaultClient, "http://"+f.address+"/v3/auth/authenticate", `{"name":"bob","password":"bob"}`); code != http.StatusOK {
		t.Errorf("signing in at the gateway: %d %s", code, text)
	}
}

// A proxy has one connection for all its callers.
func TestIdleStreamsStopNoSignInOnTheirOwnConnection(t *testing.T) {
	f := serveUsersWith(t, etcdapi.Options{Limits: quota.Limits{quota.Streams: 640}})
	shared := dialFrom(t, 1, f.address)
	holdStreams(t.Context(), shared)
	if err := failure(pb.NewAuthClient(shared).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "bob", Password: "bob"})); err != nil {
		t.Error(err)
	}
}

func TestFollowingTheClusterOnceTakesNothingFromOtherAnonymousCalls(t *testing.T) {
	f := serveUsersWith(t, etcdapi.Options{})
	conn := dialFrom(t, 1, f.address)
	for want := range int64(3) {
		stream := must(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, extension.FollowPath))
		if err := errors.Join(stream.SendMsg(wrapperspb.Bytes(append([]byte{extension.Version}, make([]byte, 1499)...))), stream.RecvMsg(new(wrapperspb.StringValue))); err != nil {
			t.Fatal(err)
		}
		if held := f.server.Usage()[quota.Streams].Held; held != want {
			t.Errorf("of %d such streams, %d are counted", want+1, held)
		}
	}
}

func TestConnectionsThatProveNothingMakeWayForOnesThatDo(t *testing.T) {
	f := serveUsersWith(t, etcdapi.Options{Limits: quota.Limits{quota.Connections: 8}})
	stream, _, _ := openWatch(f.as("alice"), f.ActiveConnection(), "alice/a")
	for i := range 30 {
		must(pb.NewAuthClient(dialFrom(t, byte(1+i%3), f.address)).AuthStatus(t.Context(), &pb.AuthStatusRequest{}))
	}
	must(f.signedIn(t, "alice").Put(t.Context(), "alice/a", ""))
	if r, err := stream.Recv(); err != nil || len(r.Events) != 1 {
		t.Errorf("the user who came first: %v, %v", r, err)
	}
}

// The requests are invalid, so an error about credentials shows that they were not looked at.
func TestAStrangersLargeRequestsAreSeldomDecoded(t *testing.T) {
	f := serveUsers(t)
	kv, invalid := pb.NewKVClient(dialFrom(t, 1, f.address)), &pb.PutRequest{Value: make([]byte, 1<<20)}
	if err := failure(kv.Put(t.Context(), invalid)); !errors.Is(err, rpctypes.ErrGRPCEmptyKey) {
		t.Error("the first gets etcd's error:", err)
	}
	eventually(t, "a flood is refused", func() bool { return errors.Is(failure(kv.Put(t.Context(), invalid)), rpctypes.ErrGRPCUserEmpty) })
	url, body := "http://"+f.address+"/v3/kv/put", `{"value":"`+strings.Repeat("a", 1<<20)+`"}`
	for token, want := range map[string]string{"forged": "invalid auth token", f.token("alice"): "key is not provided"} {
		if _, text := post(http.DefaultClient, url, body, "Authorization", token); !strings.Contains(text, want) {
			t.Errorf("got %s, want %s", text, want)
		}
	}
}

func TestANodeThatLagsCatchesUpBeforeItRefusesALargeRequest(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	var lagging atomic.Bool
	backend := apitest.Faulty{Node: node, OnSync: func(context.Context) error {
		if lagging.Swap(false) {
			administer(node, auth.Change{Op: auth.Disable})
		}
		return nil
	}}
	conn := dialFrom(t, 1, serveFaulty(t, backend, etcdapi.Options{MaxRequestBytes: 16 << 20}).address)
	lagging.Store(true)
	must(pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 8<<20)}))
}

func TestAStrangerCannotPileUpRefusals(t *testing.T) {
	stream, _, err := openWatch(t.Context(), dialFrom(t, 1, serveUsers(t).address), "a")
	for i := 0; i < 1000 && err == nil; i++ {
		_, err = addWatch(stream, "a")
	}
	if status.Code(err) != codes.Unavailable {
		t.Error(err)
	}
}

func TestTheGatewayChargesABodyAsItArrivesAndTimesItOut(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	f := serve(t)
	watch := must(http.Post("http://"+f.address+"/v3/watch", "", strings.NewReader(`{"create_request":{"key":"YQ=="}}`)))
	defer watch.Body.Close()
	conn := must(net.Dial("tcp", f.address))
	defer conn.Close()
	const sent = 100_000
	fmt.Fprintf(conn, "POST /v3/kv/put HTTP/1.1\r\nHost: a\r\nContent-Length: 3000000\r\n\r\n{\"key\":\"%s", strings.Repeat("a", sent))
	held := func() int64 { return f.server.Usage()[quota.Bytes].Held }
	eventually(t, "the body is charged", func() bool { return held() >= sent && held() < 4*sent })
	response := must(http.ReadResponse(bufio.NewReader(conn), nil))
	if text := string(must(io.ReadAll(response.Body))); response.StatusCode != http.StatusServiceUnavailable || held() >= sent {
		t.Errorf("%s %s, with %d bytes still charged", response.Status, text, held())
	}
	must(f.Put(t.Context(), "a", ""))
	for lines := bufio.NewScanner(watch.Body); !strings.Contains(lines.Text(), "events"); {
		if !lines.Scan() {
			t.Fatal("a watch that had sent all of its body ended too:", lines.Err())
		}
	}
}

func TestNestingDoesNotMultiplyTheOperationsWithoutBound(t *testing.T) {
	kv := serve(t).kv()
	must(kv.Txn(t.Context(), nestedPuts("a", 64, 64)))
	if err := failure(kv.Txn(t.Context(), nestedPuts("a", 42, 42, 42))); !errors.Is(err, rpctypes.ErrGRPCTooManyOps) {
		t.Error(err)
	}
}

func TestCostlyWritesWaitTheirTurnAndCheapOnesDoNot(t *testing.T) {
	keep := store.Put(&pb.PutRequest{Key: []byte("a"), IgnoreValue: true}).Txn
	for name, txn := range map[string]*pb.TxnRequest{"many puts": nestedPuts("a", 40, 40), "ignore_value": keep} {
		t.Run(name, func(t *testing.T) {
			const calls = 30
			node, arrived := apitest.NewNode(t), new(atomic.Int32)
			backend := apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
				if string(p.Command.Txn.Success[0].GetRequestPut().GetKey()) != "cheap" {
					arrived.Add(1)
					<-t.Context().Done()
				}
				return node.Submit(ctx, p)
			}}
			kv, ended := serveFaulty(t, backend, etcdapi.Options{WriteTimeout: 100 * time.Millisecond}).kv(), make(chan error, calls)
			for range calls {
				go func() { ended <- failure(kv.Txn(t.Context(), txn)) }()
			}
			eventually(t, "all are submitted or refused", func() bool { return int(arrived.Load())+len(ended) == calls })
			if n := arrived.Load(); n > calls/2 {
				t.Fatalf("%d were submitted at once", n)
			}
			if err := <-ended; !requestid.IsRefused(err) {
				t.Error("one that waited in vain:", err)
			}
			must(kv.Put(t.Context(), putOf("cheap")))
		})
	}
}

func TestAnswersToWritesThatAreNotReadDoNotPileUp(t *testing.T) {
	const limit, calls = 4 << 20, 20
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: limit}, WriteTimeout: time.Second})
	must(f.Put(t.Context(), "a", strings.Repeat("v", 1<<20)))
	deaf := dialFrom(t, 2, f.address, grpc.WithStaticStreamWindowSize(64<<10))
	var streams []grpc.ClientStream
	for range calls { // the requests are all let in before the first is answered
		streams = append(streams, must(deaf.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KV_Put_FullMethodName)))
	}
	for _, call := range streams {
		_ = call.SendMsg(&pb.PutRequest{Key: []byte("a"), IgnoreValue: true, PrevKv: true})
	}
	for _, call := range streams {
		must(call.Header())
	}
	if held := f.server.Usage()[quota.Bytes].Held; held > limit+1<<20 {
		t.Errorf("%d bytes are held", held)
	}
}

func TestGuessesAtAPasswordDoNotHoldUpItsOwner(t *testing.T) {
	const guesses = 1000
	var wrong atomic.Int32
	f := serveUsersWith(t, etcdapi.Options{ObserveDenial: func(auth.Denial) { wrong.Add(1) }})
	guesser := pb.NewAuthClient(dialFrom(t, 1, f.address))
	for range guesses {
		go guesser.Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "alice", Password: "guess"})
	}
	eventually(t, "the guesses arrive", func() bool { return f.server.Usage()[quota.Streams].Held+int64(wrong.Load()) >= guesses })
	f.token("alice")
	if n := wrong.Load(); n >= guesses/2 {
		t.Errorf("she waited for %d guesses", n)
	}
}

func TestAnExpiredTokenBeginsNothingOnAnOpenStream(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	f := serveUsersWith(t, etcdapi.Options{TokenTTL: 3 * time.Second})
	conn, alice := dialFrom(t, 1, f.address), f.as("alice")
	lease := must(pb.NewLeaseClient(conn).LeaseGrant(alice, &pb.LeaseGrantRequest{TTL: 600}))
	stream, first, err := openWatch(alice, conn, "alice/a")
	keepAlive := must(pb.NewLeaseClient(conn).LeaseKeepAlive(alice))
	renew := func() error {
		_ = keepAlive.Send(&pb.LeaseKeepAliveRequest{ID: lease.ID}) // Recv has its error too
		return failure(keepAlive.Recv())
	}
	if err := errors.Join(err, renew()); err != nil || first.Canceled {
		t.Fatal(first, err)
	}
	time.Sleep(5 * time.Second) // the token must go unused, so its expiry cannot be polled for
	if r := must(addWatch(stream, "alice/b")); !r.Canceled || !strings.Contains(r.CancelReason, "invalid auth token") {
		t.Error("a new watch:", r)
	}
	if err := renew(); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Error("a renewal:", err)
	}
	must(f.signedIn(t, "alice").Put(t.Context(), "alice/a", ""))
	if r, err := stream.Recv(); err != nil || len(r.Events) != 1 {
		t.Errorf("the old watch: %v, %v", r, err)
	}
}

func TestSpacesDoNotGetAStrangersLargeJSONDecoded(t *testing.T) {
	signIn := strings.Repeat(" ", 16<<10) + `{"name":"bob","password":"bob"}`
	if code, text := post(http.DefaultClient, "http://"+serveUsers(t).address+"/v3/auth/authenticate", signIn); code == http.StatusOK {
		t.Error(text)
	}
}

func TestOnlyAFewConnectionsMayHoldLongHeaders(t *testing.T) {
	const connections, kept = 100, 64
	var continued bytes.Buffer
	framer := http2.NewFramer(&continued, nil)
	_ = framer.WriteSettings() // a buffer takes everything
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: bytes.Repeat([]byte{0x80 | 21}, 1800)})
	long := strings.Repeat("a:\r\n", 1000)
	for name, request := range map[string]string{
		"unfinished, over HTTP/2": http2.ClientPreface + continued.String(),
		"unfinished, over HTTP/1": "GET / HTTP/1.1\r\n" + long,
		"of a call that lasts":    fmt.Sprintf("POST /v3/watch HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", long, len(watchOfA), watchOfA),
	} {
		t.Run(name, func(t *testing.T) {
			f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Connections: 1000}})
			modest := f.watchJSON(t.Context(), &http.Client{Transport: new(http.Transport)}, "", http.Header{"Cookie": {strings.Repeat("a", 10_000)}})
			ended := make(chan struct{}, connections)
			for range connections {
				conn := must(net.Dial("tcp", f.address))
				defer conn.Close()
				must(io.WriteString(conn, request))
				go func() {
					_, _ = io.Copy(io.Discard, conn)
					ended <- struct{}{}
				}()
			}
			// Some may come in at the same moment, and each take the same place.
			eventually(t, "the oldest are closed", func() bool { return len(ended) >= (connections-kept)/2 })
			if len(ended) == connections && strings.HasPrefix(name, "of a call") {
				t.Error("all were closed")
			}
			must(f.Put(t.Context(), "a", ""))
			if line, err := modest.ReadString('\n'); err != nil {
				t.Error("a watch with modest headers:", line, err)
			}
		})
	}
}

// accountOfAddress returns the account of 127.0.0.1 on a node that has users, which it serves.
func accountOfAddress(t *testing.T) (fixture, *quota.Account) {
	node, accounts := populated(t), make(chan *quota.Account, 1)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindTxn {
			accounts <- grpcserver.CallOf(ctx).Account()
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	must(f.Put(t.Context(), "a", ""))
	administer(node, enable)
	return f, <-accounts
}

func TestAGuessLeavesTheLineSoonAfterItsCaller(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Parallel()
	f, account := accountOfAddress(t)
	defer must(account.Begin(t.Context(), quota.Hashing, math.MaxInt64))() // as a long line of guesses would
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if failure(pb.NewAuthClient(f.ActiveConnection()).Authenticate(brief, &pb.AuthenticateRequest{Name: "alice", Password: "guess"})) == nil {
		t.Error("it was let in")
	}
	eventually(t, "the guess has gone", func() bool { return f.server.Usage()[quota.Streams].Held == 0 })
}
