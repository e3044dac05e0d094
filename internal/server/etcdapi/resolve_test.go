package etcdapi_test

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
)

func (f fixture) resolveText(ctx context.Context, id string) (int64, error) {
	revision := new(wrapperspb.Int64Value)
	err := f.ActiveConnection().Invoke(ctx, requestid.ResolvePath, wrapperspb.String(id), revision)
	return revision.Value, err
}

func underID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, requestid.IDKey, id, requestid.RepeatKey, requestid.Sole)
}

func TestTheSenderOfAPlainIDIsToldNeverAndThatHoldsForEveryUser(t *testing.T) {
	t.Parallel()
	f := serveUsers(t)
	alice, bob := f.as("alice"), f.as("bob")
	for n, fencedBefore := range []bool{false, true} {
		id := requestid.FormatID(requestID(byte(n + 1)))
		if fencedBefore { // for her alone, which is also what v0.2.0 stored for any Resolve
			must(f.resolveText(alice, requestid.AsOwn(id)))
		}
		for _, asker := range []context.Context{alice, alice, bob} {
			if revision, err := f.resolveText(asker, id); revision != 0 || err != nil {
				t.Fatalf("fenced before %v: %d, %v", fencedBefore, revision, err)
			}
			for _, sender := range []context.Context{alice, bob, f.as("root")} {
				if failure(f.kv().Put(underID(sender, id), putOf("alice/a"))) == nil || failure(f.kv().Put(underID(sender, id), putOf("bob/a"))) == nil {
					t.Fatalf("fenced before %v: it was applied after all", fencedBefore)
				}
			}
		}
	}
}

// A node gives the verdict in a log entry to whichever of its calls has that id and that user.
func TestNeverHoldsThoughItsFenceWasAnsweredByANarrowerOne(t *testing.T) {
	t.Parallel()
	node, overtaken := sharing(t), make(chan bool, 1)
	overtaken <- true
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
		if p.Command.Kind == store.KindFence && len(overtaken) > 0 && <-overtaken {
			p.Digest = 0
		}
		return node.Submit(ctx, p)
	}}, etcdapi.Options{})
	id := requestid.FormatID(requestID(1))
	must(f.resolveText(f.as("alice"), id))
	if err := failure(f.kv().Put(underID(f.as("bob"), id), putOf("alice/a"))); !requestid.IsRefused(err) {
		t.Error("after never:", err)
	}
}

// Three users send and resolve one request in any order.
func TestNoUserIsAnsweredFalselyAboutAPlainID(t *testing.T) {
	t.Parallel()
	node := sharing(t)
	f := serveFaulty(t, apitest.Faulty{Node: node}, etcdapi.Options{})
	users, dice := []context.Context{f.as("alice"), f.as("bob"), f.as("root")}, rand.New(rand.NewPCG(1, 2))
	for n := range 250 {
		id, before, never := requestID(byte(n+1)), node.History.Current().Revision(), false
		for range 6 {
			switch user := users[dice.IntN(len(users))]; dice.IntN(4) {
			case 0:
				_, _ = f.resolveText(user, requestid.AsOwn(requestid.FormatID(id))) // which speaks only of that user
			case 1:
				revision, err := f.resolveAs(user, id)
				if applied := node.History.Current().Revision() > before; revision != 0 && (!applied || revision != before+1) || err != nil && !applied {
					t.Fatalf("id %d, applied %v: %d, %v", n, applied, revision, err)
				}
				never = never || revision == 0 && err == nil
			default:
				_, _ = f.kv().Put(requestid.Attach(user, id, dice.IntN(2) == 0), putOf("alice/a"))
			}
			if times := node.History.Current().Revision() - before; times > 1 || never && times > 0 {
				t.Fatalf("id %d was applied %d times, and somebody was told never: %v", n, times, never)
			}
		}
	}
}

// A node gives the verdict in a log entry to whichever of its calls has that id, so a write may get any of a fence's too.
func TestNoRefusalPassesForSuccess(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	t.Parallel()
	var refusal atomic.Uint32
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSubmit: func(context.Context, store.Proposal) (store.Result, error) {
		return store.Result{Revision: 1, Refusal: store.Refusal(refusal.Load())}, nil
	}}, etcdapi.Options{WriteTimeout: time.Second})
	txn := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("a")}}, Failure: store.Put(putOf("a")).Txn.Success}
	for r := store.Accepted + 1; r <= store.Overtaken; r++ {
		refusal.Store(uint32(r))
		ctx := requestid.Attach(t.Context(), requestID(1), false)
		for call, err := range map[string]error{
			"a transaction": failure(f.kv().Txn(ctx, txn)),
			"a revocation":  failure(f.leases().LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 1})),
		} {
			if err == nil || r == store.FencedForAll && !requestid.IsRefused(err) {
				t.Errorf("%s with the verdict %q got %v", call, r, err)
			}
		}
	}
}
