package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

// After a sound head, a recovery picks a log as a takeover does: the one that ends highest, of those that
// pass through the tip. But a bid may have landed on an older head while that was put back. Its winner
// confirmed nothing, yet its opening entry may be in a log, and end higher than confirmed writes.
// So an opening entry that nothing follows counts for nothing if the head does not know its epoch,
// and gives way to a log of the same epoch that has gone on.

// ErrOutranked says that a recovery would drop entries that survive, for a takeover that may have been a false one.
var ErrOutranked = errors.New("the log that ends highest lacks entries that another has, so nothing was changed")

// A choice is the tail that is kept, and what is passed over for it.
type choice struct {
	kept rebuild.Tail
	// dropped has the longest of each other branch that has more than opening entries.
	dropped []rebuild.Tail
	epoch   entry.Epoch // the highest in any tail
}

func choose(h *head.Head, tails []rebuild.Tail) choice {
	c := choice{kept: rebuild.Tail{After: h.Tip}}
	// Of equal tails the one from the chunks goes first, since it needs no node.
	slices.SortFunc(tails, func(x, y rebuild.Tail) int { return cmp.Or(y.Last().Compare(x.Last()), cmp.Compare(x.From, y.From)) })
	for _, t := range tails {
		c.epoch = max(c.epoch, t.Last().Epoch)
		if t := withoutOpenings(t, h.LastEpoch()); outranks(t, c.kept) {
			c.kept = t
		}
	}
	for _, t := range tails {
		t = withoutOpenings(t, 0)
		covers := func(other rebuild.Tail) bool { return other.Holds(t.Last()) }
		if !covers(c.kept) && !slices.ContainsFunc(c.dropped, covers) {
			c.dropped = append(c.dropped, t)
		}
	}
	return c
}

// check refuses a tail that ends in an opening entry, if another log has gone on from before that. The
// head's own winner drops only what was never confirmed. But nothing tells its entry from that of a second winner.
// A log that is outranked by writes too, which may have been confirmed, is only named in the plan.
func (c *choice) check() error {
	for _, d := range c.dropped {
		if onlyOpens(c.kept) && d.Last().Compare(withoutOpenings(c.kept, 0).Last()) >= 0 {
			return fmt.Errorf("%w: epoch %d begins at revision %d in %s, and has no write, but revision %d is reached in %s.\n"+
				"If no older head has been put back, those entries were never confirmed: give --accept-loss. To keep them, see docs/operate/recovery.md",
				ErrOutranked, c.kept.Last().Epoch, c.kept.Last().Revision, sourceText(c.kept), d.Last().Revision, sourceText(d))
		}
	}
	return nil
}

func outranks(t, other rebuild.Tail) bool {
	if t.Last().Epoch == other.Last().Epoch && onlyOpens(t) != onlyOpens(other) {
		return onlyOpens(other)
	}
	return t.Last().Compare(other.Last()) > 0
}

// withoutOpenings returns t without the entries at its end that only open an epoch after that one.
func withoutOpenings(t rebuild.Tail, after entry.Epoch) rebuild.Tail {
	for onlyOpens(t) && t.Last().Epoch > after {
		t.Entries = t.Entries[:len(t.Entries)-1]
	}
	return t
}

// onlyOpens reports whether t's last entry is the first of its epoch, and does nothing.
func onlyOpens(t rebuild.Tail) bool {
	n := len(t.Entries)
	if n == 0 {
		return false
	}
	e := t.Entries[n-1]
	t.Entries = t.Entries[:n-1]
	return e.Epoch != t.Last().Epoch && len(e.Changes)+len(e.Effects) == 0 && e.JumpTo == 0
}
