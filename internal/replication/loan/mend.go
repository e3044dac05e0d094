package loan

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// Mend is a.MendSpill with the lenders' copies.
func Mend(ctx context.Context, a *archive.Archive, lenders []Ask) {
	a.MendSpill(func(c head.Chunk) iter.Seq[[]entry.Record] {
		return func(yield func([]entry.Record) bool) {
			for first := range lenders {
				records, reached := gather(ctx, a, c.After, c.Last, slices.Concat(lenders[first:], lenders[:first]))
				if reached != c.Last || !yield(records) {
					return
				}
			}
		}
	})
}

// Search is an archive.Search of the named lenders. A refusal, an error and silence are no denial.
func Search(ctx context.Context, a *archive.Archive, names []string, lender func(name string) Ask, after, last entry.Position) ([]entry.Record, error) {
	var lenders []Ask
	for _, name := range names {
		lenders = append(lenders, lender(name))
	}
	records, reached := gather(ctx, a, after, last, lenders)
	if reached == last {
		return records, nil
	}
	unsure := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		r, err := (&transfer{Borrower: &Borrower{}, ctx: ctx, send: lender(name), at: reached}).ask(askLacks, nil)
		return err == nil && r.Bool() && r.Finish() == nil
	})
	if len(unsure) > 0 {
		return nil, fmt.Errorf("there may be a sound copy on %s: bring each back, on this release, or else stop it for good and delete its object under nodes/ in the bucket, which gives its copy up",
			strings.Join(unsure, ", "))
	}
	return nil, archive.ErrNoCopy
}

// lacks looks in the log first, since a record leaves that only once it is in the spill.
func (l *Lender) lacks(ctx context.Context, after entry.Position) bool {
	return l.LogLacks != nil && l.LogLacks(after) && l.Archive.LacksEntryAfter(ctx, l.Cluster, after.Index)
}

// gather returns the records that follow after, as far as the lenders have them between them, and where they end.
// The nodes' files need not end alike, so each may have a part.
func gather(ctx context.Context, a *archive.Archive, after, last entry.Position, lenders []Ask) (all []entry.Record, reached entry.Position) {
	for i := 0; i < len(lenders) && after.Index < last.Index; i++ {
		t := &transfer{Borrower: &Borrower{Archive: a}, ctx: ctx, send: lenders[i], at: last}
		chunks, _, _ := t.readChunks(after) // whether a lender has no copy is another question
		for _, theirs := range chunks {
			records, err := a.RecordsBetween(ctx, theirs, after, last.Index)
			if err != nil {
				break
			}
			all, after, i = append(all, records...), records[len(records)-1].Position, -1
		}
	}
	return all, after
}
