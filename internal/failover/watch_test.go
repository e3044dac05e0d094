package failover

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/cairn-kv/cairn/internal/format/extension"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
)

type watchStream struct {
	*rig
	stream pb.Watch_WatchClient
}

func (r *rig) watch() watchStream { return r.watchIn(r.ctx) }

func (r *rig) watchIn(ctx context.Context) watchStream {
	stream, err := pb.NewWatchClient(r.conn).Watch(ctx)
	r.must(err)
	return watchStream{r, stream}
}

func (w watchStream) create(r *pb.WatchCreateRequest) { w.must(w.stream.Send(createRequest(r))) }
func (w watchStream) cancel(id int64)                 { w.must(w.stream.Send(cancelRequest(id))) }
func (w watchStream) askProgress()                    { w.must(w.stream.Send(progressRequest())) }

func (w watchStream) next() *pb.WatchResponse {
	w.Helper()
	response, err := w.stream.Recv()
	w.must(err)
	return response
}

func (w watchStream) expectEvent(id, revision int64) *pb.WatchResponse {
	w.Helper()
	r := w.next()
	if r.WatchId != id || len(r.Events) != 1 || r.Events[0].Kv.ModRevision != revision {
		w.Fatalf("watch %d is owed revision %d, and the stream gave %v", id, revision, r)
	}
	return r
}

// Every revision changes the same few keys, with values so large that each is fragmented.
func TestWatchesAreExactThroughBreaksAtRandomMoments(t *testing.T) {
	const keys, watches = 3, 40
	r := newRig(t, etcdapi.Options{MaxRequestBytes: 1})
	txn := new(pb.TxnRequest)
	for key := range keys {
		txn.Success = append(txn.Success, store.Put(&pb.PutRequest{Key: fmt.Appendf(nil, "key%d", key), Value: make([]byte, 200<<10)}).Txn.Success...)
	}
	// The small window keeps most of a response on its way when a connection breaks.
	sometimesBreak := func() {
		if rand.N(10) == 0 {
			r.resetAll()
		}
	}

	w := r.watch()
	type progress struct{ revision, key int64 } // of the next event
	owed := map[int64]*progress{}
	asked, created, canceled, fragmented, revision := int64(0), int64(0), int64(0), false, int64(1)
	isSettled := func() bool {
		for _, p := range owed {
			if p.revision <= revision {
				return false
			}
		}
		return created == asked && canceled == max(0, asked-3)
	}
	for asked < watches {
		// Each round has an explicit or an automatic id, and cancels an older watch, without waiting between.
		request := &pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Fragment: true}
		if asked%2 == 1 {
			request.WatchId, request.StartRevision = asked, revision
		}
		start := request.StartRevision
		w.create(request)
		sometimesBreak()
		if asked++; asked > 3 {
			w.cancel(asked - 4)
		}
		w.askProgress()
		revision = r.commit(store.Command{Kind: store.KindTxn, Txn: txn})

		for continuing := false; continuing || !isSettled(); {
			sometimesBreak()
			response := w.next()
			p := owed[response.WatchId]
			switch {
			case response.Created && !response.Canceled && response.WatchId == created:
				owed[created], created = &progress{revision: max(start, 2)}, created+1
				if start == 0 {
					owed[response.WatchId].revision = response.Header.Revision + 1
				}
			case response.Canceled && response.WatchId == canceled:
				delete(owed, canceled)
				canceled++
			case response.WatchId == allWatches && !response.Created:
				for id, p := range owed {
					if p.revision <= response.Header.Revision {
						t.Fatalf("a notice of revision %d, while watch %d is owed %+v", response.Header.Revision, id, p)
					}
				}
			case p == nil || len(response.Events) == 0:
				t.Fatalf("with %d created and %d canceled, the stream gave %v", created, canceled, response.Header)
			}
			for _, event := range response.Events {
				if event.Kv.ModRevision != p.revision || string(event.Kv.Key) != fmt.Sprint("key", p.key) {
					t.Fatalf("watch %d is owed %+v, and got %s at %d", response.WatchId, p, event.Kv.Key, event.Kv.ModRevision)
				}
				p.revision, p.key = p.revision+(p.key+1)/keys, (p.key+1)%keys
			}
			continuing, fragmented = response.Fragment, fragmented || response.Fragment
		}
	}
	if !fragmented || len(r.reasons()) == 0 {
		t.Error("no response was fragmented, or no connection broke")
	}
}

func TestAQuietWatchSurvivesACompactionAndThenABreak(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	// Only a caller that resumes by itself is shown the checkpoint, which the test must wait for.
	w := r.watchIn(extension.AskResumable(r.ctx))
	w.create(&pb.WatchCreateRequest{Key: []byte("quiet")})
	w.next()
	r.put("other", nil)
	compacted := r.put("other", nil)
	r.commit(store.Command{Kind: store.KindCompact, Revision: compacted})
	for w.next().Header.Revision < compacted {
	}
	r.resetAll()
	revision := r.put("quiet", nil)
	response := w.next()
	for response.WatchId == extension.CheckpointID {
		response = w.next()
	}
	if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
		t.Errorf("got %v", response)
	}
}

func TestAQuietWatchSurvivesABreakAndThenACompaction(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("quiet")})
	w.next()
	r.resetAll() // and the stream moves only once it is read
	r.awaitStates("the watch's departure", func([]NodeState) bool { return r.store.Watchers() == 0 })
	r.put("other", nil)
	r.commit(store.Command{Kind: store.KindCompact, Revision: r.put("other", nil)})
	w.expectEvent(0, r.put("quiet", nil))
}

// betweenNodes returns a stream with a watch of the keys from "b" to "d", which moves once it is next read.
func betweenNodes(t *testing.T) watchStream {
	w := newRig(t, etcdapi.Options{}).watch()
	w.put("c", nil)
	w.create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("d")})
	w.next()
	w.resetAll()
	w.awaitStates("the watch's departure", func([]NodeState) bool { return w.store.Watchers() == 0 })
	return w
}

func (r *rig) compact(revision int64) int64 {
	r.commit(store.Command{Kind: store.KindCompact, Revision: revision})
	return revision
}

func TestAWatchBetweenNodesIsToldOfACompactionThatTookOneOfItsEvents(t *testing.T) {
	for name, keys := range map[string][]string{
		"the first":               {"b", "a", "d"},
		"the last":                {"a", "d", "c"},
		"of a key that came back": {"c", "a", "c", "d"},
		"of a key that has gone":  {"a", "b", "-b", "d"},
	} {
		t.Run(name, func(t *testing.T) {
			w := betweenNodes(t)
			for _, key := range keys {
				if gone, ok := strings.CutPrefix(key, "-"); ok {
					w.commit(store.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(gone)}))
				} else {
					w.put(key, nil)
				}
			}
			compacted := w.compact(w.put("other", nil))
			w.put("b", nil)
			if r := w.next(); r.CompactRevision != compacted {
				t.Errorf("got %v", r)
			}
		})
	}
}

func TestAWatchBetweenNodesGetsTheEventAtACompactionsOwnRevision(t *testing.T) {
	w := betweenNodes(t)
	w.put("a", nil)
	w.put("d", nil)
	w.expectEvent(0, w.compact(w.put("b", nil)))
}

// forget leaves the store as a restore would: its records are in the bucket, and no longer in memory.
func (r *rig) forget() {
	r.must(r.store.Flush(r.ctx))
	r.store.History.Reset(r.store.History.Current())
}

func TestAWatchBetweenNodesIsToldOfACompactionOfWhatItsNextNodeNeverSaw(t *testing.T) {
	w := betweenNodes(t)
	w.put("b", nil)
	w.forget()
	w.put("other", nil)
	compacted := w.compact(w.put("other", nil))
	w.put("b", nil)
	if r := w.next(); r.CompactRevision != compacted {
		t.Errorf("got %v", r)
	}
}

func TestAQuietWatchSurvivesACompactionThoughItsNextNodeHasJustRestored(t *testing.T) {
	w := betweenNodes(t)
	w.put("other", nil)
	w.forget()
	w.compact(w.put("other", nil))
	w.expectEvent(0, w.put("b", nil))
}

func TestAnIdleWatchStillGetsProgressNoticesAfterABreak(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("key")})
	w.next()
	revision := r.put("key", nil)
	w.expectEvent(0, revision)
	r.resetAll()
	w.askProgress()
	if notice := w.next(); notice.WatchId != allWatches || notice.Header.Revision != revision {
		t.Errorf("got %v", notice)
	}
}

func TestACompactedWatchIsReportedOnceAndCanStillBeCanceled(t *testing.T) {
	r := newRig(t, etcdapi.Options{})
	r.put("key", nil)
	r.commit(store.Command{Kind: store.KindCompact, Revision: r.put("key", nil)})
	w := r.watch()
	w.create(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1})
	if created, ended := w.next(), w.next(); !created.Created || ended.CompactRevision != 3 {
		t.Fatalf("got %v, then %v", created, ended)
	}
	r.resetAll()
	w.cancel(0)
	if canceled := w.next(); !canceled.Canceled || canceled.CompactRevision != 0 {
		t.Errorf("got %v", canceled)
	}
}

// etcd's client 3.4 resumes at a notice's revision, and not after it.
func TestAWatchIsHandedOverWithNoNoticeAtTheRevisionOfItsOwnEvent(t *testing.T) {
	p := newWatchPosition(false)
	at := func(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }
	notices := func(responses ...*pb.WatchResponse) (revisions []int64) {
		for _, r := range responses {
			if _, err := p.receive(r); err != nil {
				t.Fatal(err)
			}
		}
		p.giveUp()
		for r := new(pb.WatchResponse); p.handOver(r); {
			revisions = append(revisions, r.Header.Revision)
		}
		return revisions
	}
	checkpoint := func(revision int64) *pb.WatchResponse {
		return &pb.WatchResponse{Header: at(revision), WatchId: extension.CheckpointID}
	}
	event := &pb.WatchResponse{Header: at(6), Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: 6}}}}
	p.send(createRequest(&pb.WatchCreateRequest{Key: []byte("key")}))
	if got := notices(&pb.WatchResponse{Header: at(1), Created: true}, checkpoint(5), event, checkpoint(6)); got != nil {
		t.Errorf("after its event it is told of %v", got)
	}
	if got := notices(checkpoint(7)); !slices.Equal(got, []int64{7}) {
		t.Errorf("after a later checkpoint it is told of %v", got)
	}
}
