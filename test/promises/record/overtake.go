package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	h "promises/history"
)

// watchPatience is how long a watch gets to deliver what its node has, or can fetch from a sound bucket.
const watchPatience = 15 * time.Second

// A pulled watch is read only when its owner says so. It is recorded like any other.
type pulled struct {
	*Recorder
	n       *node
	s       *h.Session
	stream  pb.Watch_WatchClient
	end     context.CancelFunc
	reached highWater
	over    bool // the server ended it
	late    bool // it was closed for taking too long
}

func (r *Recorder) pull(ctx context.Context, n *node, s *h.Session) *pulled {
	w := &pulled{Recorder: r, n: n, s: s}
	ctx, w.end = context.WithCancel(ctx)
	r.open(s)
	var err error
	if w.stream, err = pb.NewWatchClient(n.conn.Load()).Watch(ctx); err != nil {
		w.over = true
		return w
	}
	_ = w.stream.Send(n.watchRequest(s)) // Recv reports the cause
	w.readUntil(func(m *h.Message) bool { return m.Created })
	return w
}

// readUntil tells whether such a message came in time.
func (w *pulled) readUntil(enough func(*h.Message) bool) bool {
	timer := time.AfterFunc(watchPatience, w.end)
	defer timer.Stop()
	for !w.over && !w.late {
		resp, err := w.stream.Recv()
		if err != nil {
			w.late = !timer.Stop()
			w.over = !w.late
			break
		}
		m := w.n.message(resp)
		w.note(w.s, m, &w.reached)
		if w.over = m.Canceled || m.Compacted > 0; !w.over && enough(m) {
			return true
		}
	}
	return false
}

func (w *pulled) reach(rev int64) bool {
	return w.reached.Load() >= rev || w.readUntil(func(*h.Message) bool { return w.reached.Load() >= rev })
}

// retire ends the watch. Unless the server has ended it, it was owed all up to rev.
func (w *pulled) retire(rev int64) {
	if w.reach(rev); !w.over {
		w.note(w.s, &h.Message{T: h.Now(), Closed: h.ClosedRetired, Rev: rev}, &w.reached)
	}
	w.end()
}

// write insists on a put, and returns its revision.
func (r *Recorder) write(ctx context.Context, key string, padding int) int64 {
	res, _ := r.insist(ctx, func() *h.Op { return plain(r.sizedPut(key, padding)) })
	return res.Rev
}

// compactAt compacts at a revision of the moment, as soon as the recorder has witnessed it.
func (r *Recorder) compactAt(ctx context.Context, rev int64) {
	r.replaying.Lock()
	defer r.replaying.Unlock()
	for r.witnessed.Load() < rev && sleep(ctx, time.Millisecond) {
	}
	r.horizon.raise(rev)
	if r.do(ctx, r.front(0), r.cfg.Timeout, &h.Op{Kind: h.Compact, Rev: rev}).Outcome == h.OK {
		r.compacted.raise(rev)
	}
}

// Overtake has a watcher of previous values on each node stop reading until all its buffers are full.
// A compaction then passes it, and it reads again.
func (r *Recorder) Overtake(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	var watches []*pulled
	for i, endpoint := range r.lasting() {
		n, err := r.dial(endpoint, loadUser, grpc.WithInitialWindowSize(1<<16))
		if err != nil {
			return err
		}
		defer n.conn.Load().Close()
		watches = append(watches, r.pull(ctx, n, &h.Session{Watcher: "slow", Node: r.front(i), Filter: h.Filter{Key: "s/", End: "s0"}, PrevKV: true}))
	}
	var last int64
	for i := range 70 {
		padding := 50_000
		if i >= 50 {
			padding = 100
		}
		last = r.write(ctx, fmt.Sprint("s/", i%10), padding)
	}
	r.compactAt(ctx, last)
	for _, w := range watches {
		w.retire(last)
	}
	return nil
}

// VisitReadOnly reads and watches a node that only follows the bucket, while compactions come close to the present.
// The other nodes get such quiet watchers too.
func (r *Recorder) VisitReadOnly(ctx context.Context, endpoint string) error {
	n, err := r.dial(endpoint, loadUser)
	if err != nil {
		return err
	}
	defer n.conn.Load().Close()
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	read := func(key, end string) h.Result {
		return r.record(ctx, h.ReadOnlyNode, r.cfg.Timeout, plain(h.Step{Do: h.Get, Key: key, End: end, Serializable: true}), n.call)
	}
	reader.Go(func() {
		for i := 0; sleep(ctx, glanceEvery); i++ {
			read(groupFilter(i%groups).Key, groupFilter(i%groups).End)
			read(coldKey(i%coldKeys), "")
		}
	})
	for round := 0; round < 3 && ctx.Err() == nil; round++ {
		key := fmt.Sprint("u/", round)
		from := r.write(ctx, key, 0)
		for read(key, "").Rev < from && sleep(ctx, 50*time.Millisecond) {
		}
		quiet := func(n *node, number int) *pulled {
			w := r.pull(ctx, n, &h.Session{Watcher: "quiet", Node: number, Filter: h.Filter{Key: key}, From: from, Current: true})
			w.reach(from)
			return w
		}
		watches := []*pulled{quiet(n, h.ReadOnlyNode)}
		for i := range r.lasting() {
			watches = append(watches, quiet(r.fronts()[i], r.front(i)))
		}
		// A busy watch that a compaction passes may be told so, but until then it is exact.
		busy := r.pull(ctx, n, &h.Session{Watcher: "busy", Node: h.ReadOnlyNode, Filter: h.Filter{Key: "k/", End: "k0"}, From: from, PrevKV: true})
		sleep(ctx, 2*time.Second)
		mark, _ := r.insist(ctx, r.marker)
		busy.retire(mark.Rev)
		r.compactAt(ctx, r.write(ctx, "p/quiet", 0))
		last := r.write(ctx, key, 0)
		for _, w := range watches {
			w.retire(last)
		}
	}
	return nil
}

// Replay has one node replay what is too old for its memory, unless excused says afterwards that it need not have.
func (r *Recorder) Replay(ctx context.Context, node int, excused func() bool) {
	r.replaying.Lock()
	defer r.replaying.Unlock()
	mark, _ := r.insist(ctx, r.marker)
	w := r.pull(ctx, r.nodes[node], &h.Session{Watcher: "replay", Node: node, Filter: h.Filter{Key: "k/", End: "k0"}, PrevKV: true,
		From: max(r.base+1, r.horizon.Load(), r.young.Load())})
	if w.reach(mark.Rev) || !excused() {
		w.retire(mark.Rev)
	}
	w.end()
}
