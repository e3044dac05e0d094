package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/server/etcdapi/apitest"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
	"github.com/cairn-kv/cairn/test/known"
)

// watch opens a stream without the stock client, and asks for one watch on it.
func (f fixture) watch(ctx context.Context, r *pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream := must(pb.NewWatchClient(f.ActiveConnection()).Watch(ctx))
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}); err != nil {
		panic(err)
	}
	return stream
}

func TestAWatchSendsEtcdsResponsesAfterTheClientHasClosedItsSide(t *testing.T) {
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a", "1"))
	stream := f.watch(ctx, &pb.WatchCreateRequest{
		RangeEnd: []byte{0}, WatchId: 9, PrevKv: true, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	})
	expect := func(revision int64, want *pb.WatchResponse) {
		t.Helper()
		want.Header = &pb.ResponseHeader{ClusterId: 7, MemberId: 1, Revision: revision, RaftTerm: 1}
		if got := must(stream.Recv()); !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
	if err := stream.CloseSend(); err != nil {
		t.Fatal(err)
	}
	expect(2, &pb.WatchResponse{WatchId: 9, Created: true})
	must(f.Put(ctx, "a", "2"))
	must(f.Delete(ctx, "a"))
	expect(4, &pb.WatchResponse{WatchId: 9, Events: []*mvccpb.Event{{
		Type:   mvccpb.Event_DELETE,
		Kv:     &mvccpb.KeyValue{Key: []byte("a"), ModRevision: 4},
		PrevKv: &mvccpb.KeyValue{Key: []byte("a"), Value: []byte("2"), CreateRevision: 2, ModRevision: 3, Version: 2},
	}}})
}

func TestTheStockClientHearsOfProgressAndCompaction(t *testing.T) {
	f, ctx := serve(t), t.Context()
	idle := f.Watch(ctx, "idle")
	must(f.Put(ctx, "a", "1"))
	must(f.Put(ctx, "a", "2"))
	if err := f.RequestProgress(ctx); err != nil {
		t.Fatal(err)
	}
	if r := <-idle; !r.IsProgressNotify() || r.Header.Revision != 3 {
		t.Errorf("progress: %v", r)
	}
	must(f.Compact(ctx, 3))
	if r := <-f.Watch(ctx, "a", clientv3.WithRev(2)); r.CompactRevision != 3 || !errors.Is(r.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a compacted start: %v", r)
	}
	if r := <-f.Watch(ctx, "a", clientv3.WithRev(-1)); !errors.Is(r.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a negative start: %v", r)
	}
}

func TestALargeRevisionIsSplitOnlyIfTheWatchAsked(t *testing.T) {
	f, ctx := serve(t), t.Context()
	for i := range 5 {
		must(f.Put(ctx, fmt.Sprint(i), strings.Repeat("x", 800<<10)))
	}
	deleted := must(f.Delete(ctx, "", clientv3.WithPrefix())).Header.Revision
	for fragment, want := range map[bool][]int{false: {5}, true: {2, 2, 1}} {
		stream := f.watch(ctx, &pb.WatchCreateRequest{RangeEnd: []byte{0}, StartRevision: deleted, PrevKv: true, Fragment: fragment})
		must(stream.Recv())
		var got []int
		for more := true; more; {
			r := must(stream.Recv())
			got, more = append(got, len(r.Events)), r.Fragment
		}
		if !slices.Equal(got, want) {
			t.Errorf("with fragment %v, responses had %v events, want %v", fragment, got, want)
		}
	}
}

func TestTheStockClientGetsAllOfARevisionsPreviousValuesOrTheCompaction(t *testing.T) {
	for _, compact := range []bool{false, true} {
		n := historytest.Start(t, historytest.Options{RecentBytes: 1})
		valueOf := func(key string) string { return strings.Repeat(key, 1200<<10/len(key)) } // which is a piece by itself
		n.Put("b", valueOf("b"))
		n.Flush()
		f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, nil, n.History)}, etcdapi.Options{})
		responses := f.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithPrevKV())
		n.Put("a0", valueOf("a0")) // the hub loads this, the stream the next, and only the last needs the bucket
		<-responses
		n.Put("a1", valueOf("a1"))
		<-responses

		asked, answer := make(chan struct{}), make(chan struct{})
		noteAsked := sync.OnceFunc(func() { close(asked) })
		n.Bucket.Disturb(func() error { noteAsked(); <-answer; return nil })
		n.Delete("a", "c")
		if <-asked; compact {
			n.Flush()
			n.Compact(n.Put("c", ""))
			n.Expire(n.Revision())
		}
		close(answer)

		r := <-responses
		if compact && (r.CompactRevision != n.Revision() || len(r.Events) > 0) || !compact && len(r.Events) != 3 {
			t.Fatalf("with compaction %v: %d events, and %v", compact, len(r.Events), r.Err())
		}
		for _, e := range r.Events {
			if string(e.PrevKv.Value) != valueOf(string(e.Kv.Key)) {
				t.Errorf("%s has another previous value", e.Kv.Key)
			}
		}
	}
}

func TestAWatchFromNowStartsAfterWhatTheLeaderHasConfirmedHoweverLongThatTakes(t *testing.T) {
	var cutOff atomic.Bool
	var failures atomic.Int64
	node := apitest.NewNode(t)
	f, ctx := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if cutOff.Load() {
			failures.Add(1)
			return context.DeadlineExceeded
		}
		return failure(node.Submit(ctx, store.Proposal{Command: store.Put(&pb.PutRequest{Key: []byte("a"), Value: []byte("elsewhere")})}))
	}}, etcdapi.Options{}), t.Context()

	fromNow := f.Watch(ctx, "a")
	cutOff.Store(true)
	if r := <-f.Watch(ctx, "a", clientv3.WithRev(2)); len(r.Events) != 1 {
		t.Errorf("without a leader, but with a start: %v", r)
	}
	made := make(chan clientv3.WatchChan, 1)
	go func() { made <- f.Watch(ctx, "a") }()
	eventually(t, "it has tried again and again", func() bool { return failures.Load() >= 3 || len(made) > 0 })
	must(f.Put(ctx, "a", "here"))
	if r := <-fromNow; len(r.Events) != 1 || string(r.Events[0].Kv.Value) != "here" {
		t.Errorf("the first event: %v", r)
	}
	if len(made) > 0 {
		t.Fatal("without a leader, a watch from now was answered")
	}
	cutOff.Store(false)
	late := <-made
	must(f.Put(ctx, "a", "later"))
	if r := <-late; len(r.Events) != 1 || string(r.Events[0].Kv.Value) != "later" {
		t.Errorf("the first event of the watch that waited: %v, %v", r, r.Err())
	}
}

// Only a leader can say that the right was not granted a moment ago.
func TestAWatchIsNotRefusedForWantOfALeaderToAskAboutItsRights(t *testing.T) {
	node := populated(t)
	administer(node, enable, revokeAlice)
	var failures atomic.Int64
	f := serveFaulty(t, apitest.Faulty{Node: node, OnSync: func(ctx context.Context) error {
		if len(metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)) == 0 { // a sign-in
			return nil
		}
		if failures.Add(1) <= 3 {
			return context.DeadlineExceeded
		}
		administer(node, auth.Change{Op: auth.GrantRole, User: "alice", Role: "alice"})
		return nil
	}}, etcdapi.Options{})
	request := &pb.WatchCreateRequest{Key: []byte("alice/a"), StartRevision: 1}
	if r, err := f.watch(extension.AskResumable(f.as("alice")), request).Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("a stream that can be resumed got %v, %v", r, err)
	}
	if r, err := f.watch(f.as("alice"), request).Recv(); !r.GetCreated() || r.Canceled {
		t.Errorf("another got %v, %v", r, err)
	}
}

func TestAWatchThatRequiresALeaderEndsWithoutOne(t *testing.T) {
	f := serve(t)
	events := f.Watch(clientv3.WithRequireLeader(t.Context()), "a")
	f.node.LoseLeader()
	if r := <-events; !errors.Is(r.Err(), rpctypes.ErrNoLeader) {
		t.Errorf("got %v", r.Err())
	}
}

func TestTheStockClientIsToldWhichObjectItsWatchLacks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	f, ctx := serve(t), t.Context()
	must(f.Put(ctx, "a", ""))
	state := f.node.History.Current()
	lost := head.Chunk{Epoch: 1, After: entry.Origin, Last: state.Position(), Footer: 50, Bytes: 100}
	h := head.Head{Counter: 1, Quorum: 1, Lease: 1, Manifest: head.Manifest{Tip: entry.Origin}.Extend([]head.Chunk{lost})}
	must(f.node.Archive.PutHead(ctx, h, ""))
	f.node.History.SetHead(h)
	f.node.History.Reset(state)

	r := <-f.Watch(ctx, "a", clientv3.WithRev(2))
	if r.CompactRevision != 0 || r.Err() == nil || !strings.Contains(r.Err().Error(), objname.Chunk(lost)) {
		t.Errorf("compacted to %d, with the error %v", r.CompactRevision, r.Err())
	}
}

func TestDamageEndsOneWatchOrElseTheStreamThatHasNoOther(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	n := historytest.Start(t, historytest.Options{RecentBytes: 1})
	for range 4 {
		n.Put("a", "")
		n.Flush()
	}
	lost := n.Chunks()[1]
	n.Lose(lost)
	f := serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History)}, etcdapi.Options{})
	doomed := &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: lost.Last.Revision, WatchId: 9}

	alone := f.watch(t.Context(), doomed)
	must(alone.Recv())
	if _, err := alone.Recv(); status.Code(err) != codes.DataLoss || !strings.Contains(err.Error(), objname.Chunk(lost)) {
		t.Errorf("a stream with no other watch ends with %v", err)
	}

	python, _, _ := openWatch(t.Context(), dialFrom(t, 1, f.address, grpc.WithUserAgent("grpc-python/1.51.1")), "b")
	must(0, python.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: doomed}}))
	must(python.Recv())
	must(python.Recv()) // which python3-etcd3 overlooks
	if r, err := addWatch(python, "c"); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), objname.Chunk(lost)) {
		t.Errorf("Python's stream goes on with %v, %v", r, err)
	}

	shared := f.watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("b")})
	must(shared.Recv())
	if err := shared.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: doomed}}); err != nil {
		t.Fatal(err)
	}
	must(shared.Recv())
	if r := must(shared.Recv()); r.WatchId != 9 || !r.Canceled || !strings.Contains(r.CancelReason, objname.Chunk(lost)) {
		t.Errorf("the watch that needs the chunk gets %v", r)
	}
	revision := n.Put("b", "")
	if r := must(shared.Recv()); len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		t.Errorf("the other gets %v", r)
	}
}

// besideAnother returns a stock client that has one sound watch, the chunk that its bucket has lost, and a way to put that back.
func besideAnother(t *testing.T) (f fixture, n *historytest.Node, lost head.Chunk, sound clientv3.WatchChan, mend func()) {
	n = historytest.Start(t, historytest.Options{RecentBytes: 1})
	for range 4 {
		n.Put("a", "")
		n.Flush()
	}
	lost = n.Chunks()[1]
	data, _, _ := n.Bucket.Get(t.Context(), objname.Chunk(lost))
	n.Lose(lost)
	f = serveFaulty(t, apitest.Faulty{Node: apitest.NewNodeOver(t, archive.New(n.Bucket, archive.Options{}), n.History)}, etcdapi.Options{})
	return f, n, lost, f.Watch(t.Context(), "b"), func() { must(n.Bucket.Put(t.Context(), objname.Chunk(lost), data, bucket.Condition{})) }
}

// endOf returns the revision after a watch's last event, and the error with which it ended.
func endOf(t *testing.T, f fixture, from int64) (next int64, err error) {
	next = from
	for r := range f.Watch(t.Context(), "a", clientv3.WithRev(from)) {
		for _, e := range r.Events {
			if next++; e.Kv.ModRevision != next-1 {
				t.Fatalf("got revision %d, and was owed %d", e.Kv.ModRevision, next-1)
			}
		}
		err = r.Err()
	}
	return next, err
}

func TestAStockClientWithOtherWatchesIsToldOfDamageWhenItTriesAgain(t *testing.T) {
	f, n, lost, sound, mend := besideAnother(t)
	next, _ := endOf(t, f, 2)
	if r := <-f.Watch(t.Context(), "a", clientv3.WithRev(lost.Last.Revision+1)); len(r.Events) == 0 {
		t.Errorf("a watch from beyond the damage gets %v", r.Err())
	}
	if _, err := endOf(t, f, next); !strings.Contains(fmt.Sprint(err), objname.Chunk(lost)) {
		t.Errorf("from revision %d: %v", next, err)
	}
	mend()
	if r := <-f.Watch(t.Context(), "a", clientv3.WithRev(lost.Last.Revision)); len(r.Events) == 0 {
		t.Errorf("once the chunk is back: %v", r.Err())
	}
	revision := n.Put("b", "")
	if r := <-sound; len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		t.Errorf("the other watch gets %v", r.Err())
	}
}

func TestAStockClientWithOtherWatchesIsToldWhyDamageHasEndedOne(t *testing.T) {
	known.Bug(t, "J16", "closed with no error")
	f, _, _, _, _ := besideAnother(t)
	if _, err := endOf(t, f, 2); err == nil {
		t.Error("its channel was closed with no error")
	}
}

// The cluster may be older than the one that the watcher last used, or have been restored by a clock that was behind.
func TestAWatcherFromAHistoryThatJumpedFurtherIsToldToListAgain(t *testing.T) {
	f, ctx := serve(t), t.Context()
	const jumped = 31_852_171_204_816
	for start, refused := range map[int64]bool{jumped: true, 1_000_000_000: false, math.MaxInt64: false} {
		stream := f.watch(ctx, &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: start})
		created := must(stream.Recv())
		must(0, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: created.WatchId}}}))
		// python3-etcd3 knows the error only in etcd's form.
		if r := created; r.Canceled {
			t.Fatalf("from revision %d: %v", start, r)
		} else if r = must(stream.Recv()); !r.Canceled || r.WatchId != created.WatchId || (r.CompactRevision > 0) != refused {
			t.Fatalf("from revision %d: %v", start, r)
		}
	}
	if r := <-f.Watch(ctx, "a", clientv3.WithRev(jumped)); !errors.Is(r.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the stock client got %v, %v", r, r.Err())
	}
}

// serveBehind returns a server at revision 1, whose syncs end as given and bring it no further.
func serveBehind(t *testing.T, outcome error) fixture {
	return serveFaulty(t, apitest.Faulty{Node: apitest.NewNode(t), OnSync: func(context.Context) error { return outcome }}, etcdapi.Options{})
}

// npm's etcd3 resumes after the revision of any response.
func TestANodeThatIsBehindDoesNotTakeAResumedWatcherBack(t *testing.T) {
	for name, outcome := range map[string]error{"from the future": nil, "without a leader": context.DeadlineExceeded} {
		r, err := serveBehind(t, outcome).watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 5}).Recv()
		if r.GetCanceled() || r.GetHeader().GetRevision() != 4 {
			t.Errorf("%s: %v, %v", name, r, err)
		}
	}
}

func TestAReadOnlyNodeThatIsBehindDoesNotTakeAResumedWatcherBack(t *testing.T) {
	r, err := serveBehind(t, store.ErrReadOnly).watch(t.Context(), &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 5}).Recv()
	if err == nil && !r.Canceled && r.Header.Revision < 4 {
		t.Error("a watch from 5 was created at revision", r.Header.Revision)
	}
}

// If the stream were ended, etcd's client would resume the quiet watch from its start, which may be compacted by then.
func TestAQuietWatchOutlastsAnOutageBesideAWatchOfTheFuture(t *testing.T) {
	f, ctx := serveBehind(t, context.DeadlineExceeded), t.Context()
	stream := f.watch(ctx, &pb.WatchCreateRequest{Key: []byte("quiet"), StartRevision: 2})
	must(stream.Recv())
	future := &pb.WatchCreateRequest{Key: []byte("other"), StartRevision: 100}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: future}}); err != nil {
		t.Fatal(err)
	}
	if r, err := stream.Recv(); !r.GetCreated() || r.Canceled {
		t.Fatalf("the watch of the future got %v, %v", r, err)
	}
	must(f.Put(ctx, "other", ""))
	revision := must(f.Put(ctx, "quiet", "")).Header.Revision
	if r := must(stream.Recv()); len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		t.Errorf("the quiet watch got %v", r)
	}
}
