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
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func TestOnceTheLeaderTurnsWritesAwayANodeRefusesOnlyTheFloodsNewWritesItself(t *testing.T) {
	node := apitest.NewNode(t)
	var waiting atomic.Int32
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		switch string(p.Command.Txn.Success[0].GetRequestPut().GetKey()) {
		case "waits":
			waiting.Add(1)
			<-ctx.Done()
			return store.Result{}, store.ErrRefused
		case "turned away":
			return store.Result{Refusal: store.Overloaded}, nil
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{WriteTimeout: time.Hour})
	const flood = 1100
	for range flood {
		go f.kv().Put(f.Ctx(), putOf("waits"))
	}
	eventually(t, "the flood is under way", func() bool { return waiting.Load() == flood })
	refused := func(err error) bool { return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) }
	for name, write := range map[string]func() error{
		"a put":         func() error { return failure(f.kv().Put(f.Ctx(), putOf("a"))) },
		"a large put":   func() error { return failure(f.kv().Put(f.Ctx(), putOf(strings.Repeat("a", 20<<10)))) },
		"a transaction": func() error { return failure(f.kv().Txn(f.Ctx(), store.Put(putOf("a")).Txn)) },
		"a deletion":    func() error { return failure(f.kv().DeleteRange(f.Ctx(), &pb.DeleteRangeRequest{Key: []byte("a")})) },
	} {
		eventually(t, name+" is refused", func() bool { return refused(failure(f.kv().Put(f.Ctx(), putOf("turned away")))) && refused(write()) })
	}

	read := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}}}}
	id := requestid.FormatID(requestid.ID{Since: node.History.Current().Revision(), Nonce: [16]byte{1}})
	for name, err := range map[string]error{
		"a read":      failure(f.kv().Txn(f.Ctx(), read)),
		"a repeat":    failure(f.kv().Put(metadata.AppendToOutgoingContext(f.Ctx(), requestid.IDKey, id, requestid.RepeatKey, "true"), putOf("a"))),
		"a bystander": failure(pb.NewKVClient(dialFrom(t, 2, f.address)).Put(t.Context(), putOf("a"))),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	eventually(t, "the refused calls hold nothing", func() bool { return f.server.Usage()[quota.Streams].Held == flood })
}
