package differential

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/cairn-kv/cairn/test/cluster/clustertest"
)

// nudgeInterval spaces progress requests: etcd drops one while a watch lags.
const nudgeInterval = 20 * time.Millisecond

// watches is a watch stream to each server, on which the same requests go out.
type watches struct {
	*run
	node    int
	streams [2]*stream // etcd's, then Cairn's
	close   context.CancelFunc
	open    map[int64]*pb.WatchCreateRequest
}

// A stream keeps what each watch received, one event to a response: how events
// are batched, and how watches interleave, is up to the server.
type stream struct {
	pb.Watch_WatchClient
	incoming chan *pb.WatchResponse
	err      error // why incoming was closed
	received map[int64][]*pb.WatchResponse
	whole    map[int64]int64 // each watch's last revision, unless more fragments of it are due
}

func (r *run) openWatches() *watches {
	ctx, cancel := context.WithCancel(r.t.Context())
	w := &watches{run: r, node: r.IntN(len(r.cairn)), close: cancel, open: map[int64]*pb.WatchCreateRequest{}}
	for i, conn := range []*grpc.ClientConn{r.etcd, r.cairn[w.node]} {
		client, err := pb.NewWatchClient(conn).Watch(ctx)
		require.NoError(r.t, err)
		// With little room, some watches fall behind between settlements.
		s := &stream{Watch_WatchClient: client, incoming: make(chan *pb.WatchResponse, 256),
			received: map[int64][]*pb.WatchResponse{}, whole: map[int64]int64{}}
		go s.receive(ctx)
		w.streams[i] = s
	}
	// One watch sees everything, and is never cancelled: an empty stream gets no progress.
	w.create(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true, WatchId: 1000})
	return w
}

func (s *stream) receive(ctx context.Context) {
	defer close(s.incoming)
	for {
		var response *pb.WatchResponse
		if response, s.err = s.Recv(); s.err != nil {
			return
		}
		select {
		case s.incoming <- response:
		case <-ctx.Done():
			return
		}
	}
}

func (w *watches) create(request *pb.WatchCreateRequest) {
	// A watch starts from its node's revision, so bring that up to date.
	w.callAt(w.node, &pb.RangeRequest{Key: []byte("a")}, unary(pb.NewKVClient, pb.KVClient.Range))
	w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	created := w.await(false, func(r *pb.WatchResponse) bool { return r.Created })
	if created.Canceled {
		if request.StartRevision > 0 { // no header passes over an event
			created.Header.Revision = min(created.Header.Revision, max(request.StartRevision-1, 1))
		}
		return
	}
	if request.StartRevision > 0 { // as docs/guide/compatibility.md says; this is the response that Cairn's is compared with
		created.Header.Revision = max(request.StartRevision-1, 1)
	}
	w.open[created.WatchId] = request
	if 0 < request.StartRevision && request.StartRevision < w.compacted {
		w.await(false, func(r *pb.WatchResponse) bool { return r.Canceled })
		w.end(created.WatchId, true)
	}
}

func (w *watches) cancel(id int64) {
	w.settle() // events that were on their way may be dropped
	w.end(id, false)
}

func (w *watches) end(id int64, ended bool) {
	w.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	if request := w.open[id]; request != nil {
		canceled := w.await(false, func(r *pb.WatchResponse) bool { return r.Canceled })
		if ended { // no header passes over an event
			canceled.Header.Revision = max(request.StartRevision-1, 1)
		}
	}
	delete(w.open, id)
	for _, s := range w.streams {
		delete(s.whole, id)
	}
}

// settle waits for both servers to report progress up to a new revision, and
// compares all that came before: progress must never be ahead of an event.
func (w *watches) settle() {
	goal := w.revision + 1
	for _, request := range w.open {
		goal = max(goal, request.StartRevision) // until then etcd reports nothing
	}
	for w.revision < goal {
		w.call(w.putRequest(), unary(pb.NewKVClient, pb.KVClient.Put))
	}
	w.await(true, func(r *pb.WatchResponse) bool { return isProgress(r) && r.Header.Revision == goal })

	want, got := w.streams[0].received, w.streams[1].received
	for _, id := range slices.Sorted(maps.Keys(want)) {
		for i := range min(len(want[id]), len(got[id])) {
			if events := want[id][i].Events; len(events) > 0 && w.open[id].GetPrevKv() {
				w.supplyPrevKV(events[0])
			}
			w.demandEqual(w.open[id], want[id][i], got[id][i])
		}
		if len(want[id]) != len(got[id]) {
			w.fatalf("watch %d %v: etcd sent %d messages and events, cairn %d", id, w.open[id], len(want[id]), len(got[id]))
		}
		w.events += len(want[id])
		delete(got, id)
	}
	if len(got) > 0 {
		w.fatalf("only cairn sent %.2000v", got)
	}
	clear(want)
}

func isProgress(r *pb.WatchResponse) bool {
	return r.WatchId == -1 && !r.Created && !r.Canceled && len(r.Events) == 0
}

func (w *watches) send(request *pb.WatchRequest) {
	w.sent++
	for _, s := range w.streams {
		require.NoError(w.t, s.Send(request))
	}
}

// await reads each stream up to the awaited response, and returns etcd's.
func (w *watches) await(nudge bool, awaited func(*pb.WatchResponse) bool) *pb.WatchResponse {
	etcds := w.awaitOn("etcd", w.streams[0], nudge, awaited)
	w.awaitOn("cairn", w.streams[1], nudge, awaited)
	return etcds
}

func (w *watches) awaitOn(server string, s *stream, nudge bool, awaited func(*pb.WatchResponse) bool) *pb.WatchResponse {
	var nudges <-chan time.Time
	if nudge {
		nudges = time.After(0)
	}
	for patience := time.After(clustertest.Patience); ; {
		select {
		case response, ok := <-s.incoming:
			if !ok {
				w.fatalf("%s ended the watch stream: %v", server, s.err)
			}
			if w.note(server, s, response); awaited(response) {
				return response
			}
		case <-nudges:
			require.NoError(w.t, s.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
			nudges = time.After(nudgeInterval)
		case <-patience:
			w.fatalf("%s's watch stream is silent; open are %v", server, w.open)
		}
	}
}

func (w *watches) note(server string, s *stream, response *pb.WatchResponse) {
	id, events := response.WatchId, response.Events
	if len(events) == 0 {
		if !isProgress(response) {
			anonymise(response.Header)
			s.received[id] = append(s.received[id], response)
		}
		return
	}
	first, last := events[0].Kv.ModRevision, events[len(events)-1].Kv.ModRevision
	if first <= s.whole[id] || last > response.Header.Revision || response.Fragment && !w.open[id].Fragment {
		w.fatalf("%s split a revision, or ran ahead of its header, after revision %d: %.2000v", server, s.whole[id], response)
	}
	if !response.Fragment {
		s.whole[id] = last
	}
	if s == w.streams[0] {
		w.noteRepeats(events)
	}
	for i := range events {
		s.received[id] = append(s.received[id], &pb.WatchResponse{Events: events[i : i+1]})
	}
}
