package follow

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

const (
	// queueBytesMax is three minutes of 3,000 writes of 7 KB a second. Beyond it, revisions are left in etcd.
	queueBytesMax = 4 << 30
	// changeOverheadBytes is about what a change takes in the queue, beside its key and value.
	changeOverheadBytes = 128
	// These keep a batch small enough for the leader to decide all of it in one step. A larger revision goes alone.
	batchBytesMax, batchChangesMax = 8 << 20, 2048
	// idleInterval is how long take waits for a revision.
	idleInterval = 250 * time.Millisecond

	// To serve a watcher that is behind, etcd stops its writes, reads all that the watcher lacks, and sends only
	// stripeRevisions of it. But one such pass serves up to 512 watchers, so a long way is split among many.
	stripeRevisions, stripesMax = 1000, 256
)

// A revision is its changes, in order.
type revision = []entry.KeyValue

func sizeOf(r revision) (bytes int64) {
	for i := range r {
		bytes += int64(len(r[i].Key) + r[i].Value.Len() + changeOverheadBytes)
	}
	return bytes
}

// A feed watches all of etcd, and keeps the revisions that the cluster has yet to take.
type feed struct {
	*mover
	cancel  context.CancelFunc
	running sync.WaitGroup
	grew    chan struct{}

	mu      sync.Mutex // guards the rest
	after   int64      // the revision before the queue's first
	queue   []revision
	bytes   int64
	failure error
}

func (m *mover) startFeed(ctx context.Context, after int64) *feed {
	f := &feed{mover: m, after: after, grew: make(chan struct{}, 1)}
	ctx, f.cancel = context.WithCancel(clientv3.WithRequireLeader(ctx))
	f.running.Go(func() {
		err := f.run(ctx)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.failure = err
	})
	return f
}

func (f *feed) stop() {
	if f != nil {
		f.cancel()
		f.running.Wait()
	}
}

// reaches reports whether f, which may be nil, has or will have all that follows a revision.
func (f *feed) reaches(after int64) bool {
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.after <= after
}

// take forgets all up to a revision, and returns a batch of what follows. That is empty if none comes soon.
func (f *feed) take(ctx context.Context, after int64) ([]revision, error) {
	for idle := time.After(idleInterval); ctx.Err() == nil; {
		if batch, err := f.batch(after); len(batch) > 0 || err != nil {
			return batch, err
		}
		select {
		case <-f.grew:
		case <-ctx.Done():
		case <-idle:
			return nil, nil
		}
	}
	return nil, ctx.Err()
}

func (f *feed) batch(after int64) ([]revision, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; f.after < after && len(f.queue) > 0; f.after++ {
		f.bytes -= sizeOf(f.queue[0])
		f.queue[0], f.queue = nil, f.queue[1:]
	}
	if len(f.queue) == 0 {
		return nil, f.failure
	}
	n, changes, bytes := 0, 0, int64(0)
	for ; n < len(f.queue); n++ {
		changes, bytes = changes+len(f.queue[n]), bytes+sizeOf(f.queue[n])
		if n > 0 && (changes > batchChangesMax || bytes > batchBytesMax) {
			break
		}
	}
	return slices.Clone(f.queue[:n]), nil
}

// end returns the last revision that f has had.
func (f *feed) end() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.after + int64(len(f.queue))
}

// add returns the last revision that f has had, and whether there is room for more.
func (f *feed) add(revisions []revision) (end int64, room bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range revisions {
		f.queue, f.bytes = append(f.queue, r), f.bytes+sizeOf(r)
	}
	wait.Wake(f.grew)
	return f.after + int64(len(f.queue)), f.bytes < queueBytesMax
}

func (f *feed) run(ctx context.Context) error {
	for {
		err := f.fill(ctx)
		switch {
		case isFinal(err) || ctx.Err() != nil:
			return err
		case err == nil:
			continue
		case !errors.Is(err, errFull):
			f.Logger.Warn("cannot watch etcd; trying again", "error", err)
		}
		_ = wait.Sleep(ctx, retryInterval) // the next round ends if ctx has
	}
}

var errFull = errors.New("the queue is full")

// fill adds to the queue until that is full, or it is time to choose again between one watch and many.
func (f *feed) fill(ctx context.Context) error {
	end, room := f.add(nil)
	if !room {
		return errFull
	}
	now, err := present(ctx, f.etcd)
	if err != nil {
		return err
	}
	watcher := clientv3.NewWatcher(f.etcd) // the token of an old stream may have expired
	defer watcher.Close()
	if stripes := min((now.Revision-end)/stripeRevisions, stripesMax); stripes > 1 {
		return f.fillStripes(ctx, watcher, end, stripes)
	}
	return f.read(watchAfter(ctx, watcher, end), end, func(revisions []revision, newest int64) bool {
		end, room := f.add(revisions)
		return room && newest-end < 2*stripeRevisions
	})
}

func (f *feed) fillStripes(ctx context.Context, watcher clientv3.Watcher, end, count int64) error {
	stripes := make([][]revision, count)
	readers, ctx := errgroup.WithContext(ctx)
	for i := range slices.Backward(stripes) { // so that the longest pass finds them all open
		after := end + int64(i)*stripeRevisions
		ctx, cancel := context.WithCancel(ctx)
		responses := watchAfter(ctx, watcher, after)
		readers.Go(func() error {
			defer cancel()
			return f.read(responses, after, func(revisions []revision, _ int64) bool {
				stripes[i] = append(stripes[i], revisions[:min(len(revisions), stripeRevisions-len(stripes[i]))]...)
				return len(stripes[i]) < stripeRevisions
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	f.add(slices.Concat(stripes...))
	return nil
}

func watchAfter(ctx context.Context, watcher clientv3.Watcher, after int64) clientv3.WatchChan {
	return watcher.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(after+1))
}

// read yields each response's revisions, of which etcd splits none, and etcd's own, for as long as more are wanted.
func (f *feed) read(responses clientv3.WatchChan, after int64, yield func(revisions []revision, newest int64) (more bool)) error {
	for r := range responses {
		switch {
		case r.CompactRevision != 0:
			return compaction(r.CompactRevision)
		case r.Err() != nil:
			return r.Err()
		case r.Header.ClusterId != f.source:
			return finalf("the endpoints belong to two clusters, %x and %x", f.source, r.Header.ClusterId)
		}
		var revisions []revision
		for _, e := range r.Events {
			if e.Kv.ModRevision == after+1 {
				after, revisions = after+1, append(revisions, nil)
			} else if e.Kv.ModRevision != after || revisions == nil {
				return finalf("etcd's watch went from revision %d to %d. %s", after, e.Kv.ModRevision, startOver)
			}
			kv := entry.KeyValue{Key: e.Kv.Key}
			if e.Type == clientv3.EventTypePut {
				kv.Value, kv.CreateRevision, kv.Version, kv.Lease = entry.ValueOf(e.Kv.Value), e.Kv.CreateRevision, e.Kv.Version, e.Kv.Lease
			}
			revisions[len(revisions)-1] = append(revisions[len(revisions)-1], kv)
		}
		if !yield(revisions, r.Header.Revision) {
			return nil
		}
	}
	return errors.New("the watch has ended")
}
