package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

// A fixture is a served node and the stock client.
type fixture struct {
	*clientv3.Client
	node    *apitest.Node
	server  *etcdapi.Server
	address string
}

func serve(t testing.TB) fixture {
	return serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t)}, etcdapi.Options{})
}

func serveFaulty(t testing.TB, backend apitest.Faulty, o etcdapi.Options) fixture {
	server, address := backend.Serve(t, backend, o)
	c := must(clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()}))
	t.Cleanup(func() { c.Close() })
	return fixture{c, backend.Node, server, address}
}

// kv and leases are the services without the stock client's retries.
func (f fixture) kv() pb.KVClient        { return pb.NewKVClient(f.ActiveConnection()) }
func (f fixture) leases() pb.LeaseClient { return pb.NewLeaseClient(f.ActiveConnection()) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func failure[T any](_ T, err error) error { return err }

func TestKeysAreWrittenAndReadNowAndInThePast(t *testing.T) {
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a", "1"))
	put := must(f.Put(ctx, "a", "2", clientv3.WithPrevKV()))
	if !proto.Equal(put.Header, &pb.ResponseHeader{ClusterId: 7, MemberId: 1, Revision: 3, RaftTerm: 1}) || string(put.PrevKv.Value) != "1" {
		t.Errorf("put: %v", put)
	}
	lost := must(f.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("a"), "=", 2)).
		Then(clientv3.OpPut("a", "3")).Else(clientv3.OpGet("a")).Commit())
	if lost.Succeeded || string(lost.Responses[0].GetResponseRange().Kvs[0].Value) != "2" {
		t.Errorf("a lost compare-and-set: %v", lost)
	}
	if deleted := must(f.Delete(ctx, "a")); deleted.Deleted != 1 || deleted.Header.Revision != 4 {
		t.Errorf("delete: %v", deleted)
	}
	must(f.Compact(ctx, 3))
	if past := must(f.Get(ctx, "a", clientv3.WithRev(3))); string(past.Kvs[0].Value) != "2" || past.Header.Revision != 4 {
		t.Errorf("a read at the compaction: %v", past)
	}
}

func TestBadRequestsGetEtcdsErrorsAndChangeNothing(t *testing.T) {
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a", ""))
	must(f.Compact(ctx, 2))
	must(f.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 60}))
	txn := func(ops ...clientv3.Op) error { return failure(f.Txn(ctx).Then(ops...).Commit()) }
	nested := func(ops ...clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, ops, nil) }
	putA, gets := clientv3.OpPut("a", ""), make([]clientv3.Op, 128)
	for i := range gets {
		gets[i] = clientv3.OpGet("a")
	}
	for i, c := range []struct{ got, want error }{
		{failure(f.Put(ctx, "", "")), rpctypes.ErrEmptyKey},
		{failure(f.Get(ctx, "")), rpctypes.ErrEmptyKey},
		{failure(f.Delete(ctx, "")), rpctypes.ErrEmptyKey},
		{failure(f.Put(ctx, "a", "v", clientv3.WithIgnoreValue())), rpctypes.ErrValueProvided},
		{failure(f.Put(ctx, "a", "", clientv3.WithIgnoreLease(), clientv3.WithLease(1))), rpctypes.ErrLeaseProvided},
		{failure(f.Put(ctx, "b", "", clientv3.WithIgnoreValue())), rpctypes.ErrKeyNotFound},
		{failure(f.Put(ctx, "a", "", clientv3.WithLease(2))), rpctypes.ErrLeaseNotFound},
		{failure(f.Put(ctx, "a", strings.Repeat("v", frontend.DefaultMaxRequestBytes))), rpctypes.ErrRequestTooLarge},
		{failure(f.Get(ctx, "a", clientv3.WithRev(1))), rpctypes.ErrCompacted},
		{failure(f.Get(ctx, "a", clientv3.WithRev(3))), rpctypes.ErrFutureRev},
		{failure(f.kv().Range(ctx, &pb.RangeRequest{Key: []byte("a"), SortOrder: 9})), rpctypes.ErrInvalidSortOption},
		{failure(f.Compact(ctx, 2)), rpctypes.ErrCompacted},
		{failure(f.Grant(ctx, 1<<40)), rpctypes.ErrLeaseTTLTooLarge},
		{failure(f.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1})), rpctypes.ErrLeaseExist},
		{failure(f.Revoke(ctx, 2)), rpctypes.ErrLeaseNotFound},
		{failure(f.kv().Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{{}}})), rpctypes.ErrKeyNotFound},
		{failure(f.MoveLeader(ctx, 99)), rpctypes.ErrBadLeaderTransferee},
		{txn(gets...), nil},
		{txn(nested(gets...)), rpctypes.ErrTooManyOps},
		{txn(clientv3.OpGet("a", clientv3.WithRev(1))), rpctypes.ErrCompacted},
		{txn(putA, clientv3.OpGet("a", clientv3.WithRev(3))), rpctypes.ErrFutureRev},
		{txn(putA, putA), rpctypes.ErrDuplicateKey},
		{txn(nested(putA, putA)), rpctypes.ErrDuplicateKey},
		{txn(nested(putA), nested(putA)), rpctypes.ErrDuplicateKey},
		{txn(putA, nested(clientv3.OpDelete("a", clientv3.WithPrefix()))), rpctypes.ErrDuplicateKey},
	} {
		if rpctypes.Error(c.got) != c.want {
			t.Errorf("case %d: got %v, want %v", i, c.got, c.want)
		}
	}
	if revision := f.node.History.Current().Revision(); revision != 2 {
		t.Errorf("the revision moved to %d", revision)
	}
	if err := txn(clientv3.OpTxn(nil, []clientv3.Op{putA}, []clientv3.Op{putA})); err != nil {
		t.Errorf("one key in both branches: %v", err)
	}
}

func TestReadsAskTheLeaderUnlessSerializable(t *testing.T) {
	node, ctx := apitest.NewNode(t), t.Context()
	// This node learns of one more write whenever it asks.
	f := serveFaulty(t, apitest.Faulty{
		Node:     node,
		OnSubmit: func(context.Context, store.Proposal) (store.Result, error) { return store.Result{}, store.ErrRefused },
		OnSync: func(ctx context.Context) error {
			return failure(node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("a")})}))
		},
	}, etcdapi.Options{})
	stale := clientv3.WithSerializable()
	for i, c := range []struct{ got, want int64 }{
		{must(f.Get(ctx, "a", stale)).Header.Revision, 1},
		{must(f.Get(ctx, "a")).Header.Revision, 2},
		{must(f.Get(ctx, "a", stale, clientv3.WithRev(3))).Header.Revision, 3},
		{must(f.Txn(ctx).Then(clientv3.OpGet("a", stale)).Commit()).Header.Revision, 3},
		{must(f.Txn(ctx).Then(clientv3.OpGet("a")).Commit()).Header.Revision, 4},
		{must(f.Txn(ctx).If(clientv3.Compare(clientv3.Version("a"), "=", 1)).Commit()).Header.Revision, 5},
		{must(f.Txn(ctx).Then(clientv3.OpGet("a", stale, clientv3.WithRev(6))).Commit()).Header.Revision, 6},
	} {
		if c.got != c.want {
			t.Errorf("read %d was at revision %d, want %d", i, c.got, c.want)
		}
	}
}

func TestARangeStreamAddsUpToTheRange(t *testing.T) {
	f, ctx := serve(t), t.Context()
	for i := range 9 {
		must(f.Put(ctx, fmt.Sprint("k", 9-i), strings.Repeat("v", 400<<10)))
	}
	for _, r := range []*pb.RangeRequest{
		{}, {Limit: 3}, {Limit: 9}, {Limit: 7, KeysOnly: true}, {CountOnly: true, Limit: 1},
		{Revision: 1}, {Revision: 6}, {SortTarget: pb.RangeRequest_CREATE, KeysOnly: true},
	} {
		r.Key, r.RangeEnd = []byte("k"), []byte("l")
		stream, merged := must(f.kv().RangeStream(ctx, r)), new(pb.RangeResponse)
		for merged.Header == nil {
			part := must(stream.Recv()).RangeResponse
			if proto.Size(part) > 2<<20 || part.Header == nil && (part.Count != 0 || part.More) {
				t.Errorf("%v: a part has %d bytes, or what only the last should", r, proto.Size(part))
			}
			proto.Merge(merged, part)
		}
		if failure(stream.Recv()) != io.EOF || !proto.Equal(merged, must(f.kv().Range(ctx, r))) {
			t.Errorf("%v: the stream and the range differ", r)
		}
	}
}

func TestRefusedIsSaidOnlyWhenItIsTrue(t *testing.T) {
	put := &pb.PutRequest{Key: []byte("a")}
	id := store.RequestID{Since: 1}
	failing := func(err error) fixture {
		return serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: func(ctx context.Context, _ store.Proposal) (store.Result, error) {
			<-ctx.Done()
			return store.Result{}, errors.Join(err, ctx.Err())
		}}, etcdapi.Options{WriteTimeout: time.Millisecond})
	}
	refusing, unsure, readOnly := failing(store.ErrRefused), failing(store.ErrUnknown), failing(errors.Join(store.ErrRefused, store.ErrReadOnly))
	ctx := t.Context()
	for i, err := range []error{
		failure(refusing.Put(ctx, "a", "")),
		failure(refusing.kv().Put(requestid.Attach(ctx, id, false), put)),
		failure(readOnly.Put(ctx, "a", "")),
		failure(unsure.kv().Put(metadata.AppendToOutgoingContext(ctx, requestid.IDKey, "nonsense"), put)),
	} {
		if !requestid.IsRefused(err) {
			t.Errorf("refusal %d: %v", i, err)
		}
	}
	for i, err := range []error{
		failure(unsure.kv().Put(ctx, put)),
		failure(refusing.kv().Put(requestid.Attach(ctx, id, true), put)),
		failure(refusing.kv().Put(metadata.AppendToOutgoingContext(ctx, requestid.IDKey, requestid.FormatID(id)), put)),
		failure(readOnly.kv().Put(requestid.Attach(ctx, id, true), put)),
		failure(refusing.leases().LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 1})),
	} {
		if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Errorf("unknown outcome %d: %v", i, err)
		}
	}
}

func TestAnOverloadedNodeSaysNothingOfEarlierCopies(t *testing.T) {
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		return store.Result{Refusal: store.Overloaded}, nil
	}}, etcdapi.Options{})
	ctx, id, put := t.Context(), store.RequestID{Since: 1}, &pb.PutRequest{Key: []byte("a")}
	if err := failure(f.kv().Put(requestid.Attach(ctx, id, false), put)); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("a first copy: %v", err)
	}
	for name, err := range map[string]error{
		"a repeat": failure(f.kv().Put(requestid.Attach(ctx, id, true), put)),
		"Resolve":  f.ActiveConnection().Invoke(ctx, requestid.ResolvePath, wrapperspb.String(requestid.FormatID(id)), new(wrapperspb.Int64Value)),
	} {
		if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnIDReusedForAnotherRequestDoesNoHarm(t *testing.T) {
	f, ctx := serve(t), requestid.Attach(t.Context(), store.RequestID{Since: 1}, true)
	must(f.Txn(ctx).If(clientv3.Compare(clientv3.Version("a"), "=", 1)).Then(clientv3.OpPut("a", "")).Commit())
	for _, err := range []error{failure(f.Put(ctx, "a", "")), failure(f.Delete(ctx, "a"))} {
		if status.Code(err) != codes.InvalidArgument {
			t.Errorf("got %v", err)
		}
	}
}

func TestALeaseIsKeptAliveAndThenExpires(t *testing.T) {
	f, ctx := serve(t), t.Context()
	id := must(f.Grant(ctx, 10)).ID
	must(f.Put(ctx, "a", "", clientv3.WithLease(id)))
	f.node.Pass(6500 * time.Millisecond)
	if left := must(f.TimeToLive(ctx, id, clientv3.WithAttachedKeys())); left.TTL != 3 || left.GrantedTTL != 10 || len(left.Keys) != 1 {
		t.Errorf("time to live: %+v", left)
	}
	if renewed := must(f.KeepAliveOnce(ctx, id)); renewed.TTL != 10 {
		t.Errorf("keep alive: %+v", renewed)
	}
	if f.node.Pass(10 * time.Second); len(must(f.Leases(ctx)).Leases) != 1 {
		t.Error("the lease was not renewed")
	}
	f.node.Pass(time.Second)
	if failure(f.KeepAliveOnce(ctx, id)) != rpctypes.ErrLeaseNotFound || must(f.TimeToLive(ctx, id)).TTL != -1 || must(f.Get(ctx, "a")).Count != 0 {
		t.Error("the lease outlived its time")
	}
}

// The leader decides each renewal at once, and its reply takes a second to come back.
func TestALateAnswerToAKeepAliveClaimsNoMoreThanTheLeaseHasLeft(t *testing.T) {
	t.Parallel()
	const delay = time.Second
	node, ctx := apitest.NewNode(t), t.Context()
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		v, err := node.Submit(ctx, p)
		if p.Command.Kind == store.KindRenew {
			time.Sleep(delay)
			node.Pass(delay)
		}
		return v, err
	}}, etcdapi.Options{})
	id := must(f.Grant(ctx, 10)).ID
	claimed := must(f.KeepAliveOnce(ctx, id)).TTL
	node.Pass(time.Duration(claimed) * time.Second)
	if claimed != 10 || len(must(f.Leases(ctx)).Leases) != 1 {
		t.Errorf("the holder was told of %d s more, and the lease did not last so long", claimed)
	}
	node.Pass(5 * time.Second)
	if len(must(f.Leases(ctx)).Leases) != 0 {
		t.Error("the lease outlived its margin")
	}
}

func TestKeepAlivesShareRenewals(t *testing.T) {
	t.Run("by default", func(t *testing.T) { shareRenewals(t, etcdapi.Options{}, 200*time.Millisecond) })
	t.Run("with no overlap", func(t *testing.T) { shareRenewals(t, etcdapi.Options{RenewalOverlap: time.Hour}, time.Hour) })
}

// shareRenewals allows one renewal in flight, and one more each time that overlap has passed.
func shareRenewals(t *testing.T, o etcdapi.Options, overlap time.Duration) {
	const streams, each = 4, 3000
	node, ctx := apitest.NewNode(t), t.Context()
	var inFlight, renewals atomic.Int32
	var began atomic.Pointer[time.Time]
	sent := make(chan struct{})
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		defer inFlight.Add(-1)
		renewals.Add(1)
		if n := inFlight.Add(1); time.Since(*began.Load()) < time.Duration(n-1)*overlap {
			t.Errorf("%d renewals are in flight after %v", n, time.Since(*began.Load()))
		}
		<-sent
		return node.Submit(ctx, p)
	}}, o)
	for id := range int64(each) {
		must(node.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindGrant, Lease: id, TTL: 10 * id}}))
	}
	var open []pb.Lease_LeaseKeepAliveClient
	began.Store(new(time.Now()))
	for range streams {
		stream := must(f.leases().LeaseKeepAlive(ctx))
		for id := range int64(each) {
			must(0, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		open = append(open, must(stream, stream.CloseSend()))
	}
	close(sent)
	for _, stream := range open {
		for id := range int64(each) {
			if r := must(stream.Recv()); r.ID != id || r.TTL != 10*id {
				t.Fatalf("answer %d is %v", id, r)
			}
		}
		if err := failure(stream.Recv()); err != io.EOF {
			t.Errorf("the stream ended with %v", err)
		}
	}
	if renewals.Load() > streams*each/2 {
		t.Errorf("%d keep-alives took %d commands", streams*each, renewals.Load())
	}
}

func TestStreamsEndWhenARequiredLeaderIsLostOrTheServerStops(t *testing.T) {
	f, ctx := serve(t), t.Context()
	open := func(ctx context.Context) pb.Lease_LeaseKeepAliveClient {
		stream := must(f.leases().LeaseKeepAlive(ctx))
		must(0, stream.Send(&pb.LeaseKeepAliveRequest{}))
		must(stream.Recv())
		return stream
	}
	strict, patient := open(clientv3.WithRequireLeader(ctx)), open(ctx)
	f.node.LoseLeader()
	for _, err := range []error{failure(strict.Recv()), failure(f.kv().Put(clientv3.WithRequireLeader(ctx), &pb.PutRequest{}))} {
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Errorf("requiring a leader got %v", err)
		}
	}
	silent := must(net.Dial("tcp", f.address))
	defer silent.Close()
	f.server.Stop(ctx)
	if err := failure(patient.Recv()); !errors.Is(err, rpctypes.ErrGRPCStopped) {
		t.Errorf("stopping ended a stream with %v", err)
	}
	if failure(silent.Read(make([]byte, 1))) == nil {
		t.Error("a silent connection outlived the server")
	}
}

func TestMaintenanceCallsAnswerOrAdvise(t *testing.T) {
	f, ctx := serve(t), t.Context()
	if s := must(f.Status(ctx, f.address)); !strings.HasPrefix(s.Version, "3.7.") || s.DbSize == 0 || s.Leader != s.Header.MemberId {
		t.Errorf("status: %v", s)
	}
	if members := must(f.MemberList(ctx)).Members; len(members) != 1 || members[0].ClientURLs[0] != "http://client" {
		t.Errorf("members: %v", members)
	}
	must(f.Put(ctx, "a", "1"))
	before := must(f.HashKV(ctx, f.address, 0)).Hash
	must(f.Put(ctx, "a", "2"))
	if must(f.HashKV(ctx, f.address, 2)).Hash != before || must(f.HashKV(ctx, f.address, 0)).Hash == before {
		t.Error("the hash does not follow the revision")
	}
	must(f.Defragment(ctx, f.address))
	must(f.AlarmList(ctx))
	if h := must(healthpb.NewHealthClient(f.ActiveConnection()).Check(ctx, nil)); h.Status != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("health: %v", h)
	}
	if err := failure(f.MemberAdd(ctx, []string{"http://127.0.0.1:1"})); status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), "cairn serve") {
		t.Errorf("adding a member: %v", err)
	}
}

func TestTheClientPortAlsoSpeaksJSON(t *testing.T) {
	f := serve(t)
	for _, c := range []struct {
		method, path, body string
		code               int
		want               string
	}{
		{"GET", "/version", "", 200, `"etcdcluster":"3.7.0"`},
		{"GET", "/health", "", 200, `"health":"true"`},
		{"POST", "/v3/kv/put", `{"key":"YQ==","value":"Yg=="}`, 200, `"revision":"2"`},
		{"POST", "/v3beta/kv/range", `{"key":"YQ=="}`, 200, `"mod_revision":"2"`},
		{"POST", "/v3/lease/keepalive", `{"ID":5}`, 200, `"ID":"5"`},
		{"POST", "/v3/kv/put", `{}`, 400, "etcdserver:keyisnotprovided"},
		{"POST", "/v3/kv/put", `{"key":`, 400, ""},
	} {
		response := must(http.DefaultClient.Do(must(http.NewRequest(c.method, "http://"+f.address+c.path, strings.NewReader(c.body)))))
		body := strings.ReplaceAll(string(must(io.ReadAll(response.Body))), " ", "")
		if response.Body.Close(); response.StatusCode != c.code || !strings.Contains(body, c.want) {
			t.Errorf("%s %s: %s %s", c.path, c.body, response.Status, body)
		}
	}
}

// FuzzTxn sends whatever parses as a transaction to a store that keeps the results.
func FuzzTxn(f *testing.F) {
	put := store.Put(&pb.PutRequest{Key: []byte("a"), Value: []byte("b"), PrevKv: true}).Txn
	all := store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}).Txn
	all.Success = append(all.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: put}})
	f.Add(must(proto.Marshal(put)))
	f.Add(must(proto.Marshal(all)))
	kv := serve(f).kv()
	f.Fuzz(func(t *testing.T, b []byte) {
		if r := new(pb.TxnRequest); proto.Unmarshal(b, r) == nil {
			if err := failure(kv.Txn(t.Context(), r)); status.Code(err) == codes.Unavailable || status.Code(err) == codes.Internal {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkPut is the API's own cost: a call over loopback with nothing to replicate.
func BenchmarkPut(b *testing.B) {
	kv, r := serve(b).kv(), &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 6700)}
	b.ReportAllocs()
	for b.Loop() {
		must(kv.Put(b.Context(), r))
	}
}

func TestASortTargetAloneSortsAscending(t *testing.T) {
	f, ctx := serve(t), t.Context()
	for _, key := range []string{"b", "c", "a"} {
		must(f.Put(ctx, key, ""))
	}
	var order string
	for _, kv := range must(f.kv().Range(ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte{0}, SortTarget: pb.RangeRequest_CREATE})).Kvs {
		order += string(kv.Key)
	}
	if order != "bca" {
		t.Errorf("the keys came as %s", order)
	}
}

// etcd 3.7 leaves the lease out, and 3.6 does not. Vitess's TryLock depends on it.
func TestAKeysOnlyRangeShowsLeases(t *testing.T) {
	f, ctx := serve(t), t.Context()
	lease := must(f.Grant(ctx, 60)).ID
	leased := must(f.Put(ctx, "a", "1", clientv3.WithLease(lease))).Header.Revision
	now := must(f.Get(ctx, "a", clientv3.WithKeysOnly())).Kvs
	inTxn := must(f.Txn(ctx).Then(clientv3.OpGet("a", clientv3.WithKeysOnly()), clientv3.OpPut("a", "2")).Commit()).Responses[0].GetResponseRange().Kvs
	stream := must(f.kv().RangeStream(ctx, &pb.RangeRequest{Key: []byte("a"), KeysOnly: true, Revision: leased}))
	for i, kv := range slices.Concat(now, inTxn, must(stream.Recv()).RangeResponse.Kvs) {
		if kv.Lease != int64(lease) || kv.Value != nil {
			t.Errorf("read %d: %v", i, kv)
		}
	}
}
