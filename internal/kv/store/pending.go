package store

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A pendingTxn is a transaction in progress. It is a View of the keys that the transaction began
// with, overlaid with its changes so far. Deciding and answering both run the transaction on a
// pendingTxn, so they cannot disagree.
type pendingTxn struct {
	base View
	// operand loads a large value that the transaction compares or puts again. If it leaves the
	// value unloaded, the transaction's outcome is meaningless and must be discarded.
	operand func(*entry.KeyValue) (*entry.KeyValue, error)
	packed  bool            // as in Command
	found   *entry.KeyValue // original's last result, since a compare-and-set looks its key up twice
	changes []entry.KeyValue
	size    entrySize
	walked  int // how many keys the transaction's ranges have visited, deleted ones included
	kept    int // the bytes of the values that it has put again for ignore_value
	// own is changes[:indexed] sorted by key, deletions included. It is brought up to date only
	// when it is read, so a transaction with one write never builds it.
	own     tree[*entry.KeyValue]
	indexed int
}

func (t *pendingTxn) index() tree[*entry.KeyValue] {
	var edits []keyEdit
	for ; t.indexed < len(t.changes); t.indexed++ {
		edits = append(edits, keyEdit{item: &t.changes[t.indexed]})
	}
	t.own = t.own.with(edits, byKey, nil)
	return t.own
}

func (t *pendingTxn) Revision() int64 {
	return t.base.Revision() + int64(min(len(t.changes), 1))
}

func (t *pendingTxn) Count(r entry.KeyRange) (int, error) {
	count, err := t.base.Count(r)
	ascendKeys(t.index(), r, func(change *entry.KeyValue) bool {
		if err != nil {
			return false
		}
		var before *entry.KeyValue
		before, err = lookup(t.base, change.Key)
		if before != nil {
			count--
		}
		if !change.Deleted() {
			count++
		}
		return true
	})
	return count, err
}

func (t *pendingTxn) Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error {
	var own []*entry.KeyValue
	ascendKeys(t.index(), r, func(change *entry.KeyValue) bool {
		own = append(own, change)
		return true
	})
	t.walked += len(own)
	more := true
	emit := func(kv *entry.KeyValue) { more = more && (kv.Deleted() || yield(kv)) }
	err := t.base.Ascend(r, func(kv *entry.KeyValue) bool {
		t.walked++
		for ; len(own) > 0 && byKey(own[0], kv) < 0; own = own[1:] {
			emit(own[0])
		}
		if len(own) == 0 || !bytes.Equal(own[0].Key, kv.Key) {
			emit(kv)
		}
		return more
	})
	if err != nil {
		return err
	}
	for _, change := range own {
		emit(change)
	}
	return nil
}

func (t *pendingTxn) get(key []byte) (*entry.KeyValue, error) {
	change, changed := t.index().get(seekKey(key))
	switch {
	case !changed:
		return t.original(key)
	case change.Deleted():
		return nil, nil
	}
	return change, nil
}

// original returns the version of a key that the transaction began with, or nil.
func (t *pendingTxn) original(key []byte) (_ *entry.KeyValue, err error) {
	if t.found == nil || !bytes.Equal(t.found.Key, key) {
		t.found, err = lookup(t.base, key)
	}
	return t.found, err
}

// lookup returns a key's version in v, or nil.
func lookup(v View, key []byte) (*entry.KeyValue, error) {
	if s, ok := v.(*State); ok {
		return s.Get(key), nil
	}
	var found *entry.KeyValue
	err := v.Ascend(entry.RangeOf(key, nil), func(kv *entry.KeyValue) bool {
		found = kv
		return false
	})
	return found, err
}

func (t *pendingTxn) add(change entry.KeyValue, previous *entry.KeyValue) error {
	if !t.size.add(&change, previous) {
		return TooLarge
	}
	change.ModRevision = t.base.Revision() + 1
	t.changes = append(t.changes, change)
	return nil
}

// put makes a put, and returns the version that it replaced.
func (t *pendingTxn) put(r *pb.PutRequest) (*entry.KeyValue, error) {
	previous, err := t.get(r.Key)
	if err != nil {
		return nil, err
	}
	kv := entry.KeyValue{Key: r.Key, Value: entry.ValueOf(r.Value), Lease: r.Lease, CreateRevision: t.base.Revision() + 1, Version: 1}
	if t.packed {
		kv.Value = entry.FromPack(r.Value)
	}
	if previous != nil {
		kv.CreateRevision, kv.Version = previous.CreateRevision, previous.Version+1
	} else if r.IgnoreValue || r.IgnoreLease {
		return nil, KeyNotFound
	}
	if r.IgnoreValue && previous.ModRevision <= t.base.Revision() { // a value that this transaction put is in memory already
		previous, err = t.operand(previous)
		if err != nil {
			return nil, err
		}
	}
	if r.IgnoreValue {
		kv.Value = previous.Value
	}
	if r.IgnoreLease {
		kv.Lease = previous.Lease
	}
	return previous, t.add(kv, previous)
}

// deleteRange deletes a range, and returns the versions that were in it.
func (t *pendingTxn) deleteRange(r *pb.DeleteRangeRequest) ([]*entry.KeyValue, error) {
	var deleted []*entry.KeyValue
	var refusal error
	if s, resident := t.base.(*State); resident && len(t.changes) == 0 {
		// Growing these slices by appending would make five times their size in garbage.
		keys := s.keysIn(r.Key, r.RangeEnd)
		deleted, t.changes = slices.Grow(deleted, keys), slices.Grow(t.changes, keys)
	}
	err := t.Ascend(entry.RangeOf(r.Key, r.RangeEnd), func(kv *entry.KeyValue) bool {
		deleted = append(deleted, kv)
		refusal = t.add(entry.KeyValue{Key: kv.Key}, kv)
		return refusal == nil
	})
	if err != nil {
		return nil, err
	}
	return deleted, refusal
}
