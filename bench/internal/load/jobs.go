package load

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/bench/internal/wire"
	"github.com/cairn-kv/cairn/bench/internal/workload"
	"github.com/cairn-kv/cairn/internal/base/deque"
)

// A job is a key that one write creates and one deletes. It has a value like that of some task, and its name is
// that task's, a mark, and the number of its creation. So a deletion's event, which has no value, still names its write.
const jobMark = "/job-"

// A jobQueue has the jobs that may be deleted, oldest first.
type jobQueue struct {
	mu      sync.Mutex // guards created
	created deque.Deque[*write]
}

func (q *jobQueue) add(creation *write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.created.Push(creation)
}

// take returns the oldest job's creation, or nil unless more than so many are left.
func (q *jobQueue) take(keep int) *write {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.created.Len() <= keep {
		return nil
	}
	defer q.created.DropFront(1)
	return *q.created.At(0)
}

// beginJobWrite starts a creation or a deletion. Until there is a job for each machine in ten, it starts a creation.
func (g *Generator) beginJobWrite(op workload.Op, due time.Duration) *write {
	if op.Kind == workload.Delete {
		if creation := g.jobs.take(len(g.fanOut) / 10); creation != nil {
			w := g.beginAs(workload.Delete, creation.key, due)
			w.previous.Store(creation.id)
			creation.deletion.Store(w.id)
			return w
		}
	}
	return g.beginAs(workload.Create, op.Key, due)
}

// writeJob makes a creation or a deletion take effect exactly once. Nothing races with either.
func (g *Generator) writeJob(w *write) error {
	before, repeated := g.Revision(), false
	r := swaps.Get().(*wire.Swap)
	defer swaps.Put(r)
	r.Key, r.Delete, r.Base = g.ledger.appendName(nil, w), w.kind == workload.Delete, g.ledger.at(w.previous.Load()).revision.Load()
	if !r.Delete {
		r.Value = g.Fleet.AppendValue(r.Value[:0], w.key, g.ledger.tag(w))
	}
	w.sent.Store(int64(g.Now()))
	w.attempts = 1
	err := g.callNoting(pb.KV_Txn_FullMethodName, r, r, g.AttemptTimeout, &repeated, false)
	switch {
	case err != nil:
	case r.Succeeded:
		g.noteTerm(r.Term)
		err = g.ledger.committed(w, r.Revision)
	case repeated && !r.Delete && len(r.Found) == 1 && bytes.Equal(r.Found[0].Key, r.Key):
		_, err = g.ledger.observe(keyValue(r.Found[0]))
	case repeated && r.Delete && len(r.Found) == 0: // only a watcher can tell at which revision
		err = g.await("deletion never reached a watcher", func() int64 { return 1 - min(1, w.revision.Load()) })
	default:
		err = fmt.Errorf("comparing %q with revision %d failed, though nobody else wrote it", r.Key, r.Base)
	}
	if err != nil {
		return err
	}
	// A repeated creation's job stays, since a stray copy would rightly create it again once it was deleted.
	if !r.Delete && !repeated {
		g.jobs.add(w)
	}
	return g.confirm(w, before)
}

// appendName appends the name of the key that w writes.
func (l *ledger) appendName(b []byte, w *write) []byte {
	b = append(b, l.fleet.Name(w.key)...)
	switch w.kind {
	case workload.Create:
		return strconv.AppendUint(append(b, jobMark...), uint64(w.id), 10)
	case workload.Delete:
		return strconv.AppendUint(append(b, jobMark...), uint64(w.previous.Load()), 10)
	}
	return b
}

func (l *ledger) writesKey(w *write, name []byte) bool {
	if w.kind == workload.Update {
		return bytes.Equal(name, l.fleet.Name(w.key))
	}
	var room [128]byte
	return bytes.Equal(name, l.appendName(room[:0], w))
}

// creationOf returns the write that creates the job of this name, or nil if there is none.
func (l *ledger) creationOf(name []byte) *write {
	_, digits, isJob := bytes.Cut(name, []byte(jobMark))
	if !isJob {
		return nil
	}
	id, err := strconv.ParseUint(string(digits), 10, 32)
	if err != nil || writeID(id) > l.count.Load() {
		return nil
	}
	if w := l.at(writeID(id)); w.kind == workload.Create && l.writesKey(w, name) {
		return w
	}
	return nil
}

// observeDeletion is observe for a deletion's event.
func (l *ledger) observeDeletion(kv wire.KeyValue) (*write, error) {
	creation := l.creationOf(kv.Key)
	if creation == nil || creation.deletion.Load() == 0 {
		return nil, fmt.Errorf("a deletion of %q that nobody asked for", kv.Key)
	}
	w := l.at(creation.deletion.Load())
	return w, l.committed(w, kv.Revision)
}

func (l *ledger) creationsIn(span workload.Span) (creations []*write) {
	for m := l.fleet.MachineOf(span.First); m <= l.fleet.MachineOf(span.End-1); m++ {
		l.adding.Lock()
		creations = append(creations, l.creations[m]...)
		l.adding.Unlock()
	}
	return creations
}

// checkJobs judges the jobs that a list of span had at a revision. A write whose outcome is still unknown may count either way.
func (l *ledger) checkJobs(listed map[*write]bool, span workload.Span, revision int64) error {
	for _, w := range l.creationsIn(span) {
		created, deletion := w.revision.Load(), l.at(w.deletion.Load())
		deleted := deletion.revision.Load()
		if created == 0 || deletion.id != 0 && deleted == 0 {
			continue
		}
		if exists := created <= revision && (deleted == 0 || deleted > revision); exists != listed[w] {
			return fmt.Errorf("%q was created at revision %d and deleted at %d, but a list at %d says that it exists: %t",
				l.appendName(nil, w), created, deleted, revision, listed[w])
		}
	}
	return nil
}
