package recovery

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// Whatever took the head may have deleted, damaged or put back the nodes' records too. So a node's own record is not the
// only word on it. Every mark names a head's holder and voters, and those must be accounted for, with or without a record.

// marks returns those of the head that is there, of the records and of the saved logs.
func (r *roll) marks() []head.Mark {
	marks := []head.Mark{r.head.Mark()}
	for _, n := range r.records {
		marks = append(marks, n.Seen)
	}
	for _, l := range r.logs {
		marks = append(marks, l.Seen)
	}
	return marks
}

// doubtRecords takes back the word of a record that its node has left, if the records are shown to have missed
// something later. Then they may have been put back, and any of those nodes may have returned and voted.
func (r *roll) doubtRecords() {
	if r.sound {
		return
	}
	var missed uint64 // the counter of the last head that they have missed
	last := r.epoch
	for _, k := range r.marks() {
		if last = max(last, k.Epoch); k.Counter > missed && r.recordsMissed(k) {
			missed = k.Counter
		}
	}
	missedEpoch := !slices.ContainsFunc(r.records, func(n head.Node) bool { return mayHaveLed(n, last) })
	for i, n := range r.records {
		if n.Left && (n.Seen.Counter < missed || missedEpoch) {
			r.records[i].Left, r.records[i].Halted = false, false
		}
	}
}

// recordsMissed reports whether a record is older than its node's part in the marked head. A node
// writes its record before it first takes part, and again before it serves as the holder.
func (r *roll) recordsMissed(k head.Mark) bool {
	return k.Holder.Name != "" && !mayHaveLed(r.record(k.Holder.Name), k.Epoch) || slices.ContainsFunc(k.VoterNames(), func(name string) bool {
		n := r.record(name)
		return n.Name == "" || n.Left && n.Seen.Counter < k.Counter
	})
}

// mayHaveLed reports whether n is as new as the record of that epoch's leader must be.
func mayHaveLed(n head.Node, epoch entry.Epoch) bool {
	return n.Seen.Epoch >= epoch || !n.Left && (n.Bids >= epoch || n.Seen.Awards(epoch))
}
