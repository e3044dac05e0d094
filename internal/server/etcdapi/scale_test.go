package etcdapi_test

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// serveKeys serves that many keys of that size, under a limit on bytes in flight.
func serveKeys(t *testing.T, keys, valueBytes int, limit int64) fixture {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{Limits: quota.Limits{quota.Bytes: limit}})
	for i := range keys {
		must(f.kv().Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, valueBytes)}))
	}
	return f
}

func (f fixture) inFlight() int64 { return f.server.Usage()[quota.Bytes].Held }

func TestAHugeResponseIsRefusedBeforeItIsBuilt(t *testing.T) {
	f := serveKeys(t, 1000, 1, 4<<20)
	repeat := func(op clientv3.Op) (ops []clientv3.Op) {
		for range 60 {
			ops = append(ops, op)
		}
		return ops
	}
	everything := repeat(clientv3.OpTxn(nil, repeat(clientv3.OpGet("k", clientv3.WithPrefix())), nil)) // 3.6 million keys
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := failure(f.Txn(t.Context()).Then(everything...).Commit()); !limited(err, "--max-inflight-bytes") {
		t.Error("a read:", err)
	}
	err := failure(f.Txn(t.Context()).Then(append(everything, clientv3.OpPut("a", ""))...).Commit())
	if revision, _ := requestid.AppliedAt(err); revision != f.node.History.Current().Revision() {
		t.Error("a write, which has been applied:", err)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 64<<20 {
		t.Errorf("refusing took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
	if u := f.server.Usage()[quota.Bytes]; u.Held != 0 || u.Refusals != 2 {
		t.Errorf("afterwards: %+v", u)
	}
}

func TestARangeThatIsTooLargeCanBeReadInOtherWays(t *testing.T) {
	f, ctx := serveKeys(t, 64, 256<<10, 8<<20), t.Context()
	if err := failure(f.Get(ctx, "k", clientv3.WithPrefix())); !limited(err, "RangeStream") {
		t.Error("whole:", err)
	}
	for i, way := range [][]clientv3.OpOption{{clientv3.WithKeysOnly()}, {clientv3.WithLimit(8)}, clientv3.WithLastCreate()} {
		if r, err := f.Get(ctx, "k", append(way, clientv3.WithPrefix())...); err != nil || r.Count != 64 {
			t.Errorf("way %d: %v", i, err)
		}
	}
	stream := must(f.kv().RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}))
	for keys := 0; keys < 64; {
		keys += len(must(stream.Recv()).RangeResponse.Kvs)
	}
}

func TestJSONThatIsNotReadCountsAsBytesInFlight(t *testing.T) {
	f := serveKeys(t, 24, 1<<20, 64<<20)
	deaf := must(net.Dial("tcp", f.address))
	defer deaf.Close()
	const body = `{"key":"aw==","range_end":"bA=="}`
	fmt.Fprintf(deaf, "POST /v3/kv/range HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	must(deaf.Read(make([]byte, 1)))
	if f.inFlight() < 32<<20 {
		t.Errorf("%d bytes are in flight", f.inFlight())
	}
	deaf.Close()
	eventually(t, "a dropped response makes room", func() bool { return f.inFlight() == 0 })
}

func TestValuesAreChargedBeforeTheyAreLoadedAndCallsWaitForRoom(t *testing.T) {
	const calls, limit = 12, 4 << 20
	get := &pb.RangeRequest{Key: []byte("e/1")}
	gets := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}
	isSet := []*pb.Compare{{Key: get.Key, Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{}}}
	election := &v3electionpb.LeaderRequest{Name: []byte("e")}
	for name, c := range map[string]struct {
		valueBytes    int64
		path          string
		request, into proto.Message
	}{
		"a read":             {1 << 20, pb.KV_Range_FullMethodName, get, new(pb.RangeResponse)},
		"a small read":       {20 << 10, pb.KV_Range_FullMethodName, get, new(pb.RangeResponse)},
		"a streamed read":    {1 << 20, pb.KV_RangeStream_FullMethodName, get, new(pb.RangeStreamResponse)},
		"a compare":          {1 << 20, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: isSet}, new(pb.TxnResponse)},
		"a write that reads": {1 << 20, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: gets, Failure: store.Put(putOf("a")).Txn.Success}, new(pb.TxnResponse)},
		"a nested compare": {1 << 20, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: isSet}}},
		}}, new(pb.TxnResponse)},
		"a leader":    {1 << 20, v3electionpb.Election_Leader_FullMethodName, election, new(v3electionpb.LeaderResponse)},
		"an observer": {1 << 20, v3electionpb.Election_Observe_FullMethodName, election, new(v3electionpb.LeaderResponse)},
	} {
		t.Run(name, func(t *testing.T) {
			n, answer := historytest.Start(t, historytest.Options{RecentBytes: 1}), make(chan struct{})
			n.Put("e/1", strings.Repeat("v", int(c.valueBytes)))
			n.Bucket.Disturb(func() error { <-answer; return nil })
			n.Restart()
			f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{
				Limits: quota.Limits{quota.Bytes: limit}, WriteTimeout: time.Minute,
			})
			var all sync.WaitGroup
			for range calls {
				all.Go(func() { // observers stay, and must leave room for the others
					call := must(f.ActiveConnection().NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, c.path))
					_ = call.SendMsg(c.request) // RecvMsg has its error too
					if err := call.RecvMsg(proto.Clone(c.into)); err != nil {
						t.Error(err)
					}
				})
			}
			eventually(t, "a value is being loaded", func() bool { return n.History.ValueStats().FromBucket > 0 })
			if loading, held := n.History.ValueStats().FromBucket*c.valueBytes, f.inFlight(); held < loading || loading > limit {
				t.Errorf("%d bytes are being loaded, and %d are charged", loading, held)
			}
			close(answer)
			all.Wait()
			eventually(t, "the room is given back", func() bool { return f.inFlight() < 4<<10 })
		})
	}
}

func TestAProclamationThatIsNotReadCountsAsBytesInFlight(t *testing.T) {
	f := serve(t)
	deaf := dialFrom(t, 1, f.address, grpc.WithStaticStreamWindowSize(64<<10))
	must(v3electionpb.NewElectionClient(deaf).Observe(t.Context(), &v3electionpb.LeaderRequest{Name: []byte("e")}))
	eventually(t, "the observer waits", func() bool { return f.node.Watchers() == 1 })
	must(f.node.Submit(t.Context(), store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("e/1"), Value: make([]byte, 1<<20)})}))
	eventually(t, "the value is charged", func() bool { return f.inFlight() >= 1<<20 })
}

func TestATransactionThatWaitsIsChargedForItsDecodedSize(t *testing.T) {
	waiting := make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: func(ctx context.Context, _ store.Proposal) (store.Result, error) {
		close(waiting)
		<-ctx.Done()
		return store.Result{}, store.ErrRefused
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	txn := nestedPuts("a", 100)
	go f.kv().Txn(t.Context(), txn)
	if <-waiting; f.inFlight() < 10*int64(proto.Size(txn)) {
		t.Errorf("%d bytes are charged for %d on the wire", f.inFlight(), proto.Size(txn))
	}
}

func TestShortPagesOfThePastTakeTurns(t *testing.T) {
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	past := n.Put("a", "")
	n.Delete("a", "")
	n.Restart()
	accounts := make(chan *quota.Account, 100)
	node := apitest.NewNodeOver(t, nil, n.History)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if _, isCall := metadata.FromIncomingContext(ctx); isCall {
			accounts <- grpcserver.CallOf(ctx).Account()
		}
		return nil
	}}, etcdapi.Options{})
	ctx, page := metadata.AppendToOutgoingContext(t.Context(), "is", "call"), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Limit: 1, Revision: past}
	must(f.kv().Range(ctx, page))
	defer must((<-accounts).Begin(ctx, quota.ReadingPast, math.MaxInt64))() // all its turns

	for name, read := range map[string]func(context.Context) error{
		"a page": func(ctx context.Context) error { return failure(f.kv().Range(ctx, page)) },
		"a stream": func(ctx context.Context) error {
			stream, err := f.kv().RangeStream(ctx, page)
			if err != nil {
				return err
			}
			return failure(stream.Recv())
		},
	} {
		brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		if read(brief) == nil {
			t.Error(name, "did not wait")
		}
	}
	must(f.kv().Range(ctx, &pb.RangeRequest{Key: []byte("a"), Revision: past}))
}

func TestJSONThatIsNotReadShutsNobodyElseOut(t *testing.T) {
	f := serveKeys(t, 3, 1<<20, 8<<20)
	const body = `{"key":"aw==","range_end":"bA=="}`
	for i, want := range []int{http.StatusOK, http.StatusTooManyRequests} {
		browser := overHTTP2(t)
		browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
		response := must(browser.Post("http://"+f.address+"/v3/kv/range", "", strings.NewReader(body)))
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("list %d: %s", i, response.Status)
		}
	}
	if err := get(t.Context(), dialFrom(t, 2, f.address), "k0"); err != nil {
		t.Error("another address:", err)
	}
}

// To say "timed out" would hide a refusal, and to take the room of writes would hide their outcomes.
func TestAJSONTransactionIsRefusedAsAListIsUnlessItWrote(t *testing.T) {
	const list = `{"request_range":{"key":"aw==","range_end":"bA=="}}`
	for ops, want := range map[string]int{
		list: http.StatusTooManyRequests,
		`{"request_txn":{"success":[` + list + `]}}`:                           http.StatusTooManyRequests,
		list + `,{"request_txn":{"success":[{"request_put":{"key":"YQ=="}}]}}`: http.StatusConflict,
	} {
		f, browser := serveKeys(t, 3, 1<<20, 8<<20), overHTTP2(t)
		browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
		defer must(browser.Post("http://"+f.address+"/v3/kv/range", "", strings.NewReader(`{"key":"aw==","range_end":"bA=="}`))).Body.Close()
		if code, text := post(http.DefaultClient, "http://"+f.address+"/v3/kv/txn", `{"success":[`+ops+`]}`); code != want {
			t.Errorf("%s: %d %.200s", ops, code, text)
		}
		if want == http.StatusConflict { // but under an id it is safe to ask again
			id := requestid.FormatID(requestID(1))
			code, text := post(http.DefaultClient, "http://"+f.address+"/v3/kv/txn", `{"success":[`+ops+`]}`, "Grpc-Metadata-"+requestid.IDKey, id)
			if code != http.StatusServiceUnavailable || !strings.Contains(text, "applied at revision") {
				t.Errorf("with an id: %d %.200s", code, text)
			}
		}
	}
}

func TestAJSONTransactionWithAnIDIsInvitedToAskAgainForAResponseThatFoundNoRoom(t *testing.T) {
	f, browser := serveKeys(t, 3, 1<<20, 8<<20), overHTTP2(t)
	browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	defer must(browser.Post("http://"+f.address+"/v3/kv/range", "", strings.NewReader(`{"key":"aw==","range_end":"bA=="}`))).Body.Close()
	txn := `{"success":[{"request_range":{"key":"aw==","range_end":"bA=="}},{"request_put":{"key":"YQ=="}}]}`
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+f.address+"/v3/kv/txn", strings.NewReader(txn)))
	request.Header.Set("Grpc-Metadata-"+requestid.IDKey, requestid.FormatID(requestID(1)))
	response := must(http.DefaultClient.Do(request))
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s", response.Status)
	}
}

func TestAJSONTransactionWhoseResponseFindsNoRoomIsToldWhetherItWrote(t *testing.T) {
	const list = `{"request_range":{"key":"aw==","range_end":"bA=="}}`
	for op, want := range map[string]string{
		`{"request_put":{"key":"YQ=="}}`:          `"cairn: applied at revision 5,`,
		`{"request_delete_range":{"key":"YQ=="}}`: `"cairn: too many bytes in flight`,
	} {
		f, browser := serveKeys(t, 3, 1<<20, 8<<20), overHTTP2(t)
		browser.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
		defer must(browser.Post("http://"+f.address+"/v3/kv/range", "", strings.NewReader(`{"key":"aw==","range_end":"bA=="}`))).Body.Close()
		if code, text := post(http.DefaultClient, "http://"+f.address+"/v3/kv/txn", `{"success":[`+list+`,`+op+`]}`); !strings.Contains(text, want) {
			t.Errorf("%s: %d %.200s", op, code, text)
		}
	}
}

// At a proxy, every response is like the first.
func TestUnreadResponsesOfAFewKibibytesCountAsBytesInFlight(t *testing.T) {
	const calls, size = 20, 20 << 10
	for path, request := range map[string]string{
		pb.Lease_LeaseTimeToLive_FullMethodName: "\x00\x00\x00\x00\x04\x08\x01\x10\x01", // lease 1, with its keys
		"/v3/kv/range":                          `{"key":"aw==","range_end":"bA=="}`,
	} {
		f := serveKeys(t, 0, 0, 64<<20)
		must(pb.NewLeaseClient(f.ActiveConnection()).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 3600}))
		must(f.Put(t.Context(), strings.Repeat("k", size), "", clientv3.WithLease(1)))
		deaf := overHTTP2(t)
		deaf.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
		kind := "application/grpc"
		if strings.HasPrefix(path, "/v3/") {
			kind = "application/json"
		}
		for range calls {
			defer must(deaf.Post("http://"+f.address+path, kind, strings.NewReader(request))).Body.Close()
		}
		if f.inFlight() < calls*size {
			t.Errorf("%s: %d bytes are in flight", path, f.inFlight())
		}
	}
}
