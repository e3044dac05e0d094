package etcdapi_test

import (
	"io"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// This happens to a node that is paused in the middle of a read.
func TestAReadOfThePresentIsNotCalledCompactedBecauseItsValueWentMeanwhile(t *testing.T) {
	const fresh = "the new value"
	old, get := strings.Repeat("o", 1000), &pb.RangeRequest{Key: []byte("a")}
	gets := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}
	isOld := []*pb.Compare{{Key: get.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(old)}}}
	txn := func(r *pb.TxnRequest) func(fixture) ([]byte, error) {
		return func(f fixture) ([]byte, error) {
			whole, err := f.kv().Txn(t.Context(), r)
			if err != nil {
				return nil, err
			}
			return valueIn(whole.Responses[0].GetResponseRange(), nil)
		}
	}
	for name, read := range map[string]func(fixture) ([]byte, error){
		"range":   func(f fixture) ([]byte, error) { return valueIn(f.kv().Range(t.Context(), get)) },
		"txn":     txn(&pb.TxnRequest{Success: gets}),
		"compare": txn(&pb.TxnRequest{Compare: isOld, Failure: gets}),
		"stream": func(f fixture) ([]byte, error) {
			message, err := must(f.kv().RangeStream(t.Context(), get)).Recv()
			return valueIn(message.GetRangeResponse(), err)
		},
		"snapshot": func(f fixture) ([]byte, error) {
			file, err := f.Snapshot(t.Context())
			if err != nil {
				return nil, err
			}
			defer file.Close()
			all, err := io.ReadAll(file)
			return regexp.MustCompile(fresh).Find(all), err
		},
	} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		answer := make(chan struct{})
		n.Put("a", old)
		n.Bucket.Disturb(func() error { <-answer; return nil })
		n.Restart()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		var (
			reading sync.WaitGroup
			value   []byte
			err     error
		)
		reading.Go(func() { value, err = read(f) })
		for n.History.ValueStats().FromBucket == 0 {
			runtime.Gosched()
		}
		n.Put("a", fresh)
		n.Flush()
		n.Compact(n.Put("b", ""))
		n.Expire(n.Revision())
		close(answer)
		if reading.Wait(); err != nil || string(value) != fresh {
			t.Errorf("%s: %q, %v", name, value, err)
		}
	}
}

func valueIn(r *pb.RangeResponse, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return r.Kvs[0].Value, nil
}
