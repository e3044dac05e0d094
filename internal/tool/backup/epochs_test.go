package backup

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func TestALaterLeadersChunksBeyondAGapAreNoSignOfARollback(t *testing.T) {
	w := newWorld(t)
	w.write(2)
	w.backUp()
	before := archive.RestorePoint{Revision: w.state().Revision()}
	w.head.Epoch++
	w.dropHistory()
	w.write(2)
	w.backUp()
	stretch := must(must(Open(w.Context(), w.target, w.opts)).At(w.Context(), before))
	if _, err := stretch.CheckedHead(w.Context()); err != nil {
		t.Error(err)
	}
}

// A prefix was once put back from a copy, and the cluster has now come near the chunks that were left in it.
func TestTheChunksOfAnAbandonedBranchAreNoSignOfARollback(t *testing.T) {
	abandoned, w := newWorld(t), newWorld(t)
	abandoned.head.Epoch += 5
	abandoned.write(8)
	w.source, w.now = abandoned.source, abandoned.now
	w.write(2)
	if _, err := archive.New(w.source, w.opts).CheckedHead(w.Context()); err != nil {
		t.Error(err)
	}
}
