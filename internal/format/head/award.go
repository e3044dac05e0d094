package head

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// turns is how many epochs an award sets aside. A rebuild of the head jumps over ten times as many.
const turns = 99

// An Award sets the epochs through Last aside for the head's voters, who may take them
// without a put. It is zero unless the epoch was won with --succession. See docs/design/protocol.md.
type Award struct {
	// ID is the counter of the head that made it.
	ID   uint64      `json:"id"`
	Last entry.Epoch `json:"last"`
}

// MakeAward gives h a new award, by its counter and epoch.
func (h *Head) MakeAward() { h.Award = Award{h.Counter, h.Epoch + turns} }

// SameTerms reports whether one award may stand for both heads: an heir could go by either.
func (h *Head) SameTerms(other *Head) bool {
	return slices.Equal(h.Voters, other.Voters) && h.Keep.OutageLease == other.Keep.OutageLease
}

// LastEpoch returns the highest epoch that can have begun while h is the newest head.
func (h *Head) LastEpoch() entry.Epoch { return max(h.Epoch, h.Award.Last) }

// Takeovers returns how many epochs the heads up to h have begun.
func (h *Head) Takeovers() uint64 { return uint64(h.Epoch - h.Skipped) }

// Spans reports whether epoch is h's own, or a later one that it awards.
func (h *Head) Spans(epoch entry.Epoch) bool { return h.Epoch <= epoch && epoch <= h.LastEpoch() }

// HolderOf returns the only process that may lead an epoch which h spans.
func (h *Head) HolderOf(epoch entry.Epoch) Member {
	switch {
	case epoch == h.Epoch:
		return h.Holder
	case len(h.Voters) == 0:
		return Member{}
	}
	return h.Voters[epoch%entry.Epoch(len(h.Voters))]
}
