package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// A write is a transaction that deletes, puts or does both, perhaps only if a
// compare holds; or else it is the revocation of a key lease.
//
// The checks must find it again in the history. A value that it puts starts with
// its number. A write that puts no value of its own has that number in its request id.
type write struct {
	number   int
	proposal store.Proposal

	key           []byte      // that it compares
	expects       int64       // the key's mod revision, or -1
	comparesValue *pb.Compare // of one key or a range, or nil
	deletes       *pb.DeleteRangeRequest
	puts          *pb.PutRequest
	revokes       int64 // a key lease, or 0

	began time.Duration
	seen  entry.Position // the highest that was shown by then

	revision int64  // at which it is in the history, or 0
	denied   string // how its client was told that it never will be
	inDoubt  bool   // an attempt ended with no answer
	answered bool
}

func keyName(i int) []byte { return fmt.Appendf(nil, "k%05d", i) }

// newWrite draws a transaction, as a client of p might make it.
func (w *world) newWrite(p *process) *write {
	i := w.IntN(w.keyCount)
	if w.hotShare > 0 && len(w.writes) > 2*w.keyCount && w.chance(w.hotShare) {
		i = w.IntN(2)
	}
	x := &write{key: keyName(i), expects: -1}
	if w.chance(w.deleteShare) {
		x.deletes = w.drawDeletion(i + 1)
	}
	if x.deletes == nil || w.chance(0.3) {
		x.puts = &pb.PutRequest{Key: x.key, Lease: w.drawKeyLease()}
	}
	if p.shown != nil && w.chance(0.5) {
		x.expects = modRevision(pick(w.dice, p.shown, w.states[w.shown]), x.key)
	}
	if p.shown != nil && w.chance(w.operandShare) {
		x.comparesValue = w.drawValueCompare(pick(w.dice, p.shown, w.states[w.shown]), i)
	}
	if x.puts != nil {
		x.puts.IgnoreValue = w.chance(w.operandShare)
	}
	return w.begin(x, w.chance(0.3))
}

// drawValueCompare compares with a key's value in s, or with one that differs only in its last byte.
func (w *world) drawValueCompare(s *store.State, key int) *pb.Compare {
	value := numberedValue(0, w.valueBytes)
	if kv := s.Get(keyName(key)); kv != nil {
		value = bytes.Clone(w.valueOf(kv))
	}
	value[len(value)-1] += pick[byte](w.dice, 0, 0, 1)
	return &pb.Compare{
		Key: keyName(key), RangeEnd: pick(w.dice, nil, nil, keyName(key+4)),
		Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value},
		Result: pick(w.dice, pb.Compare_EQUAL, pb.Compare_EQUAL, pb.Compare_NOT_EQUAL, pb.Compare_LESS),
	}
}

// drawDeletion returns one that starts at a key, or just before it. Many find nothing.
func (w *world) drawDeletion(from int) *pb.DeleteRangeRequest {
	first := keyName(from)
	return pick(w.dice,
		&pb.DeleteRangeRequest{Key: first},
		&pb.DeleteRangeRequest{Key: first, RangeEnd: keyName(from + w.IntN(w.keyCount))},
		&pb.DeleteRangeRequest{Key: append(keyName(from-1), 0), RangeEnd: []byte{0}},
	)
}

// begin numbers x and makes its proposal.
func (w *world) begin(x *write, withID bool) *write {
	x.number, x.began, x.seen = len(w.writes), w.now, w.states[w.shown].Position()
	w.writes = append(w.writes, x)
	if withID || x.puts == nil || x.puts.IgnoreValue {
		x.proposal.ID.Since = x.seen.Revision
		binary.LittleEndian.PutUint64(x.proposal.ID.Nonce[8:], uint64(x.number)+1)
	}
	if x.revokes != 0 {
		x.proposal.Command = store.Command{Kind: store.KindRevoke, Lease: x.revokes}
		return x
	}
	txn := new(pb.TxnRequest)
	if x.expects >= 0 {
		txn.Compare = []*pb.Compare{{Key: x.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: x.expects}}}
	}
	if x.comparesValue != nil {
		txn.Compare = append(txn.Compare, x.comparesValue)
	}
	if x.deletes != nil {
		txn.Success = store.DeleteRange(x.deletes).Txn.Success
	}
	if x.puts != nil {
		if !x.puts.IgnoreValue {
			x.puts.Value = numberedValue(x.number, w.valueBytes)
			if n := len(x.puts.Value); w.packs && n >= entry.PackedBytesMin && x.number%2 == 0 {
				clear(x.puts.Value[n-n/8:])
			}
		}
		txn.Success = append(txn.Success, store.Put(x.puts).Txn.Success...)
	}
	x.proposal.Command = store.Command{Kind: store.KindTxn, Txn: txn}
	return x
}

// numberedValue returns a value that does not compress, so that it takes up a link.
func numberedValue(number, size int) []byte {
	value := binary.LittleEndian.AppendUint64(make([]byte, 0, size+8), uint64(number))
	for noise := rand.NewPCG(uint64(number), 0); len(value) < size; {
		value = binary.LittleEndian.AppendUint64(value, noise.Uint64())
	}
	return value[:max(8, size)]
}

// writeIn returns the write that e records the outcome of, if any.
func (w *world) writeIn(e *entry.Entry) *write {
	// The ids that nodes give start with their incarnations, which are never 0.
	if id, _, ok := store.DedupRecordOf(e); ok && binary.LittleEndian.Uint64(id.Nonce[:8]) == 0 {
		return w.writes[binary.LittleEndian.Uint64(id.Nonce[8:])-1]
	}
	if n := len(e.Changes); n > 0 && !e.Changes[n-1].Deleted() {
		return w.writes[binary.LittleEndian.Uint64(e.Changes[n-1].Value.Bytes())]
	}
	return nil
}

func modRevision(s *store.State, key []byte) int64 {
	if kv := s.Get(key); kv != nil {
		return kv.ModRevision
	}
	return 0
}

func (w *world) compareHolds(x *write, s *store.State) bool {
	if x.expects >= 0 && x.expects != modRevision(s, x.key) {
		return false
	}
	c := x.comparesValue
	if c == nil {
		return true
	}
	some, all := false, true
	_ = s.Ascend(entry.RangeOf(c.Key, c.RangeEnd), func(kv *entry.KeyValue) bool {
		order := bytes.Compare(w.valueOf(kv), c.GetValue())
		some, all = true, [...]bool{pb.Compare_EQUAL: order == 0, pb.Compare_LESS: order < 0, pb.Compare_NOT_EQUAL: order != 0}[c.Result]
		return all
	})
	return some && all
}

// keepsNothing reports whether x puts a value again that s does not have.
func (x *write) keepsNothing(s *store.State) bool {
	return x.puts.GetIgnoreValue() && s.Get(x.puts.Key) == nil
}

// needsLease returns the key lease without which x must be refused, or 0.
func (x *write) needsLease() int64 { return max(x.revokes, x.puts.GetLease()) }

// changes returns what x does to s if it is carried out.
func (w *world) changes(x *write, s *store.State) (changes []entry.KeyValue) {
	if x.revokes != 0 {
		return deletions(s, func(kv *entry.KeyValue) bool { return kv.Lease == x.revokes })
	}
	if d := x.deletes; d != nil {
		doomed := entry.RangeOf(d.Key, d.RangeEnd)
		changes = deletions(s, func(kv *entry.KeyValue) bool { return doomed.Contains(kv.Key) })
	}
	if p := x.puts; p != nil {
		kv := entry.KeyValue{Key: p.Key, Value: entry.ValueOf(p.Value), Lease: p.Lease, CreateRevision: s.Revision() + 1, ModRevision: s.Revision() + 1, Version: 1}
		if previous := s.Get(p.Key); previous != nil {
			kv.CreateRevision, kv.Version = previous.CreateRevision, previous.Version+1
			if p.IgnoreValue {
				kv.Value = entry.ValueOf(w.valueOf(previous))
			}
		}
		changes = append(changes, kv)
	}
	return changes
}

// deletions looks at every key, so as not to rely on how the store finds a range
// or the keys of a lease.
func deletions(s *store.State, doomed func(*entry.KeyValue) bool) (changes []entry.KeyValue) {
	_ = s.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		if doomed(kv) {
			changes = append(changes, entry.KeyValue{Key: kv.Key, ModRevision: s.Revision() + 1})
		}
		return true
	})
	return changes
}

// write makes one attempt. A client with an id of its own follows up an unknown
// outcome at any node, by repeating the request or by resolving it.
func (p *process) write(x *write, timeout time.Duration) {
	w, proposal := p.w, x.proposal
	proposal.Repeat = x.inDoubt
	d := w.next()
	if x.inDoubt && d.chance(0.5) {
		proposal.Command = store.Command{Kind: store.KindFence}
	}
	if w.packs && (x.number%4 == 0 || !x.inDoubt) { // so the copies of one write may differ
		if p.shown != nil && w.valueBytes >= entry.PackedBytesMin {
			proposal.Command = proposal.Command.WithoutStaleValues(p.shown)
		}
		proposal.Command = proposal.Command.Packed(new([]byte))
	}
	p.submit(replica.NewWrite(proposal), timeout, func(v store.Result, err error) {
		switch {
		case err == nil:
			x.answered = true
			p.checkVerdict(x, v)
			if proposal.Command.Kind == store.KindFence && v.Refusal != store.Overloaded && v.AppliedAt() != x.revision {
				w.fail("write %d is resolved as applied at revision %d, and the history has it at %d", x.number, v.AppliedAt(), x.revision)
			}
		case errors.Is(err, store.ErrRefused) && !x.inDoubt:
			w.deny(x, "refused")
		case !proposal.ID.IsZero() && d.chance(0.8):
			x.inDoubt = true
			if q := pick(d, w.nodes...).process; q != nil && q.replica != nil {
				w.using(d, func() { q.write(x, w.patience()) })
			}
		}
	})
}

func (p *process) checkVerdict(x *write, v store.Result) {
	w := p.w
	switch {
	case p.shown == nil || p.shown.Revision() < v.RevisionAfter():
		w.fail("%v answers write %d with %+v before it shows that revision", p.self, x.number, v)
	case v.Refusal == store.Fenced:
		w.deny(x, "resolved as never applied")
	case v.Refusal == store.Overloaded:
		if !x.inDoubt {
			w.deny(x, "turned away")
		}
	case v.Revision < x.seen.Revision:
		w.fail("stale read: %v answers write %d with %+v, but %v was shown before it began", p.self, x.number, v, x.seen)
	case v.Refusal == store.LeaseNotFound:
		w.checkLeaseWasMissing(x, v.Revision)
		w.deny(x, "told that its key lease is gone")
	case v.Refusal == store.KeyNotFound && x.keepsNothing(w.atRevision(v.Revision)) && w.compareHolds(x, w.atRevision(v.Revision)):
		w.deny(x, "told that its key has no value to keep")
	case v.Refusal != store.Accepted:
		w.fail("%v refuses write %d: %v", p.self, x.number, v.Refusal)
	case v.Succeeded != w.compareHolds(x, w.atRevision(v.Revision)):
		w.fail("write %d was answered with %+v, which is not what its compare gives at that revision", x.number, v)
	case !v.Succeeded:
		w.deny(x, "told that its compare failed")
	case !v.Wrote && len(w.changes(x, w.atRevision(v.Revision))) > 0:
		w.fail("write %d was told that it found nothing to delete at revision %d, where there was something", x.number, v.Revision)
	case !v.Wrote && x.revokes == 0:
		w.deny(x, "told that it deleted nothing")
	case x.revision != v.RevisionAfter():
		w.fail("lost write: %d was confirmed at revision %d, and the history has it at %d", x.number, v.RevisionAfter(), x.revision)
	default:
		w.confirmedAt, w.longestGap = w.now, max(w.longestGap, w.now-w.confirmedAt)
	}
}

func (w *world) deny(x *write, how string) {
	x.denied = how
	if x.revision != 0 {
		w.fail("write %d was %s, yet it was applied at revision %d", x.number, how, x.revision)
	}
}

// checkEntry checks an entry that has just joined the history. It must change the
// keys exactly as one write does, or one key lease's expiry, or not at all.
func (w *world) checkEntry(before *store.State, e *entry.Entry) {
	var want []entry.KeyValue
	x, ended := w.writeIn(e), w.endedKeyLease(e)
	switch {
	case x != nil && (len(e.Changes) > 0 || ended != nil):
		w.checkApplied(x, before, e, ended)
		want = w.changes(x, before)
	case ended != nil:
		ended.expired = w.now
		w.checkNotEarly(ended)
		want = deletions(before, func(kv *entry.KeyValue) bool { return kv.Lease == ended.id })
	}
	if !slices.EqualFunc(e.Changes, want, func(a, b entry.KeyValue) bool { return w.sameVersion(&a, &b) }) {
		w.fail("%v makes the changes %s, and should make %s", e.Position, describeChanges(e.Changes), describeChanges(want))
	}
}

// checkApplied checks that x may take effect in e, which ends a key lease or none.
func (w *world) checkApplied(x *write, before *store.State, e *entry.Entry, ended *keyLease) {
	_, leased := before.Lease(x.needsLease())
	switch {
	case x.revision != 0:
		w.fail("write %d was applied twice, at revisions %d and %d", x.number, x.revision, e.Revision)
	case !w.compareHolds(x, before):
		w.fail("write %d took revision %d although its compare failed", x.number, e.Revision)
	case x.keepsNothing(before):
		w.fail("write %d took revision %d although its key had no value to keep", x.number, e.Revision)
	case x.needsLease() != 0 && !leased:
		w.fail("write %d took revision %d although key lease %d was gone", x.number, e.Revision, x.needsLease())
	case ended == nil && x.revokes != 0 || ended != nil && ended.id != x.revokes:
		w.fail("write %d, at %v, does not end the key lease that it revokes, or ends another", x.number, e.Position)
	}
	x.revision = e.Revision
	if x.denied != "" {
		w.deny(x, x.denied)
	}
}

func describeChanges(changes []entry.KeyValue) string {
	var words []string
	for _, kv := range changes {
		words = append(words, fmt.Sprintf("%s(version %d, lease %d)", kv.Key, kv.Version, kv.Lease))
	}
	return fmt.Sprint(words)
}
