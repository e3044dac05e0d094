package store

import (
	"bytes"
	"cmp"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

const (
	// tokenRecordsMax bounds the tokens that are extended, of which one user may have
	// half: that is one for each machine of a fleet of 120,000. A record takes about
	// 120 bytes of memory, and 33 of a snapshot.
	tokenRecordsMax = 1 << 18
	// TokenBatchMax bounds the records that one command adds, and the expired ones
	// that it removes, to about a millisecond of a step.
	TokenBatchMax = 512
	// tokenVisitsMax bounds the records that it looks at, to find those.
	tokenVisitsMax = 8 * TokenBatchMax
)

// A tokenTable is the records of the nodes' signing keys, and of the tokens that are in
// use. It is apart from the Policy, whose every change has all watches checked again.
type tokenTable struct {
	byID     tree[auth.TokenRecord]
	byExpiry tree[auth.TokenRecord]
}

func compareTokenIDs(a, b auth.TokenID) int {
	return cmp.Or(cmp.Compare(a.Owner, b.Owner), bytes.Compare(a.Digest[:], b.Digest[:]))
}

func byTokenID(a, b auth.TokenRecord) int { return compareTokenIDs(a.TokenID, b.TokenID) }

func byTokenExpiry(a, b auth.TokenRecord) int {
	return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), byTokenID(a, b))
}

// TokenExpiry returns the expiry that is on record for a token or a signing key, or 0.
func (s *State) TokenExpiry(id auth.TokenID) int64 { return s.tokens.get(id).Expiry }

func (t *tokenTable) get(id auth.TokenID) auth.TokenRecord {
	record, _ := t.byID.get(func(r auth.TokenRecord) int { return compareTokenIDs(r.TokenID, id) })
	return record
}

func (t *tokenTable) countOf(owner uint32) int {
	below := func(owner int64) int {
		return t.byID.rank(func(r auth.TokenRecord) int { return cmp.Or(cmp.Compare(int64(r.Owner), owner), 1) })
	}
	return below(int64(owner)+1) - below(int64(owner))
}

func (t *tokenTable) all() (records []auth.TokenRecord) {
	t.byID.ascend(nil, func(r auth.TokenRecord) bool {
		records = append(records, r)
		return true
	})
	return records
}

func (t *tokenTable) apply(records []auth.TokenRecord) {
	var edits, queue []edit[auth.TokenRecord]
	for _, r := range records {
		edits = append(edits, edit[auth.TokenRecord]{item: r, remove: r.Expiry == 0})
	}
	t.byID = t.byID.with(edits, byTokenID, func(old, current auth.TokenRecord) {
		if old.Expiry != 0 {
			queue = append(queue, edit[auth.TokenRecord]{item: old, remove: true})
		}
		if current.Expiry != 0 {
			queue = append(queue, edit[auth.TokenRecord]{item: current})
		}
	})
	t.byExpiry = t.byExpiry.with(queue, byTokenExpiry, nil)
}

// recordTokens extends the records in c, and removes some that have expired. A wall clock may be
// ahead, so a record also stays until the cluster's clock has counted the life that its sender gave it.
func (s *State) recordTokens(c *Command, now entry.Stamp, fx *effects) {
	if !s.policy.Enabled() {
		return
	}
	visits := 0
	s.tokens.byExpiry.ascend(nil, func(r auth.TokenRecord) bool {
		expired := r.Expiry < min(now.Wall, c.Wall)
		if expired && r.KeptUntil < now.Clock {
			fx.tokens = append(fx.tokens, auth.TokenRecord{TokenID: r.TokenID})
		}
		visits++
		return expired && len(fx.tokens) < TokenBatchMax && visits < tokenVisitsMax
	})
	for _, r := range c.Tokens {
		known, isKey := s.tokens.get(r.TokenID), r.Owner == 0
		r.Expiry, r.KeptUntil = max(known.Expiry, r.Expiry), max(known.KeptUntil, now.Clock+r.Expiry-c.Wall)
		extends := r.Expiry > known.Expiry || known.Expiry != 0 && r.KeptUntil > known.KeptUntil
		if extends && (known.Expiry != 0 || isKey || withinShare(s.tokens.countOf(r.Owner), s.tokens.byID.len(), tokenRecordsMax)) {
			fx.tokens = append(fx.tokens, r)
		}
	}
}
