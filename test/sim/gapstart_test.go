package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// putBackBeyondAGap kills both followers, and the leader long after them. It puts back the head that they knew, and the records tell of no later one.
func (w *world) putBackBeyondAGap() (leader *node) {
	w.idle = true
	w.runFor(3 * second)
	w.afterRenewal()
	w.runFor(200 * ms)
	leader, last := w.holder(), w.head.Head
	for _, other := range w.others(leader) {
		other.kill()
	}
	w.idle = false
	w.runFor(4 * w.config.Lease)
	leader.kill()
	w.runFor(second)
	w.erase(last, w.others(leader)[0], objname.NodesPrefix)
	w.eraseWhatFollows(last.Tip)
	w.replaceHead(head.Version{Head: last})
	w.forked = true
	later, _ := w.auditor().TraceFlush(context.Background(), &last)
	w.expect(later.Index != 0, "an index is left")
	return leader
}

func gapPlan() plan {
	p := rollbackPlan(3)
	p.policy.IndexChunks, p.config.Lease, p.config.ChunkBytes = 2, 4*second, 1<<10
	return p
}

func TestAClusterThatStartsServesNothingPastAnIndexBeyondAGap(t *testing.T) {
	tell(t, gapPlan(), func(w *world) {
		leader := w.putBackBeyondAGap()
		leader.wipeDisk()
		all := append(w.others(leader), leader)
		for _, n := range all {
			n.start()
		}
		w.runFor(3 * w.config.Lease)
		served := w.probe(3*w.config.Lease, all)
		w.runFor(3 * w.config.Lease)
		for _, n := range all {
			w.expect(!served(n), "no node serves")
		}
	})
}

// `cairn recover` goes by this.
func TestTheBucketShowsARollbackByAnIndexBeyondAGap(t *testing.T) {
	tell(t, gapPlan(), func(w *world) {
		w.putBackBeyondAGap()
		_, err := w.auditor().CheckedHead(context.Background())
		w.expect(errors.Is(err, head.RolledBack), "the head is refused")
	})
}
