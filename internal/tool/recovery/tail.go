package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A recovery picks a log as a takeover does: the one that ends highest, of those that pass through
// the bucket's tip. But a bid may have landed on an older head while that was put back. Its winner
// confirmed nothing, yet its opening entry may be in a log, and end higher than confirmed writes.
// So an opening entry that nothing follows counts for nothing if the head does not know its epoch,
// and gives way to a log of the same epoch that has gone on.

// ErrOutranked says that a recovery would drop entries that survive, for a takeover that may have been a false one.
var ErrOutranked = errors.New("the log that ends highest lacks entries that another has, so nothing was changed")

// A fetcher returns a node's entries after have, through last.
type fetcher func(ctx context.Context, name string, have, last entry.Position) ([]*entry.Entry, error)

func (p *votersPlan) chooseTail(ctx context.Context, fetch fetcher) error {
	var tried []entry.Position
	for above := p.head.Tip; ; {
		tail, from, err := p.highestTail(ctx, fetch, above, tried)
		if err != nil || len(tail) == 0 {
			return err
		}
		tried, p.epoch = append(tried, p.end(tail)), max(p.epoch, p.end(tail).Epoch)
		doubtful := p.onlyOpens(tail)
		for p.onlyOpens(tail) && p.end(tail).Epoch > p.head.Epoch {
			tail = tail[:len(tail)-1]
		}
		if p.improves(tail) {
			p.tail, p.tailFrom = tail, from
		}
		if !doubtful {
			return nil
		}
		if above = p.last(); p.onlyOpens(p.tail) {
			above.Index = 0
		}
	}
}

// A droppedLog survives, and has entries that the tail lacks, other than opening ones.
type droppedLog struct {
	from string
	last entry.Position
}

// findDropped returns the longest of each branch that passes through the bucket's tip.
func (p *votersPlan) findDropped(ctx context.Context, fetch fetcher) (dropped []droppedLog, _ error) {
	var tried []entry.Position
	for _, e := range p.tail {
		tried = append(tried, e.Position)
	}
	for {
		other, from, err := p.highestTail(ctx, fetch, p.head.Tip, tried)
		if err != nil || len(other) == 0 {
			return dropped, err
		}
		for _, e := range other { // so that each branch is named once
			tried = append(tried, e.Position)
		}
		other = p.withoutOpenings(other)
		if n := len(other); n > len(p.tail) || n > 0 && other[n-1].Position != p.tail[n-1].Position {
			dropped = append(dropped, droppedLog{from, p.end(other)})
		}
	}
}

// checkNothingDropped refuses a tail that ends in an opening entry, if another log has gone on from before that. The
// head's own winner drops only what was never confirmed. But nothing tells its entry from that of a second winner.
// A log that is outranked by writes too, which may have been confirmed, is only named in the plan.
func (p *votersPlan) checkNothingDropped(ctx context.Context, fetch fetcher) error {
	if p.dropped, p.unread = p.findDropped(ctx, fetch); p.unread != nil || !p.onlyOpens(p.tail) {
		return p.unread
	}
	for _, d := range p.dropped {
		if d.last.Compare(p.end(p.withoutOpenings(p.tail))) >= 0 {
			return fmt.Errorf("%w: epoch %d begins at revision %d in %s, and has no write, but revision %d is reached in %s.\n"+
				"If no older head has been put back, those entries were never confirmed: give --accept-loss. To keep them, see docs/operate/recovery.md",
				ErrOutranked, p.last().Epoch, p.last().Revision, sourceText(p.tailFrom), d.last.Revision, sourceText(d.from))
		}
	}
	return nil
}

// withoutOpenings returns tail without the opening entries at its end.
func (p *votersPlan) withoutOpenings(tail []*entry.Entry) []*entry.Entry {
	for p.onlyOpens(tail) {
		tail = tail[:len(tail)-1]
	}
	return tail
}

func sourceText(node string) string {
	if node == "" {
		return "chunks that no head names"
	}
	return "the log of " + node
}

// improves reports whether tail is to be kept in place of the plan's.
func (p *votersPlan) improves(tail []*entry.Entry) bool {
	if p.end(tail).Epoch == p.last().Epoch && p.onlyOpens(tail) != p.onlyOpens(p.tail) {
		return p.onlyOpens(p.tail)
	}
	return p.end(tail).Compare(p.last()) > 0
}

// highestTail returns the one that ends highest, and whose log it is, if any ends higher than above and at none of but.
func (p *votersPlan) highestTail(ctx context.Context, fetch fetcher, above entry.Position, but []entry.Position) (tail []*entry.Entry, from string, err error) {
	uploaded, err := p.archive.UploadedTail(ctx, &p.head.Head, but...)
	if err != nil {
		return nil, "", err
	}
	// A damaged run ends early, and so may be one that was tried.
	if end := p.end(uploaded); end.Compare(above) > 0 && !slices.Contains(but, end) {
		tail, above = uploaded, end
	}
	// The head may have been lost and put back, and the nodes that saved their logs be gone since.
	switch saved, node, err := p.archive.SavedTail(ctx, p.head.Cluster, p.head.Tip, above, but...); {
	case err != nil:
		return nil, "", err
	case len(saved) > 0:
		tail, from, above = saved, node, p.end(saved)
	}
	var best string
	for _, a := range p.answers {
		if a.HoldsTip && a.Last.Compare(above) > 0 && !slices.Contains(but, a.Last) {
			best, above = a.name, a.Last
		}
	}
	if best == "" {
		return tail, from, nil
	}
	tail, err = fetch(ctx, best, p.head.Tip, above)
	return tail, best, err
}

// end returns where the history would end with tail.
func (p *votersPlan) end(tail []*entry.Entry) entry.Position {
	if n := len(tail); n > 0 {
		return tail[n-1].Position
	}
	return p.head.Tip
}

// onlyOpens reports whether tail's last entry is the first of its epoch, and does nothing.
func (p *votersPlan) onlyOpens(tail []*entry.Entry) bool {
	n := len(tail)
	if n == 0 {
		return false
	}
	e := tail[n-1]
	return e.Epoch != p.end(tail[:n-1]).Epoch && len(e.Changes)+len(e.Effects) == 0 && e.JumpTo == 0
}
