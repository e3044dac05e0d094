package store

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A pendingTxn is a transaction in progress: a View of the keys that it began with,
// under its changes so far. Deciding and answering both run the transaction on
// one, so they cannot disagree.
type pendingTxn struct {
	base View
	// operands loads a value that the transaction compares or puts again. It may
	// leave it unloaded, and the draft is then good for nothing.
	operands interface {
		One(*entry.KeyValue) (*entry.KeyValue, error)
	}
	packed  bool            // its puts are those of a packed command
	found   *entry.KeyValue // the last that original returned: a compare-and-set asks twice
	changes []entry.KeyValue
	size    entrySize
	walked  int // the keys that its ranges have passed over, deleted ones too
	kept    int // the bytes of the values that it has put again, for ignore_value
	// own is changes[:indexed] by key, deletions too. It is brought up to date
	// only when a range is read, or when the rest are too many to pass over.
	own     tree[*entry.KeyValue]
	indexed int
}

func (d *pendingTxn) index() tree[*entry.KeyValue] {
	var edits []keyEdit
	for ; d.indexed < len(d.changes); d.indexed++ {
		edits = append(edits, keyEdit{item: &d.changes[d.indexed]})
	}
	d.own = d.own.with(edits, byKey, nil)
	return d.own
}

func (d *pendingTxn) Revision() int64 {
	return d.base.Revision() + int64(min(len(d.changes), 1))
}

func (d *pendingTxn) Count(r entry.KeyRange) (int, error) {
	count, err := d.base.Count(r)
	ascendKeys(d.index(), r, func(change *entry.KeyValue) bool {
		if err != nil {
			return false
		}
		var before *entry.KeyValue
		if before, err = lookup(d.base, change.Key); before != nil {
			count--
		}
		if !change.Deleted() {
			count++
		}
		return true
	})
	return count, err
}

func (d *pendingTxn) Ascend(r entry.KeyRange, yield func(*entry.KeyValue) bool) error {
	var own []*entry.KeyValue
	ascendKeys(d.index(), r, func(change *entry.KeyValue) bool {
		own = append(own, change)
		return true
	})
	d.walked += len(own)
	more := true
	emit := func(kv *entry.KeyValue) { more = more && (kv.Deleted() || yield(kv)) }
	err := d.base.Ascend(r, func(kv *entry.KeyValue) bool {
		if d.walked++; len(own) > 0 { // whose next key it is compared with
			d.walked += min(len(own[0].Key), len(kv.Key)) / bytesPerKeyWalked
		}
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

func (d *pendingTxn) get(key []byte) (*entry.KeyValue, error) {
	switch change := d.lastChange(key); {
	case change == nil:
		return d.original(key)
	case change.Deleted():
		return nil, nil
	default:
		return change, nil
	}
}

// unindexedMax is about as many changes as can be passed over in the time that it takes to index one.
const unindexedMax = 128

// lastChange returns the transaction's last change to a key, or nil.
func (d *pendingTxn) lastChange(key []byte) *entry.KeyValue {
	if len(d.changes)-d.indexed > unindexedMax {
		d.index()
	}
	for i := len(d.changes) - 1; i >= d.indexed; i-- {
		if bytes.Equal(d.changes[i].Key, key) {
			return &d.changes[i]
		}
	}
	change, _ := d.own.get(seekKey(key))
	return change
}

// original returns the version of a key that the transaction began with, or nil.
func (d *pendingTxn) original(key []byte) (_ *entry.KeyValue, err error) {
	if d.found == nil || !bytes.Equal(d.found.Key, key) {
		d.found, err = lookup(d.base, key)
	}
	return d.found, err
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

func (d *pendingTxn) add(change entry.KeyValue, previous *entry.KeyValue) error {
	if !d.size.add(&change, previous) {
		return TooLarge
	}
	change.ModRevision = d.base.Revision() + 1
	d.changes = append(d.changes, change)
	return nil
}

// put makes a put, and returns the version that it replaced.
func (d *pendingTxn) put(r *pb.PutRequest) (*entry.KeyValue, error) {
	previous, err := d.get(r.Key)
	if err != nil {
		return nil, err
	}
	kv := entry.KeyValue{Key: r.Key, Value: valueOfPut(r, d.packed), Lease: r.Lease, CreateRevision: d.base.Revision() + 1, Version: 1}
	if previous != nil {
		kv.CreateRevision, kv.Version = previous.CreateRevision, previous.Version+1
	} else if r.IgnoreValue || r.IgnoreLease {
		return nil, KeyNotFound
	}
	if r.IgnoreValue && previous.ModRevision <= d.base.Revision() { // or it is the draft's own
		if previous, err = d.operands.One(previous); err != nil {
			return nil, err
		}
	}
	if r.IgnoreValue {
		kv.Value = previous.Value
	}
	if r.IgnoreLease {
		kv.Lease = previous.Lease
	}
	return previous, d.add(kv, previous)
}

// deleteRange deletes a range, and returns the versions that were in it.
func (d *pendingTxn) deleteRange(r *pb.DeleteRangeRequest) ([]*entry.KeyValue, error) {
	var deleted []*entry.KeyValue
	var refusal error
	if s, resident := d.base.(*State); resident && len(d.changes) == 0 {
		// Growing these by steps would make five times their size in garbage.
		keys := s.keysIn(r.Key, r.RangeEnd)
		deleted, d.changes = slices.Grow(deleted, keys), slices.Grow(d.changes, keys)
	}
	err := d.Ascend(entry.RangeOf(r.Key, r.RangeEnd), func(kv *entry.KeyValue) bool {
		deleted, refusal = append(deleted, kv), d.add(entry.KeyValue{Key: kv.Key}, kv)
		return refusal == nil
	})
	if err != nil {
		return nil, err
	}
	return deleted, refusal
}

func ascendKeys(keys tree[*entry.KeyValue], r entry.KeyRange, yield func(*entry.KeyValue) bool) {
	keys.ascend(seekKey(r.Start), func(kv *entry.KeyValue) bool {
		return (r.End == nil || bytes.Compare(kv.Key, r.End) < 0) && yield(kv)
	})
}

func seekKey(key []byte) func(*entry.KeyValue) int {
	return func(kv *entry.KeyValue) int { return bytes.Compare(kv.Key, key) }
}
