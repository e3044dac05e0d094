package authors

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestASpanOfTimeHasEveryChangeThatWasMadeInItWhateverALeadersClockSaid(t *testing.T) {
	for seed := range uint64(40) {
		l, random := NewLeader(t, Small, archive.Policy{}), rand.New(rand.NewPCG(seed, 0))
		made, believed := map[int64]time.Time{}, map[int64]bool{}
		for range 30 {
			if l.Now = l.Now.Add(time.Minute); random.IntN(4) == 0 {
				l.Skew = time.Duration(random.IntN(3)-1) * time.Hour
			}
			l.Put("key", 1)
			made[l.State().Revision()], believed[l.State().Revision()] = l.Now, l.Skew == 0
			if random.IntN(2) == 0 {
				l.Flush()
			}
		}
		l.Flush()
		since := Birth.Add(time.Duration(random.IntN(30)) * time.Minute)
		until := since.Add(time.Duration(random.IntN(10)) * time.Minute)
		shown := map[int64]bool{}
		Must(0, Walk(l.Ctx, l.Reader(), l.Latest.Manifest, store.Source{}, 0, nil, Span{Bound{Time: since}, Bound{Time: until}}, func(c Change) error {
			shown[c.ModRevision] = true
			return nil
		}))
		for revision, at := range made {
			if within := !at.Before(since) && !at.After(until); within != shown[revision] && (within || believed[revision]) {
				t.Errorf("seed %d: revision %d is within the span: %t, and shown: %t", seed, revision, within, shown[revision])
			}
		}
	}
}
