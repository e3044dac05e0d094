package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/requestid"
	"github.com/cairn-kv/cairn/test/cluster"
	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// A small call has no goroutine, so its deadline, its cancellation and the end of its connection each race with its outcome.
func TestCallsThatAreGivenUpAtAnyMomentTellTheTruthAndLeaveNothingHeld(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{Nodes: 3}), clustertest.Context(t)
	proxy, err := c.AddClientProxy(ctx, c.Endpoints())
	must(t, err)
	record := &impatientRecord{t: t, outcomes: map[string]toldOutcome{}}
	watcher := pb.NewWatchClient(dialPlainly(t, proxy.ClientAddress))
	events, err := watcher.Watch(ctx)
	must(t, err)
	must(t, events.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l")}}}))
	must(t, errorOf(events.Recv()))

	loading, stop := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for _, address := range append(c.Endpoints(), proxy.ClientAddress, proxy.ClientAddress) {
		callers.Go(func() {
			for loading.Err() == nil {
				record.callUntilHangingUp(loading, address)
			}
		})
	}
	record.awaitWrites(ctx)
	leader, err := c.Leader(ctx)
	must(t, err)
	leader.Pause()
	record.awaitWrites(ctx)
	leader.Resume()
	must(t, c.AwaitReady(ctx))
	leader, err = c.Leader(ctx)
	must(t, err)
	must(t, leader.Stop(ctx))
	record.awaitWrites(ctx)
	must(t, leader.Start())
	must(t, c.AwaitReady(ctx))
	stop()
	callers.Wait()

	must(t, errorOf(clustertest.Client(t, proxy.ClientAddress).Put(ctx, "kz", "")))
	applied := map[string]*mvccpb.KeyValue{}
	for last := int64(1); applied["kz"] == nil; {
		response, err := events.Recv()
		must(t, err)
		for _, e := range response.Events {
			if last++; e.Kv.ModRevision != last || e.Kv.Version != 1 {
				t.Fatalf("revision %d is %q, of revision %d and version %d", last, e.Kv.Key, e.Kv.ModRevision, e.Kv.Version)
			}
			applied[string(e.Kv.Key)] = e.Kv
		}
	}
	record.check(applied)

	proxy.Kill()
	for _, n := range c.Nodes() {
		for _, limit := range []string{"streams", "inflight-bytes", "watches"} {
			awaitMetric(t, n, `cairn_limit_used\{.*`+limit+`"\} 0`)
		}
	}
}

// A toldOutcome is what a write's caller was told.
type toldOutcome struct {
	revision int64 // 0 unless it was confirmed
	refused  bool
}

type impatientRecord struct {
	t         *testing.T
	keys      atomic.Int64
	confirmed atomic.Int64
	last      atomic.Pointer[mvccpb.KeyValue] // some write that has been confirmed

	mu       sync.Mutex // guards outcomes
	outcomes map[string]toldOutcome
}

// valueOf is long enough, for some keys, that a response cannot be built in a hurry.
func valueOf(key []byte) []byte {
	return bytes.Repeat(key, []int{0, 1, 5, 10, 30, 60, 90, 700, 3, 2}[key[len(key)-1]-'0'])
}

func shows(r *pb.RangeResponse, key []byte, revision int64) bool {
	return len(r.Kvs) == 1 && r.Kvs[0].ModRevision == revision && bytes.Equal(r.Kvs[0].Value, valueOf(key))
}

func (r *impatientRecord) awaitWrites(ctx context.Context) {
	wanted := r.confirmed.Load() + 300
	must(r.t, cluster.Await(ctx, "more writes", func(context.Context) error {
		if r.confirmed.Load() < wanted {
			return errors.New("too few are confirmed")
		}
		return nil
	}))
}

// callUntilHangingUp closes its connection while calls are under way.
func (r *impatientRecord) callUntilHangingUp(ctx context.Context, address string) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		panic(err)
	}
	var callers sync.WaitGroup
	var closed atomic.Bool
	for range 6 {
		callers.Go(func() {
			for !closed.Load() {
				patience := time.Microsecond << rand.N(19)
				limited, cancel := context.WithTimeout(ctx, []time.Duration{patience, time.Minute}[rand.N(2)])
				timer := time.AfterFunc(2*patience, cancel)
				[]func(context.Context, pb.KVClient){r.write, r.read}[rand.N(2)](limited, pb.NewKVClient(conn))
				_ = wait.Sleep(limited, time.Millisecond) // or a node that is down would make this spin
				timer.Stop()
				cancel()
			}
		})
	}
	_ = wait.Sleep(ctx, rand.N(300*time.Millisecond))
	conn.Close()
	closed.Store(true)
	callers.Wait()
}

func (r *impatientRecord) write(ctx context.Context, kv pb.KVClient) {
	key := fmt.Appendf(nil, "k%d", r.keys.Add(1))
	put := &pb.PutRequest{Key: key, Value: valueOf(key), PrevKv: rand.N(2) == 0}
	var header *pb.ResponseHeader
	var err error
	if rand.N(2) == 0 {
		var response *pb.PutResponse
		if response, err = kv.Put(ctx, put); response.GetPrevKv() != nil {
			r.t.Errorf("%s replaced itself", key)
		}
		header = response.GetHeader()
	} else {
		var response *pb.TxnResponse
		response, err = kv.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
			Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestPut{RequestPut: put}},
				{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
			},
		})
		if err == nil && (!response.Succeeded || !shows(response.Responses[1].GetResponseRange(), key, response.Header.Revision)) {
			r.t.Errorf("the creation of %s was answered %v", key, response)
		}
		header = response.GetHeader()
	}
	if err == nil {
		r.last.Store(&mvccpb.KeyValue{Key: key, ModRevision: header.Revision})
		r.confirmed.Add(1)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes[string(key)] = toldOutcome{header.GetRevision(), requestid.IsRefused(err) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)}
}

func (r *impatientRecord) read(ctx context.Context, kv pb.KVClient) {
	want := r.last.Load()
	if want == nil {
		return
	}
	got, err := kv.Range(ctx, &pb.RangeRequest{Key: want.Key, Revision: rand.N[int64](2) * want.ModRevision})
	if err == nil && !shows(got, want.Key, want.ModRevision) {
		r.t.Errorf("%v was confirmed, and then a read was answered %v", want, got)
	}
	if errors.Is(err, rpctypes.ErrGRPCFutureRev) {
		r.t.Errorf("%v was confirmed, and then called future", want)
	}
}

func (r *impatientRecord) check(applied map[string]*mvccpb.KeyValue) {
	var unheard, refused int
	for key, o := range r.outcomes {
		kv := applied[key]
		switch {
		case o.revision != 0 && kv.GetModRevision() != o.revision, o.refused && kv != nil:
			r.t.Errorf("%s was answered %+v, and has revision %d", key, o, kv.GetModRevision())
		case kv != nil && !bytes.Equal(kv.Value, valueOf(kv.Key)):
			r.t.Errorf("%s has the value %q", key, kv.Value)
		case kv != nil && o.revision == 0:
			unheard++
		case o.refused:
			refused++
		}
	}
	r.t.Logf("of %d writes %d were confirmed, %d refused, and %d applied though given up", len(r.outcomes), r.confirmed.Load(), refused, unheard)
	if unheard == 0 {
		r.t.Error("no write was given up between its arrival and its answer")
	}
}
