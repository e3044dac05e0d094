package failover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

// These are the tests that depend most on the connection beneath the pool.
func TestAChannelDoesAsGRPCsClient(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for several seconds")
	}
	for name, test := range map[string]func(*testing.T){
		"breaks":        TestWatchesAreExactThroughBreaksAtRandomMoments,
		"renewals":      TestEveryRenewalIsAnsweredOnceAndInOrder,
		"lists":         TestARangeStreamGoesOnAtTheRevisionThatItBeganAt,
		"dead nodes":    TestAWatchLeavesADeadNodeForEachReason,
		"slow link":     TestLargeMessagesGetThroughASlowLink,
		"no node":       TestWithNoNodeOnlyCallersThatRequireALeaderAreTold,
		"never sent":    TestAWriteThatReachedNoNodeIsNotInDoubt,
		"other cluster": TestNoCallReachesAnotherClusterThatHoldsAnAddress,
	} {
		t.Run(name, test)
	}
}

// A fickleOutlet has room two times in three, and puts what it takes in line with what RecvMsg returns.
type fickleOutlet struct {
	responses chan *pb.WatchResponse
	taken     atomic.Int64
}

func (*fickleOutlet) Keep(int) bool        { return true }
func (*fickleOutlet) Dropped()             {}
func (*fickleOutlet) TryExpect(int64) bool { return rand.N(3) > 0 }
func (*fickleOutlet) Flush()               {}

func (o *fickleOutlet) TryPass(encoded []byte) bool {
	response := new(pb.WatchResponse)
	if rand.N(3) == 0 || proto.Unmarshal(encoded, response) != nil {
		return false
	}
	select {
	case o.responses <- response:
		o.taken.Add(1)
		return true
	default:
		return false
	}
}

func TestAChannelsWatchesAreExactThroughBreaksWhicheverWayEachResponseGoes(t *testing.T) {
	const watches, rounds, keys = 5, 150, 3
	r := newRig(t, etcdapi.Options{MaxRequestBytes: 1})
	ctx, cancel := context.WithCancel(r.ctx)
	outlet := &fickleOutlet{responses: make(chan *pb.WatchResponse, 4)}
	w := r.watchIn(WithOutlet(ctx, outlet))
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer cancel()
	receiver.Go(func() {
		defer close(outlet.responses)
		for response, err := w.stream.Recv(); err == nil; response, err = w.stream.Recv() {
			if _, isAnnouncement := extension.Announced(response); !isAnnouncement {
				select {
				case outlet.responses <- response:
				case <-ctx.Done():
				}
			}
		}
	})
	for range watches {
		w.create(&pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: 2, Fragment: true})
	}

	var had [watches]int64 // events
	for round := range int64(rounds) {
		size := 10
		if round%30 < 2 {
			size = []int{20 << 10, 200 << 10}[round%30] // announced, and in fragments too
		}
		txn := new(pb.TxnRequest)
		for key := range keys {
			txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "key%d", key), Value: make([]byte, size)}).Txn.Success...)
		}
		r.commit(store.Command{Kind: store.KindTxn, Txn: txn})
		for owed := watches * keys; owed > 0; {
			if rand.N(40) == 0 {
				r.resetAll()
			}
			response, open := <-outlet.responses
			if !open {
				t.Fatal("the stream has ended")
			}
			for _, event := range response.Events {
				n := &had[response.WatchId]
				if event.Kv.ModRevision != 2+*n/keys || string(event.Kv.Key) != fmt.Sprint("key", *n%keys) {
					t.Fatalf("after %d events, watch %d got %s at %d", *n, response.WatchId, event.Kv.Key, event.Kv.ModRevision)
				}
				*n, owed = *n+1, owed-1
			}
		}
	}
	if outlet.taken.Load() == 0 || len(r.reasons()) == 0 {
		t.Error("no response took the shortcut, or no connection broke")
	}
}

func TestOnlyAResponseOfEventsAloneIsScannedForItsLastRevision(t *testing.T) {
	events := []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Key: []byte("a"), ModRevision: 7}},
		{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: []byte("b"), ModRevision: 1 << 40}, PrevKv: &mvccpb.KeyValue{ModRevision: 3}},
	}
	header := &pb.ResponseHeader{Revision: 1 << 41}
	for _, c := range []struct {
		response *pb.WatchResponse
		last     int64
	}{
		{&pb.WatchResponse{Header: header, Events: events}, 1 << 40},
		{&pb.WatchResponse{Header: header, WatchId: -5, Events: events[:1]}, 7},
		{&pb.WatchResponse{Header: header, WatchId: 1}, 0},
		{&pb.WatchResponse{Header: header, Events: events, Fragment: true}, 0},
		{&pb.WatchResponse{Header: header, Events: events, Created: true}, 0},
		{&pb.WatchResponse{Header: header, Events: events, Canceled: true}, 0},
		{&pb.WatchResponse{Header: header, Events: events, CompactRevision: 2}, 0},
	} {
		encoded, err := proto.Marshal(c.response)
		if id, last := scanEvents(encoded); err != nil || last != c.last || last != 0 && id != c.response.WatchId {
			t.Errorf("%v is scanned as revision %d of watch %d, with error %v", c.response, last, id, err)
		}
		if _, last := scanEvents(encoded[:len(encoded)-1]); last != 0 {
			t.Errorf("%v, cut short, is scanned as revision %d", c.response, last)
		}
	}
}
