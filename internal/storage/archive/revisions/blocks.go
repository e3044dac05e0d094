// Package revisions gives out blocks of revisions, so that related histories never share one.
package revisions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A restore, a recovery and a move in or out each start a history that another's watchers may come to,
// and a watch names nothing but a revision. So no two of those histories may share one.
//
//  1. A family's blocks of revisions come from one counter, which only grows, by conditional puts (ledger.go).
//  2. A history uses only its own blocks. Near the end of one, its leader extends it if
//     nothing was given out above it, and otherwise jumps to a new one.
//  3. A history that has no block is the only one of its family, and gets one before any other does.
//
// Histories that cannot write one ledger cannot agree. They keep far from what they
// know of, and leave the rest to chance. See journal/406-blocks-of-revisions.md.
// Even where two meet, a watcher is misled only if its revision is one that the other
// cluster still keeps, or is less than a million ahead of it.
//
// Revisions should stay under 10^14, beyond which Lua's JSON library rounds them. They do through 20 years of
// daily snapshots, weekly drills and four real restores at 30,000 writes a second. A recovery of a busy cluster uses
// about 2.3e12, a move by snapshot and import 5e12, and such a move from a source that can only be read 1e13.

const (
	// smallBlock is what a restore gets, since most are drills. It also exceeds the writes that a
	// recovery can have lost, which the leader's backlog bounds: this many would weigh over 5 TB.
	smallBlock = 9_000_000_000 + blockReserve
	// largeBlock is what the first of a family gets.
	largeBlock = entry.JumpMin
	// blockMax lasts 19 months at 200,000 writes a second.
	blockMax = 5 * largeBlock
	// blockReserve is how near its block's end a history moves on. Taking more needs the bucket, so
	// it must last through an outage: at that rate it does for over six hours.
	blockReserve = 4_500_000_000
	// blockLast is kept for key leases, each of which takes a revision as it ends.
	blockLast = 100_000_000
	// fileStep lies between two snapshot files. It is small, so that one can be saved every few minutes for decades.
	fileStep = 10_000_000
	// fileClaimTimeout bounds the wait for the ledger, since a snapshot must not need the bucket.
	fileClaimTimeout = 8 * time.Second

	byChance = "only chance keeps these revisions apart from those of other restores, so restart any watcher that has used one"
)

// give returns a new block. The random gap before it sets apart those from copies of one ledger.
func give(l *head.Ledger, size int64) head.Block {
	start := l.Next + rand.Int64N(size/4)
	l.Next = start + size
	return head.Block{Start: start, End: l.Next}
}

// ownBlock returns the block of the history that has reached revision. If it has none, it gets a large one where it is.
func ownBlock(l *head.Ledger, revision int64) *head.Block {
	if l.BlockOf(revision) == nil {
		l.Own = append(l.Own, head.Block{Start: revision, End: revision + largeBlock})
		standApart(l)
	}
	return l.BlockOf(revision)
}

// standApart is for a history that has nobody to ask. It gives out blocks from a random place far beyond
// all that it knows of. Its own block does not grow, since the next may be another's.
func standApart(l *head.Ledger) {
	last := l.Own[len(l.Own)-1]
	l.Next = max(l.Next, last.End, last.Start+largeBlock) + rand.Int64N(largeBlock)
	if !l.IsHome() { // or else its restores still come here
		l.Family, l.Home, l.MovedTo = newFamily(), "", ""
	}
}

// sizeFor returns a size of block that will last a history for long, going by how much of its own it has used.
func sizeFor(own *head.Block, revision int64) int64 {
	const factor = 10_000
	return max(smallBlock, min(revision-own.Start, largeBlock/factor)*factor)
}

// leaveRoom extends the block of a history that goes on, while it still can, before one is given out above it.
func leaveRoom(l *head.Ledger, revision int64) *head.Block {
	own := ownBlock(l, revision)
	if own.End == l.Next {
		own.End = max(own.End, revision+sizeFor(own, revision))
		l.Next = own.End
	}
	return own
}

// JumpPast gives this cluster a new block, beyond all that its history can have reached
// after highest, and returns the jump to it.
func JumpPast(ctx context.Context, a *archive.Archive, highest int64) (jump entry.Body, err error) {
	_, err = claim(ctx, a, func(l *head.Ledger) {
		old := leaveRoom(l, highest)
		block := give(l, min(old.End-old.Start, largeBlock))
		l.Own, jump.JumpTo = append(l.Own, block), block.Start
	})
	return jump, err
}

// JumpForFork gives a block to a restore, in to, of this cluster, which has reached highest.
func JumpForFork(ctx context.Context, a *archive.Archive, to *archive.Archive, highest int64) (entry.Body, error) {
	found, _, err := readLedger(ctx, to, to.Bucket())
	if err != nil {
		return entry.Body{}, err
	}
	var fork head.Ledger
	known, err := claim(ctx, a, func(l *head.Ledger) {
		leaveRoom(l, highest)
		if found.IsHome() && found.Family != l.Family {
			l.Next = max(l.Next, found.Next+largeBlock)
		}
		block := give(l, smallBlock)
		fork = head.Ledger{Family: l.Family, Home: cmp.Or(l.Home, a.Options().URL), Next: block.End, Own: []head.Block{block}}
	})
	switch {
	case err == nil:
	case isReadOnly(err), acceptsChance(ctx):
		fork = head.Ledger{}
		ownBlock(&fork, startApart(ctx, a, max(known, found.Next, highest), err))
	case errors.Is(err, ErrUnclaimed):
		return entry.Body{}, err
	default:
		return entry.Body{}, fmt.Errorf("%w in the source: %w", ErrUnclaimed, err)
	}
	return entry.Body{JumpTo: fork.Own[0].Start}, updateLedger(ctx, to, to.Bucket(), func(l *head.Ledger) error {
		otherFamily := l.Family != fork.Family
		if otherFamily && !l.IsHome() && l.MovedTo == "" {
			*l = fork
			return nil
		}
		// This is a family's first prefix, or another restore has been here, and may yet be the one whose head is put.
		l.Own, l.Next, l.Files = append(l.Own, fork.Own[0]), max(l.Next, fork.Next), head.Block{}
		slices.SortFunc(l.Own, func(x, y head.Block) int { return cmp.Compare(x.Start, y.Start) })
		if otherFamily && fork.Home != "" {
			a.Options().Logger.Warn("the destination has another family's ledger, which the new cluster joins; " + byChance)
			standApart(l)
		}
		return nil
	})
}

// isReadOnly reports whether a ledger has refused a put, as it would again.
func isReadOnly(err error) bool {
	return slices.ContainsFunc([]error{errors.ErrUnsupported, bucket.ErrDenied, fs.ErrPermission, syscall.EROFS}, func(refusal error) bool { return errors.Is(err, refusal) })
}

// unclaimed returns a revision far beyond highest, for a history that no ledger will know of.
func unclaimed(highest int64) int64 { return highest + largeBlock + rand.Int64N(blockMax) }

// FileRevision returns the revision at which etcd is to go on from a snapshot of this cluster, which
// has reached highest. It changes nothing in the bucket if readOnly.
func FileRevision(ctx context.Context, a *archive.Archive, highest int64, readOnly bool) (revision int64) {
	ctx, cancel := context.WithTimeout(ctx, fileClaimTimeout)
	defer cancel()
	if readOnly {
		l, _, _ := readLedger(ctx, a, a.Bucket()) // without it, highest is all that is known
		return unclaimed(max(l.Next, highest))
	}
	if known, err := claim(ctx, a, func(l *head.Ledger) {
		own := leaveRoom(l, highest)
		if size := max(smallBlock, sizeFor(own, highest)/10); l.Files.Start < own.End || l.Files.End-l.Files.Start < size/2 {
			l.Files = give(l, size)
		}
		revision = l.Files.Start
		l.Files.Start += fileStep
	}); err != nil {
		a.Options().Logger.Warn("a snapshot's revision could not be recorded; "+byChance, "error", err)
		return unclaimed(max(known, highest))
	}
	return revision
}

// A Lookout knows where a history's block ends. It has one caller at a time.
type Lookout struct {
	end       int64 // of the block, or 0 if none is known
	safeUntil int64 // the revision before which there is no need to look again
}

// Look must be called every few seconds with the committed revision. It reports whether that is
// within the block's reserve, and makes a request only then, or after very many writes.
func (o *Lookout) Look(ctx context.Context, a *archive.Archive, revision int64) (near bool, _ error) {
	if revision < max(o.safeUntil, largeBlock-blockReserve) {
		return false, nil
	}
	l, _, err := readLedger(ctx, a, a.Bucket())
	switch own := l.BlockOf(revision); {
	case err != nil:
		return false, err
	case own == nil: // a block that is made from now on will be a large one
		o.end, o.safeUntil = 0, revision+largeBlock/2
	default:
		o.end, o.safeUntil = own.End, own.End-blockReserve
	}
	return revision >= o.safeUntil, nil
}

// Last returns the last revisions of the block, in which no transaction may be applied, or the zero Block.
func (o *Lookout) Last() head.Block { return head.Block{Start: max(o.end-blockLast, 0), End: o.end} }

// A Keeper keeps one leader's history within its blocks. It has one caller at a time.
type Keeper struct {
	Archive *archive.Archive
	// Jump commits an entry that skips ahead to a revision, and compacts all before it.
	Jump func(ctx context.Context, revision int64) error

	lookout Lookout
	target  int64 // of a jump that has yet to be committed, if it is above the present revision
}

// Step must be called every few seconds with the committed revision. It seldom makes a request.
func (k *Keeper) Step(ctx context.Context, revision int64) error {
	a := k.Archive
	if revision < k.target {
		return k.Jump(ctx, k.target)
	}
	if near, err := k.lookout.Look(ctx, a, revision); !near {
		return err
	}
	if revision >= k.lookout.end-blockReserve/2 { // the family's ledger has been out of reach for hours
		ctx = AcceptChance(ctx)
	}
	var target int64
	if _, err := claim(ctx, a, func(l *head.Ledger) { target = outgrow(l, revision) }); err != nil || target == 0 {
		return err
	}
	a.Options().Logger.Warn("the cluster has used up its block of revisions, and jumps past those of its restores; watchers must list again", "from", revision, "to", target)
	k.target = target
	return k.Jump(ctx, target)
}

// outgrow finds more revisions for a history that is near its block's end. It returns where to jump, or 0.
func outgrow(l *head.Ledger, revision int64) (target int64) {
	own := ownBlock(l, revision)
	size := min(max(2*(own.End-own.Start), largeBlock), blockMax)
	switch {
	case revision < own.End-blockReserve:
	case own.End == l.Next:
		own.End += size
		l.Next = own.End
	default:
		block := give(l, size)
		l.Own, target = append(l.Own, block), block.Start
	}
	return target
}
