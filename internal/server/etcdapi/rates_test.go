package etcdapi_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/server/frontend"
	"github.com/cairn-kv/cairn/internal/server/operator"
)

func (f fixture) limit(t *testing.T, prefix string, m limit.Measure, amount int64) {
	change := operator.LimitChange{LimitSubject: operator.LimitSubject{Name: []byte(prefix)}}
	change.Amounts[m] = amount
	must(operator.ChangeLimit.Call(t.Context(), f.ActiveConnection(), change))
}

// waits reports whether a call waits for a rate of that measure. If so, it is called off.
func (f fixture) waits(t *testing.T, m limit.Measure, call func(context.Context) error) bool {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	before, ended := f.server.LimitStats()[m].Slowed, make(chan error, 1)
	go func() { ended <- call(ctx) }()
	for f.server.LimitStats()[m].Slowed == before {
		select {
		case err := <-ended:
			if f.server.LimitStats()[m].Slowed == before {
				must(0, err)
				return false
			}
		case <-time.After(time.Millisecond):
		}
	}
	return true
}

// At a byte a second, a call that counts leaves a debt that outlasts the test, and the next such call waits.
func TestWhichCallsCountAgainstARateAndWhichWaitForIt(t *testing.T) {
	t.Parallel()
	value := strings.Repeat("v", 10_000)
	put, get, list := clientv3.OpPut("a/k", value), clientv3.OpGet("a/k"), clientv3.OpGet("a/", clientv3.WithPrefix())
	never := []clientv3.Cmp{clientv3.Compare(clientv3.Version("b"), "<", 0)}
	then := func(ops ...clientv3.Op) clientv3.Op { return clientv3.OpTxn(nil, ops, nil) }
	for name, c := range map[string]struct {
		measure       limit.Measure
		op            clientv3.Op
		counts, waits bool
	}{
		"a put":                     {limit.WrittenBytes, put, true, true},
		"a nested put":              {limit.WrittenBytes, then(clientv3.OpPut("b", ""), then(put)), true, true},
		"a put in the other branch": {limit.WrittenBytes, clientv3.OpTxn(never, []clientv3.Op{clientv3.OpPut("b", "")}, []clientv3.Op{put}), true, true},
		"a value that is kept":      {limit.WrittenBytes, clientv3.OpPut("a/k", "", clientv3.WithIgnoreValue()), true, true},
		"a neighbour's put":         {limit.WrittenBytes, clientv3.OpPut("a", value), false, false},
		"a deletion":                {limit.WrittenBytes, clientv3.OpDelete("a/", clientv3.WithPrefix()), false, false},
		"a get":                     {limit.ReadBytes, get, true, true},
		"a list":                    {limit.ReadBytes, list, true, true},
		"a nested get":              {limit.ReadBytes, then(then(get)), true, true},
		"a list beside a put":       {limit.ReadBytes, then(clientv3.OpPut("b", ""), list), true, true},
		"a wider list":              {limit.ReadBytes, clientv3.OpGet("a", clientv3.WithPrefix()), false, false},
		"a previous value":          {limit.ReadBytes, clientv3.OpDelete("a/k", clientv3.WithPrevKV()), true, false},
		"a deletion that fails":     {limit.ReadBytes, clientv3.OpTxn(never, []clientv3.Op{clientv3.OpDelete("a/k")}, []clientv3.Op{get}), true, true},
		"a swap that loses":         {limit.ReadBytes, clientv3.OpTxn(never, []clientv3.Op{put}, []clientv3.Op{get}), true, true},
		"a swap that wins":          {limit.ReadBytes, clientv3.OpTxn(nil, []clientv3.Op{put}, []clientv3.Op{get}), false, false},
		"a get in place of a put":   {limit.ReadBytes, clientv3.OpTxn(nil, []clientv3.Op{get}, []clientv3.Op{put}), true, true},
		"a get beside a put":        {limit.ReadBytes, then(clientv3.OpPut("b", ""), get), true, true},
		"a get beside a deletion":   {limit.ReadBytes, then(clientv3.OpDelete("b"), get), true, true},
		"a put's previous value":    {limit.ReadBytes, clientv3.OpPut("a/k", value, clientv3.WithPrevKV()), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, ordinary := serve(t), map[limit.Measure]clientv3.Op{limit.WrittenBytes: put, limit.ReadBytes: get}[c.measure]
			waits := func(op clientv3.Op) bool {
				return f.waits(t, c.measure, func(ctx context.Context) error { return failure(f.Do(ctx, op)) })
			}
			must(f.Do(t.Context(), put))
			f.limit(t, "a/", c.measure, 1)
			if waits(c.op) || waits(ordinary) != c.counts {
				t.Errorf("whether it counts is not %v", c.counts)
			}
			if waits(c.op) != c.waits {
				t.Errorf("whether it waits is not %v", c.waits)
			}
		})
	}
}

func TestARangeStreamWaitsBetweenItsPartsAndGoesOnOnceTheLimitIsRemoved(t *testing.T) {
	t.Parallel()
	f, ctx := serve(t), t.Context()
	for _, key := range []string{"a/1", "a/2", "a/3"} {
		must(f.Put(ctx, key, strings.Repeat("v", 1<<20)))
	}
	f.limit(t, "a/", limit.ReadBytes, 1)
	stream := must(f.kv().RangeStream(ctx, &pb.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}))
	keys := len(must(stream.Recv()).RangeResponse.Kvs)
	eventually(t, "the second part to wait", func() bool { return f.server.LimitStats()[limit.ReadBytes].Slowed == 1 })
	f.limit(t, "a/", limit.ReadBytes, limit.Remove)
	for part, err := stream.Recv(); !errors.Is(err, io.EOF); part, err = stream.Recv() {
		keys += len(must(part, err).RangeResponse.Kvs)
	}
	if keys != 3 {
		t.Errorf("%d keys have come", keys)
	}
}

func TestARepeatThatIsOverARateIsToldTheTruthOfItsFirstCopy(t *testing.T) {
	t.Parallel()
	for _, firstIsEarly := range []bool{true, false} {
		node, put := apitest.NewNode(t), &pb.PutRequest{Key: []byte("k")}
		first := store.Proposal{Command: store.Put(put), ID: requestid.ID{Nonce: [16]byte{1}, Since: 1}}
		f := serveFaulty(t, apitest.Faulty{Node: node, OnSubmit: func(ctx context.Context, p store.Proposal) (store.Result, error) {
			if p.Command.Kind == store.KindFence && firstIsEarly {
				must(node.Submit(ctx, first))
			}
			return node.Submit(ctx, p)
		}}, etcdapi.Options{})
		f.limit(t, "", limit.WrittenBytes, 1)
		must(f.Put(t.Context(), "debt", strings.Repeat("v", 10_000)))
		_, err := f.kv().Put(metadata.AppendToOutgoingContext(t.Context(),
			requestid.IDKey, requestid.FormatID(first.ID), requestid.RepeatKey, "true", frontend.ClientKey, "10.0.0.1"), put)
		must(node.Submit(t.Context(), first))
		if applied := node.History.Current().Get(put.Key) != nil; applied != firstIsEarly || applied && err != nil || !applied && !requestid.IsOverRate(err) {
			t.Errorf("with the first copy early: %v, it is applied: %v, and the repeat gets %v", firstIsEarly, applied, err)
		}
	}
}
