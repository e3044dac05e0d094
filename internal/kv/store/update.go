package store

import (
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// A plain update gives a key that exists another value, with no key lease before or after, and adds a receipt. Nearly all
// writes of a busy store are such, and the general rules take far longer over them than they need. So they have a shortcut
// for deciding and one for applying. Each either gives just what the general rule would, or declines and leaves it to that.
// Tests hold them to it. See journal/1140-a-series-of-writes.md.

// DecideUpdate returns the body that DecideWithin would for a plain update that succeeds, and otherwise nil.
// The verdict is then in the body's receipt.
func (s *State) DecideUpdate(quota *Quota, operands *Operands, p *Proposal) *entry.Body {
	c := &p.Command
	if !c.IsFolded() || c.fold.lease != 0 || c.Revision != 0 || p.Digest != 0 || p.ID.IsZero() || !s.IsOpen(p.ID) {
		return nil
	}
	key := c.fold.key.in(c.encoded)
	old := s.Get(key)
	if old == nil || old.Lease != 0 || c.fold.compares && old.ModRevision != c.fold.modRevision {
		return nil
	}
	if s.policy.Enabled() {
		whole := *c
		if operands.unfolder.Unfold(&whole); s.Authorize(p.Caller, &whole) != auth.Allowed {
			return nil
		}
	}
	d := &operands.decision
	change := &d.change[0]
	change.Key, change.Value, change.Lease = key, c.foldedValue(), 0
	change.CreateRevision, change.ModRevision, change.Version = old.CreateRevision, s.Revision()+1, old.Version+1
	if _, lacks := s.lacksRoom(*quota, KindTxn, d.change[:]); lacks {
		return nil
	}
	effects := appendReceipt(d.effects[:0], p.ID, Result{Revision: s.Revision(), Wrote: true, Succeeded: true})
	d.body.Changes, d.body.Effects, d.body.JumpTo = d.change[:], appendAuthor(effects, p.Caller.Name), 0
	return &d.body
}

// applyUpdate applies e in place and returns the version that it has replaced, if e is a plain update that
// changes nothing in s but what Before can count back. Otherwise it changes nothing, and returns nil.
func (s *State) applyUpdate(e *entry.Entry, stock *entry.Stock) (old *entry.KeyValue) {
	var receipt dedupRecord
	if len(e.Changes) != 1 || e.Epoch != s.position.Epoch || !receipt.readSole(e.Effects) {
		return nil
	}
	kv := &e.Changes[0]
	if kv.Version <= 1 || kv.Lease != 0 {
		return nil
	}
	i, old := s.keys.find(kv.Key)
	if old == nil || old.Lease != 0 || s.limits.Changed(old, kv) != s.limits {
		return nil
	}
	w, fits := s.keys.versions.extend(1, s.keys.slots)
	if !fits {
		return nil
	}
	if receipt.clock = e.Clock; !s.requests.open.add(&receipt) {
		w.done()
		return nil
	}
	w.set(i, stock.Unloaded(kv))
	w.done()
	s.count(old, kv)
	s.requests.count, s.requests.changedAt = s.requests.count+1, e.Clock
	s.position, s.stamp = e.Position, e.WithoutTiming()
	return old
}

// readSole reads the receipt of a write that has succeeded, and reports whether the effects are only that and its author.
func (r *dedupRecord) readSole(effects []byte) bool {
	const nonceEnd = 1 + len(r.nonce)
	if len(effects) < nonceEnd || effects[0] != tagReceipt {
		return false
	}
	in := codec.NewReader(effects[nonceEnd:])
	readInt(&in) // the id's revision
	r.nonce, r.owner, r.wrote, r.succeeded = [16]byte(effects[1:]), in.Uvarint(), true, true
	flags := in.Byte()
	if r.revision = readInt(&in); in.Len() > 0 {
		if in.Byte() != tagAuthor {
			return false
		}
		in.Bytes()
	}
	return flags == verdictWrote|verdictSucceeded && r.nonce != [16]byte{} && in.Len() == 0 && in.Err() == nil
}
