package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cairn-kv/cairn/test/faults/record"
)

const (
	progressInterval = 700 * time.Millisecond
	stallMax         = 5 * time.Second // of a slow watcher
	visitMax         = 3 * time.Second // of a watcher that moves on
	returners        = 3               // watchers of quiet keys, on each endpoint
	// slowWindowBytes is gRPC's least window. Setting one stops it from growing.
	slowWindowBytes  = 64 << 10
	responseBytesMax = 1 << 30
)

func (l *Load) startWatchers(e *endpoint) {
	// These leave resuming to the stock client: on the same node, or on any.
	stay := func(keys record.Range, previous bool, address string, client *clientv3.Client) {
		l.follow(record.Watch{Endpoint: address, Range: keys, Start: 1, Previous: previous}, func(w *record.Watch) {
			l.watch(l.ctx, client, w, l.done)
		})
	}
	stay(everything, true, e.address, e.client)
	stay(everything, false, "", l.roaming)
	stay(record.Range{Key: hotKey(0)}, true, "", l.roaming)
	for i := range l.size.NarrowWatchers {
		stay(group(rand.N(groups)), i%2 == 0, e.address, e.client)
	}
	// This one resumes by hand, each time on another node.
	l.follow(record.Watch{Range: group(0), Start: 1, Previous: true}, func(w *record.Watch) { l.visit(l.anyEndpoint(), w) })
	l.senders.Go(func() { l.replay(e) })
	for range returners {
		l.senders.Go(func() { l.returnToQuietKeys(e) })
	}
	l.senders.Go(func() {
		for sleep(l.finishing, progressInterval) {
			_ = e.client.RequestProgress(l.finishing) // a notice is never owed
		}
	})
}

// next returns the revision from which a watch would be resumed.
func next(w *record.Watch) int64 {
	if len(w.Deliveries) == 0 {
		return w.Start
	}
	d := w.Deliveries[len(w.Deliveries)-1]
	return max(w.Start, d.Reach()+1, d.Compacted)
}

// done reports whether a watch has reached the last write of Finish.
func (l *Load) done(w *record.Watch) bool { return l.final.Load() != 0 && next(w) > l.final.Load() }

// follow keeps a watcher going to the end of the run. Whenever one watch ends,
// it opens another from where that one stopped.
func (l *Load) follow(w record.Watch, watch func(*record.Watch)) {
	l.watchers.Go(func() {
		for {
			current := l.open(w)
			watch(current)
			if l.done(current) {
				return
			}
			if !sleep(l.ctx, retryInterval) {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.stalled = append(l.stalled, current)
				return
			}
			w.Start = next(current)
		}
	})
}

// open enters a watch in the record. Its deliveries are its caller's to add.
func (l *Load) open(w record.Watch) *record.Watch {
	w.Call = l.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Watches = append(l.record.Watches, &w)
	return &w
}

// watch records a stock client's watch until it has had enough, or ends.
func (l *Load) watch(ctx context.Context, client *clientv3.Client, w *record.Watch, enough func(*record.Watch) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := []clientv3.OpOption{clientv3.WithRange(w.End), clientv3.WithRev(w.Start), clientv3.WithProgressNotify()}
	if w.Previous {
		options = append(options, clientv3.WithPrevKV())
	}
	for response := range client.Watch(ctx, w.Key, options...) {
		if response.Err() != nil && response.CompactRevision == 0 {
			return
		}
		l.deliver(w, response.Header.GetRevision(), response.CompactRevision, response.Events)
		if enough(w) {
			return
		}
	}
}

func (l *Load) deliver(w *record.Watch, revision, compacted int64, events []*mvccpb.Event) {
	d := record.Delivery{At: l.Now(), Compacted: compacted}
	if len(events) == 0 && compacted == 0 {
		d.Progress = revision
	}
	for _, event := range events {
		kv := kvOf(event.Kv)
		if kv.Deleted() != (event.Type == mvccpb.Event_DELETE) {
			kv.Version = -1 // which matches nothing
		}
		d.Events = append(d.Events, record.Event{Revision: kv.Mod, KV: kv.Digest(), Previous: kvOf(event.PrevKv).Digest()})
	}
	w.Deliveries = append(w.Deliveries, d)
}

// visit watches on one endpoint for a while.
func (l *Load) visit(e *endpoint, w *record.Watch) {
	ctx, cancel := context.WithTimeout(l.ctx, rand.N(visitMax))
	defer cancel()
	w.Endpoint = e.address
	l.watch(ctx, e.client, w, l.done)
}

// replay opens one short watch after another, from the past or the near future.
func (l *Load) replay(e *endpoint) {
	for sleep(l.finishing, retryInterval) {
		w := record.Watch{Range: group(rand.N(groups)), Start: l.pastRevision(), Previous: rand.N(2) == 0}
		switch rand.N(8) {
		case 0:
			w.Start = l.Revision() + rand.Int64N(int64(l.size.Writes)) + 1
		case 1:
			w.Range = everything
		}
		l.visit(e, l.open(w))
	}
}

// returnToQuietKeys opens watches that have little or nothing to replay, and so
// may skip. Many start at a key's last change or just after it, where a skip that
// is one out would show. The next event or progress notice reveals what was missed.
func (l *Load) returnToQuietKeys(e *endpoint) {
	for sleep(l.finishing, retryInterval) {
		i := rand.N(quietKeys)
		w := record.Watch{Range: record.Range{Key: quietKey(i)}, Start: l.pastRevision(), Previous: rand.N(2) == 0}
		if mod, ok := l.lastMods.Load(w.Key); ok && rand.N(2) == 0 {
			w.Start = mod.(int64) + rand.Int64N(2)
		}
		if rand.N(2) == 0 {
			w.End = quietKey(i + 1 + rand.N(quietKeys))
		}
		l.visit(e, l.open(w))
	}
}

// watchSlowly stops reading now and then. The stock client would read on into
// its own memory, so this is bare gRPC. A Start of 0 watches from the present.
func (l *Load) watchSlowly(w *record.Watch) {
	conn, err := grpc.NewClient(w.Endpoint, withTCPKeepalive, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithInitialWindowSize(slowWindowBytes), grpc.WithInitialConnWindowSize(slowWindowBytes))
	if err != nil {
		return
	}
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(l.ctx, grpc.MaxCallRecvMsgSize(responseBytesMax))
	if err != nil {
		return
	}
	create := &pb.WatchCreateRequest{Key: []byte(w.Key), RangeEnd: []byte(w.End), StartRevision: w.Start}
	if stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) != nil {
		return
	}
	for stallAt := time.Now(); !l.done(w); {
		response, err := stream.Recv()
		switch {
		case err != nil || response.Canceled && response.CompactRevision == 0:
			return
		case response.CompactRevision != 0:
			l.deliver(w, 0, response.CompactRevision, nil)
			return
		case !response.Created:
			l.deliver(w, response.Header.Revision, 0, response.Events)
		case w.Start == 0:
			w.Start = response.Header.Revision + 1
		}
		if time.Now().After(stallAt) {
			sleep(l.finishing, rand.N(stallMax))
			stallAt = time.Now().Add(rand.N(stallMax))
		}
	}
}

func (l *Load) stalledWatches() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var errs []error
	for _, w := range l.stalled {
		errs = append(errs, fmt.Errorf("%v stalled at revision %d, short of %d", w, next(w), l.final.Load()))
	}
	return errors.Join(errs...)
}
