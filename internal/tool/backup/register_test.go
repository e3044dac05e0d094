package backup

import (
	"sync"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
)

// startOfRestore returns the first revision of a cluster that is made from the backup in b.
func (w *world) startOfRestore(b bucket.Bucket) int64 {
	s := must(must(Open(w.Context(), b, w.opts)).At(w.Context(), archive.RestorePoint{}))
	_, h, err := bootstrap.Fork(w.Context(), s.Archive, archive.New(memory.New(w.opts.Now), w.opts), archive.RestorePoint{}, 8)
	return must(h, err).Tip.Revision
}

func TestRestoresOfOneBackupStartFarApartAlsoIfTheyRace(t *testing.T) {
	w := newWorld(t)
	w.write(1)
	w.backUp() // which makes a first restore
	starts := make([]int64, 30)
	var restores sync.WaitGroup
	for i := range starts {
		restores.Go(func() { starts[i] = w.startOfRestore(w.target) })
	}
	restores.Wait()
	for i, x := range starts {
		for _, y := range starts[:i] {
			if max(x-y, y-x) < 5*entry.JumpMin/int64(4*len(starts)) {
				t.Fatalf("one starts at %d, and another at %d", x, y)
			}
		}
	}
	w.backUp()
	must(0, w.verify(w.target))
	w.startOfRestore(w.locked())
}
