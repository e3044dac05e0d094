// Package peers fetches large values from the caches of the other nodes, which answer a hundred times sooner than the bucket.
//
// Every value is checked against its name, so a peer can cost time and never an answer. Nor does it cost much time: one that
// is late has its question put to the next as well, and is then asked last for a while. See journal/1051-peers-before-the-bucket.md.
package peers

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// Nodes are the cluster's other nodes.
type Nodes interface {
	// Names returns those that are worth asking, best first.
	Names() []string
	// Values returns what that node has of the values of kvs, in their order. It need not check them, and must end with ctx.
	Values(ctx context.Context, name string, kvs []*entry.KeyValue) ([][]byte, error)
}

const (
	// questionBytes is how much one question asks for, with up to one value more.
	questionBytes = 1 << 20
	// A caller that wants up to fewBytes shares a question with others, and waits behind no bulk work.
	fewBytes = 128 << 10
	// These bound the questions in flight, for all callers together.
	bulkQuestionsMax, sharedQuestionsMax = 8, 4

	// The bucket is better at bulk work than peers that lack the values, or have them on a slow disk. So a hurried caller
	// leaves them after barrenMax questions in a row that gave nothing, or if over longBytes are left after trialTime below rateMin.
	barrenMax = 16
	longBytes = 256 << 20
	trialTime = 2 * time.Second
	rateMin   = 32 << 20 // bytes a second
)

// A Manner says how long a caller waits for the peers.
type Manner bool

const (
	// Hurried is for a caller that can go to the bucket. It leaves out peers that have just failed, and gives up on silent ones.
	Hurried Manner = false
	// Patient asks every peer, and waits for as long as Nodes does.
	Patient Manner = true
)

// A Fetcher is safe for concurrent use. A nil one finds nothing.
type Fetcher struct {
	nodes  Nodes
	logger *slog.Logger
	doubts doubts

	bulkPace, sharedPace pace
	bulkTurns            chan struct{} // has an element for each such question in flight
	shared               sharedQuestions
	fetched              atomic.Int64
}

// New returns nil if nodes is.
func New(nodes Nodes, logger *slog.Logger) *Fetcher {
	if nodes == nil {
		return nil
	}
	f := &Fetcher{nodes: nodes, logger: logger, bulkTurns: make(chan struct{}, bulkQuestionsMax)}
	f.bulkPace.least, f.sharedPace.least = 100*time.Millisecond, 10*time.Millisecond
	return f
}

// Fetched returns how many values the peers have given.
func (f *Fetcher) Fetched() int64 {
	if f == nil {
		return 0
	}
	return f.fetched.Load()
}

// A want is one of a caller's values.
type want struct {
	revision int64
	place    int
}

// Fetch passes yield the values of kvs that some peer has, and returns kvs with nil in their places. Any of kvs may be nil already.
// yield may be called by several goroutines at once, and must not modify a value.
func (f *Fetcher) Fetch(ctx context.Context, manner Manner, kvs []*entry.KeyValue, yield func(i int, value []byte)) (rest []*entry.KeyValue) {
	if f == nil || len(f.names(manner)) == 0 {
		return kvs
	}
	var wants []want
	var bytes int64
	for i, kv := range kvs {
		if kv != nil {
			wants, bytes = append(wants, want{kv.ModRevision, i}), bytes+int64(kv.Value.Len())
		}
	}
	rest = slices.Clone(kvs)
	fetch := func(some []want, ask func([]*entry.KeyValue) [][]byte) (gotBytes int64) {
		asked := make([]*entry.KeyValue, len(some))
		for j, w := range some {
			asked[j] = kvs[w.place]
		}
		for j, value := range ask(asked) {
			if value != nil {
				yield(some[j].place, value)
				rest[some[j].place], gotBytes = nil, gotBytes+int64(asked[j].Value.Len())
			}
		}
		return gotBytes
	}
	switch {
	case len(wants) == 0:
	case bytes <= fewBytes && manner == Hurried:
		fetch(wants, func(asked []*entry.KeyValue) [][]byte { return f.askShared(ctx, asked) })
	default:
		// A cache has its values roughly in the order of their revisions, so a disk that must be read is read in order.
		slices.SortFunc(wants, func(a, b want) int { return cmp.Compare(a.revision, b.revision) })
		job := bulkJob{kvs: kvs, manner: manner, began: time.Now(), wants: wants, leftBytes: bytes}
		var askers sync.WaitGroup
		for range min(bulkQuestionsMax, bytes/job.questionBytes()+1) {
			askers.Go(func() {
				for some := job.next(); len(some) > 0 && ctx.Err() == nil; some = job.next() {
					job.note(fetch(some, func(asked []*entry.KeyValue) [][]byte { return f.askInTurn(ctx, manner, asked) }))
				}
			})
		}
		askers.Wait()
	}
	return rest
}

// A bulkJob deals one caller's values out as questions.
type bulkJob struct {
	kvs    []*entry.KeyValue
	manner Manner
	began  time.Time

	mu                  sync.Mutex // guards the rest
	wants               []want     // that are left
	leftBytes, gotBytes int64
	takenBytes          int64
	barren              int
}

// questionBytes cuts even a page of a list into several questions, which are answered side by side.
func (j *bulkJob) questionBytes() int64 {
	return min(max((j.leftBytes+j.takenBytes)/bulkQuestionsMax, 2*fewBytes), questionBytes)
}

// next returns the next question, or nothing.
func (j *bulkJob) next() (some []want) {
	j.mu.Lock()
	defer j.mu.Unlock()
	took := time.Since(j.began)
	slow := j.leftBytes > longBytes && took > trialTime && float64(j.gotBytes) < rateMin*took.Seconds()
	if j.manner == Hurried && (slow || j.barren >= barrenMax) {
		j.wants = nil
	}
	n, bytes := 0, int64(0)
	for limit := j.questionBytes(); n < len(j.wants) && bytes < limit; n++ {
		bytes += int64(j.kvs[j.wants[n].place].Value.Len())
	}
	some, j.wants = j.wants[:n], j.wants[n:]
	j.leftBytes, j.takenBytes = j.leftBytes-bytes, j.takenBytes+bytes
	return some
}

func (j *bulkJob) note(gotBytes int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.gotBytes, j.barren = j.gotBytes+gotBytes, j.barren+1; gotBytes > 0 {
		j.barren = 0
	}
}

// askInTurn is ask for bulk work. The turns go round, so a page of a list waits for one question of a fill, and not for all.
func (f *Fetcher) askInTurn(ctx context.Context, manner Manner, kvs []*entry.KeyValue) [][]byte {
	select {
	case f.bulkTurns <- struct{}{}:
		defer func() { <-f.bulkTurns }()
		return f.ask(ctx, manner, &f.bulkPace, kvs)
	case <-ctx.Done():
		return nil
	}
}
