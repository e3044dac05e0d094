package etcdapi_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
)

func tooMany(err error) bool { return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) }

func TestInAnOverloadANodeRefusesOnlyTheFloodsNewWrites(t *testing.T) {
	node := apitest.NewNode(t)
	f := serveFaulty(t, node.Swamped(), etcdapi.Options{WriteTimeout: time.Hour})
	apitest.Flood(t, func(ctx context.Context) error { return failure(f.kv().Put(ctx, putOf(apitest.FloodKey))) })
	for name, write := range map[string]func(context.Context) error{
		"a large put":   func(ctx context.Context) error { return failure(f.kv().Put(ctx, putOf(strings.Repeat("a", 20<<10)))) },
		"a transaction": func(ctx context.Context) error { return failure(f.kv().Txn(ctx, store.Put(putOf("a")).Txn)) },
		"a deletion": func(ctx context.Context) error {
			return failure(f.kv().DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a")}))
		},
	} {
		eventually(t, name+" is refused", func() bool { return apitest.IsRefusedAtOnce(t, write) })
	}

	read := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}}}}
	named := metadata.AppendToOutgoingContext(t.Context(), frontend.ClientKey, "10.0.0.1")
	for name, err := range map[string]error{
		"a read":                            failure(f.kv().Txn(f.Ctx(), read)),
		"a bystander":                       failure(pb.NewKVClient(dialFrom(t, 2, f.address)).Put(t.Context(), putOf("a"))),
		"a bystander behind the same proxy": failure(f.kv().Put(named, putOf("a"))),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	id := requestid.FormatID(requestid.ID{Since: node.History.Current().Revision(), Nonce: [16]byte{1}})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := failure(f.kv().Put(metadata.AppendToOutgoingContext(brief, requestid.IDKey, id, requestid.RepeatKey, "true"), putOf("a"))); tooMany(err) {
		t.Error("a repeat:", err)
	}
}

func TestAUserIsServedThoughAnotherAtItsAddressFloods(t *testing.T) {
	node := populated(t)
	administer(node, enable)
	f := serveFaulty(t, node.Swamped(), etcdapi.Options{WriteTimeout: time.Hour})
	root, _ := metadata.FromOutgoingContext(f.as("root"))
	bob := f.as("bob")
	apitest.Flood(t, func(ctx context.Context) error {
		return failure(f.kv().Put(metadata.NewOutgoingContext(ctx, root), putOf(apitest.FloodKey)))
	})
	for range 20 {
		must(f.kv().Put(bob, putOf("bob/a")))
	}
}

func TestAWriteThatWaitsUntilItsDeadlineWhileNoneIsServedIsNotOneTooManyAndIsNeverSubmitted(t *testing.T) {
	const calls = quota.PatientWritesMax
	node := apitest.NewNode(t)
	var submitted atomic.Int32
	held, release := context.WithCancel(t.Context())
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if string(p.Command.Txn.Success[0].GetRequestPut().Key) == "late" {
			submitted.Add(1)
		}
		<-held.Done()
		return node.Submit(ctx, p)
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	for range calls {
		go f.kv().Put(t.Context(), putOf("early"))
	}
	eventually(t, "writes wait", func() bool {
		return f.server.QueueStats().Waiting > calls/3 && f.server.Usage()[quota.Streams].Held == calls
	})
	eventually(t, "it is refused in time", func() bool { // which on a busy machine may take several tries
		brief, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		err := failure(f.kv().Put(brief, putOf("late")))
		if !requestid.IsRefused(err) && status.Code(err) != codes.DeadlineExceeded {
			t.Fatal(err)
		}
		return requestid.IsRefused(err)
	})
	eventually(t, "the node has let go of it", func() bool { return f.server.Usage()[quota.Streams].Held <= calls })
	release()
	eventually(t, "all are answered", func() bool { return f.server.Usage()[quota.Streams].Held == 0 })
	if submitted.Load() > 0 {
		t.Error("it was submitted")
	}
}

func TestAWriteThatWaitsUntilItsDeadlineBehindOthersIsOneTooMany(t *testing.T) {
	t.Parallel()
	const callers = 3000
	node, turn := apitest.NewNode(t), make(chan struct{}, 1)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		select {
		case turn <- struct{}{}:
			time.Sleep(20 * time.Millisecond)
			<-turn
		case <-t.Context().Done():
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	for range callers {
		go func() {
			for t.Context().Err() == nil {
				_, _ = f.kv().Put(t.Context(), putOf("patient"))
			}
		}()
	}
	eventually(t, "writes wait", func() bool { return f.server.QueueStats().Waiting > callers/3 })
	eventually(t, "it is told so", func() bool {
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		return tooMany(failure(f.kv().Put(brief, putOf("late"))))
	})
}

func TestAWriteTakesItsCallerItsCostAndItsTimeToTheLeader(t *testing.T) {
	node, claims := apitest.NewNode(t), make(chan fair.Claim, 1)
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		claims <- must(store.DecodeProposal(p.Append(nil))).Claim
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(f.kv().Put(ctx, putOf("a")))
	small := <-claims
	must(pb.NewKVClient(dialFrom(t, 2, f.address)).Txn(ctx, nestedPuts("a", 100)))
	large := <-claims
	if small.Group == large.Group || small.Cost != 1 || large.Cost < 100 || large.Left <= 0 || max(small.Left, large.Left) >= 10*time.Second {
		t.Errorf("%+v, %+v", small, large)
	}
}

func TestAClientThatWritesAndNeverReadsIsHeldBackAndGetsNoOtherRefused(t *testing.T) {
	f := serve(t)
	must(f.Put(t.Context(), "a", strings.Repeat("v", 70<<10)))
	deaf := dialFrom(t, 1, f.address, grpc.WithStaticStreamWindowSize(64<<10))
	txn := store.Put(putOf("b")).Txn
	txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}})
	for sent := 0; !tooMany(failure(pb.NewKVClient(deaf).Put(t.Context(), putOf("c")))); sent += 500 {
		if sent > 4*quota.PatientWritesMax {
			t.Fatal("it is never refused")
		}
		for range 500 {
			stream := must(deaf.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KV_Txn_FullMethodName))
			must(0, stream.SendMsg(txn))
		}
	}
	must(f.kv().Put(t.Context(), putOf("c")))
}
