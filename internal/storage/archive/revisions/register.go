package revisions

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A cluster that is restored from a backup must not depend on it, so it has a large block and a family of its own. Those cannot
// be stacked without soon passing 10^14. So its start is still drawn at random, but away from those of the backup's other restores.
// See journal/1362-restores-of-one-backup.md.

// startsMax bounds the starts that a register has. So many are still about as far apart as a family's restores.
const startsMax = 256

// A Registrar is a bucket that cannot be written, but whose restores note their starts in another.
type Registrar interface{ Register() bucket.Bucket }

// startApart returns a revision far beyond highest, for a restore of a, whose ledger cannot be written for that reason.
func startApart(ctx context.Context, a *archive.Archive, highest int64, reason error) (start int64) {
	if r, ok := a.Bucket().(Registrar); ok {
		if reason = updateLedger(ctx, a, r.Register(), func(l *head.Ledger) error {
			start = enter(l, highest)
			return nil
		}); reason == nil {
			a.Options().Logger.Warn("a backup keeps only its own restores apart, so restart any watcher that has used a restore from elsewhere")
			return start
		}
	}
	a.Options().Logger.Warn("the source's ledger cannot be written; "+byChance, "error", reason)
	return unclaimed(highest)
}

// enter draws a start, and adds it to a register. It rules out at most half of the choice, so that copies of one register seldom agree.
func enter(register *head.Ledger, highest int64) int64 {
	if n := len(register.Own); n >= startsMax {
		i := rand.N(n)
		register.Own = slices.Delete(register.Own, i, i+1)
	}
	distance := min(largeBlock, blockMax/int64(4*max(len(register.Own), 1)))
	for {
		start := unclaimed(highest)
		if !slices.ContainsFunc(register.Own, func(b head.Block) bool { return max(start-b.Start, b.Start-start) < distance }) {
			register.Own = append(register.Own, head.Block{Start: start, End: start + largeBlock})
			return start
		}
	}
}
