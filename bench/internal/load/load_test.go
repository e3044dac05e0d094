package load

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bench/internal/relay"
	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

var fleet = workload.New("/bench/", 0.001)

// serve starts a relay, and returns its address.
func serve(t *testing.T, options ...grpc.ServerOption) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := relay.NewServer(options...)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// play makes a short run with every check, and returns the generator's verdict.
// It waits for missing events as long as patience.
func play(t *testing.T, endpoint string, patience time.Duration) error {
	return playFleet(t, fleet, endpoint, patience)
}

func playFleet(t *testing.T, fleet *workload.Fleet, endpoint string, patience time.Duration) error {
	g, err := New(t.Context(), Config{Endpoints: []string{endpoint}, Fleet: fleet, AttemptTimeout: time.Minute, Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if err := g.Fill(); err != nil {
		return err
	}
	if err := g.Watch(fleet.Watches(), fleet.Connections()); err != nil {
		return err
	}
	// The fleet has so few keys that waiting writes conflict, each with all the others. A starved run would never catch up.
	whileKeepingUp := func(time.Duration) float64 {
		if g.unconfirmed.Load() > 100 {
			return 0.01
		}
		return 1
	}
	record, err := g.RunShaped(1000, whileKeepingUp, func(ctx context.Context) error {
		_, err := g.Burst(ctx, 100*time.Millisecond)
		for enough := int64(fleet.Keys() + 300); err == nil && g.confirmed.Load() < enough; {
			err = wait.Sleep(ctx, pollInterval)
		}
		return err
	})
	if err != nil {
		return err
	}
	if s := record.Summary(); s.LastWatcher.Count < 300 || s.LastWatcher.Count != s.Confirm.Count || s.Read.Count == 0 || s.Conflicts == 0 {
		t.Errorf("the summary leaves something out: %+v", s)
	}
	return g.Audit()
}

func wantVerdict(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("the verdict is %v, want %q", err, want)
	}
}

func TestAnHonestServerPassesOnFreshAndOnUsedData(t *testing.T) {
	endpoint := serve(t)
	for range 2 {
		if err := play(t, endpoint, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}

// A tamperer rewrites the first two events of the watcher that wants previous values.
type tamperer struct {
	grpc.ServerStream
	rewrite func(a, b *mvccpb.Event) []*mvccpb.Event
	held    []*mvccpb.Event
}

func (s *tamperer) SendMsg(m any) error {
	var r pb.WatchResponse
	if err := proto.Unmarshal(bytes.Join(m.(wire.Encoded), nil), &r); err != nil {
		return err
	}
	if len(r.Events) == 1 && r.Events[0].PrevKv != nil && len(s.held) < 2 {
		if s.held = append(s.held, r.Events[0]); len(s.held) < 2 {
			return nil
		}
		r.Events = s.rewrite(s.held[0], s.held[1])
	}
	return s.ServerStream.SendMsg(&r)
}

func TestABadEventIsCaught(t *testing.T) {
	type events = []*mvccpb.Event
	for _, c := range []struct {
		name, want string
		rewrite    func(a, b *mvccpb.Event) events
	}{
		{"dropped", "1 writes never reached", func(_, b *mvccpb.Event) events { return events{b} }},
		{"duplicated", "came twice", func(a, b *mvccpb.Event) events { return events{a, a, b} }},
		{"reordered", "came after", func(a, b *mvccpb.Event) events { return events{b, a} }},
		{"wrong value", "wrong value", func(a, b *mvccpb.Event) events { a.Kv.Value[20]++; return events{a, b} }},
		{"wrong key", "wrong value", func(a, b *mvccpb.Event) events { a.Kv.Key[20]++; return events{a, b} }},
		{"wrong revision", "at revisions", func(a, b *mvccpb.Event) events { b.Kv.ModRevision += 1e6; return events{a, b} }},
		{"wrong previous value", "wrong previous", func(a, b *mvccpb.Event) events { a.PrevKv = a.Kv; return events{a, b} }},
		{"wrong type", "deletion", func(a, b *mvccpb.Event) events { a.Type = mvccpb.DELETE; return events{a, b} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			endpoint := serve(t, grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
				return handle(server, &tamperer{ServerStream: stream, rewrite: c.rewrite})
			}))
			wantVerdict(t, play(t, endpoint, 3*time.Second), c.want)
		})
	}
}

func TestAWriteWhoseReplyIsLostTakesEffectOnce(t *testing.T) {
	var calls atomic.Int64
	endpoint := serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		response, err := handle(ctx, request)
		if calls.Add(1)%5 == 0 {
			return nil, status.Error(codes.Unavailable, "lost")
		}
		return response, err
	}))
	if err := play(t, endpoint, time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestAnIgnoredCompareIsCaught(t *testing.T) {
	endpoint := serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if txn, ok := request.(*pb.TxnRequest); ok && len(txn.Compare) == 1 {
			txn.Compare = nil
		}
		return handle(ctx, request)
	}))
	wantVerdict(t, play(t, endpoint, time.Minute), "both replaced")
}

// Its sender has noted its revision, and has yet to find that the value which it compared with was replaced.
func TestAnIgnoredCompareIsNamedThoughAWatcherSeesItFirst(t *testing.T) {
	l := newLedger(fleet)
	var base *write
	var versions []wire.KeyValue
	for _, revision := range []int64{10, 20, 30} {
		w := l.add(workload.Update, 1, 0, 0, 0)
		if w.revision.Store(revision); base == nil {
			base = w
		} else {
			w.previous.Store(base.id)
		}
		versions = append(versions, wire.KeyValue{Key: fleet.Name(1), Value: fleet.AppendValue(nil, 1, l.tag(w)), Revision: revision})
	}
	watches := fleet.Watches()
	watch := watches[slices.IndexFunc(watches, func(w workload.Watch) bool { return w.Contains(1) })]
	watch.PrevKV = true
	_, err := l.checkEvent(&watch, 20, &wire.Event{Current: versions[2], Previous: versions[1]})
	wantVerdict(t, err, "both replaced revision 10")
}

func TestAReadIsRightOnlyWhileItsValueWasCurrent(t *testing.T) {
	l := newLedger(fleet)
	var versions []wire.KeyValue
	for _, revision := range []int64{10, 20} {
		w := l.add(workload.Update, 1, 0, 0, 0)
		if err := l.committed(w, revision); err != nil {
			t.Fatal(err)
		}
		versions = append(versions, wire.KeyValue{Key: fleet.Name(1), Value: fleet.AppendValue(nil, 1, l.tag(w)), Revision: revision})
	}
	if _, err := l.checkRead(1, versions[0], 19, 25); err != nil {
		t.Fatal(err)
	}
	_, err := l.checkRead(1, versions[0], 20, 25)
	wantVerdict(t, err, "stale read")
	_, err = l.checkRead(1, versions[1], 19, 19)
	wantVerdict(t, err, "at revision 19 returned")
}

func TestLatencyRunsToTheLastWatcher(t *testing.T) {
	g := &Generator{Config: Config{Fleet: fleet}, ledger: newLedger(fleet), fanOut: []int32{3}}
	w := g.begin(0, time.Second)
	for _, at := range []time.Duration{1002, 1009, 1005} {
		if g.undelivered.Load() != 1 {
			t.Fatal("the write counts as delivered before its last watcher has it")
		}
		g.delivered(w, at*time.Millisecond)
	}
	if got := (&Record{To: time.Minute, writes: []*write{w}}).Summary().LastWatcher.P99; got != 9 || g.undelivered.Load() != 0 {
		t.Fatalf("p99 is %v ms, want 9", got)
	}
}

func TestBroadcastsAreAlsoTimedApart(t *testing.T) {
	r := &Record{To: time.Minute, settings: fleet.Settings()}
	for key, took := range map[workload.Key]time.Duration{0: 50, 1: 2, fleet.Settings(): 30} {
		w := &write{key: key}
		w.delivered.Store(int64(took * time.Millisecond))
		r.writes = append(r.writes, w)
	}
	if s := r.Between(0, time.Second).Summary(); s.Broadcast.Count != 1 || s.Broadcast.Max != 30 || s.LastWatcher.Count != 3 {
		t.Fatalf("%+v", s)
	}
}
