package proxy_test

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/proxy"
)

func TestLosersThatWaitAtANodeKeepNoWriteWaitingAtTheProxy(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"prompt": 15 << 10, "with a goroutine": 64 << 10} {
		const losers, lostBase, heldBase = 60, 1, 1 << 40
		node, arrived := apitest.NewNode(t), make(chan struct{}, losers)
		var seen sync.Map
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // on a slow machine, the node's own gate may take no more
		_, address := node.Serve(t, apitest.Faulty{Node: node, OnSubmit: func(call context.Context, p store.Proposal) (store.Result, error) {
			if compares := p.Command.Txn.GetCompare(); len(compares) > 0 && compares[0].GetModRevision() >= heldBase {
				if _, again := seen.LoadOrStore(compares[0].GetModRevision(), true); !again {
					arrived <- struct{}{}
				}
				<-ctx.Done()
			}
			return node.Submit(call, p)
		}}, etcdapi.Options{})
		p := serve(t, proxy.Config{Endpoints: []string{address}})
		kv := pb.NewKVClient(connect(t, p.Addr().String()))
		swap := func(base int64) error {
			key := []byte("hot")
			r := &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: base}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
			}
			// Only the proxy counts an unknown field. These wait behind the node's gate, where real losers do not.
			r.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, size)))
			_, err := kv.Txn(ctx, r)
			return err
		}
		var all sync.WaitGroup
		for i := range int64(losers) {
			if err := swap(lostBase); err != nil {
				t.Logf("%s: only %d wait: %v", name, i, err)
				break
			}
			all.Go(func() { _ = swap(heldBase + i) })
			select {
			case <-arrived:
			case <-ctx.Done():
			}
		}
		if waited := p.WritesWaited(); waited > 0 {
			t.Errorf("%s: writes waited for %v", name, waited)
		}
		cancel()
		all.Wait()
	}
}
