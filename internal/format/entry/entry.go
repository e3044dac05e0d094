// Package entry defines one record of the replicated log and its encoding.
//
// An entry holds effects, not requests: the leader has already evaluated the
// transaction, so applying an entry cannot fail. Entries are immutable and are
// encoded once; the same bytes go to followers, the local log and the bucket.
package entry

import (
	"cmp"
	"fmt"
	"time"
)

// An Epoch is one holder's tenure of the leader lease. It only grows.
type Epoch uint64

// An Index numbers the log's entries from 1.
type Index uint64

// A Checksum covers an entry and, through the chain, every entry before it.
type Checksum uint64

// An Incarnation is the random id that a process draws when it starts, so that
// it is never mistaken for an earlier process on the same node. It is never 0.
type Incarnation uint64

// A Position names an entry and the whole log up to it: two logs that share a
// Position are equal up to there.
type Position struct {
	Epoch    Epoch    `json:"epoch"`
	Index    Index    `json:"index"`
	Revision int64    `json:"revision"` // the store's revision once the entry is applied
	Checksum Checksum `json:"checksum,string"`
}

// Origin is the position of the empty log. As in etcd, revisions start at 1.
var Origin = Position{Revision: 1}

// Compare orders the ends of two logs by epoch, then index.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index))
}

func (p Position) String() string {
	return fmt.Sprintf("%d/%d@%d", p.Epoch, p.Index, p.Revision)
}

// A Body is what an entry does. The entry that opens an epoch has an empty one.
type Body struct {
	// Changes all take the next revision, in this order.
	Changes []KeyValue
	// Effects is everything that is not a key: key leases, compaction, request
	// ids. Package store encodes it.
	Effects []byte
	// JumpTo, if not 0, is the revision to skip ahead to. It is
	// never set together with Changes.
	JumpTo int64
}

// A Stamp says when the leader made an entry. Wall and Clock count milliseconds.
type Stamp struct {
	// Wall is the leader's Unix time. Only the lookup of a time goes by it, and only as far as Timing allows.
	Wall int64
	// Clock is the time that the cluster has spent with a leader. It never goes
	// back and never runs ahead of real time, so key leases expire by it. After a stall of the followers it may catch up.
	Clock int64
	Timing
}

// WithoutTiming returns what a state keeps of s.
func (s Stamp) WithoutTiming() Stamp { return Stamp{Wall: s.Wall, Clock: s.Clock} }

// Time returns Wall as a time.
func (s Stamp) Time() time.Time { return time.UnixMilli(s.Wall) }

// An Entry is one record of the log. Its byte slices alias its encoding.
type Entry struct {
	Position
	Stamp
	Body
	parent  Checksum
	encoded []byte
	// storesValues is flag 8 of the encoding.
	storesValues bool
	thin         bool // see thin.go
}

// Follows reports whether e is the entry right after p in p's log.
func (e *Entry) Follows(p Position) bool {
	return e.Index == p.Index+1 && e.parent == p.Checksum
}

// Bytes returns e's encoding, which must not be modified.
func (e *Entry) Bytes() []byte { return e.encoded }

// PlainBytes returns about how long e's encoding would be if none of its values were packed.
// Limits count this, since a megabyte of zeros is small only until a watcher wants it.
func (e *Entry) PlainBytes() int {
	bytes := len(e.encoded)
	for i := range e.Changes {
		if v := &e.Changes[i].Value; v.Packed() || e.thin {
			bytes += v.Len() - len(v.bytes)
		}
		if kv := &e.Changes[i]; e.encoded == nil { // it was decoded from its summary
			bytes += len(kv.Key) + len(kv.Value.bytes)
		}
	}
	return bytes
}

// Value returns the stored form of a large value, if it is one that e writes.
func (e *Entry) Value(id ValueID) ([]byte, bool) {
	if int(id.Ordinal) >= len(e.Changes) {
		return nil, false
	}
	kv := &e.Changes[id.Ordinal]
	return kv.Value.bytes, kv.ValueID() == id && kv.Value.Loaded()
}

// A Record is an entry with what it replaced. It is the unit of history, and can be undone.
type Record struct {
	*Entry
	// Previous[i] is the version that Changes[i] replaced, or nil. Its value may not be loaded.
	Previous []*KeyValue

	size int64 // or 0: see Weighed
}

// Weighed returns r with its Size worked out, for a record so large that a step has no time to do that.
func (r Record) Weighed() Record {
	r.size = r.Size()
	return r
}

// IsWeighed reports whether r is from Weighed.
func (r Record) IsWeighed() bool { return r.size != 0 }

// What the structures around the bytes cost in memory. Counting them makes a limit
// in bytes hold for tiny entries and tiny keys too.
const (
	// OverheadBytes is an Entry and the places that refer to it.
	OverheadBytes = 512
	// versionOverheadBytes is a KeyValue and a pointer to it.
	versionOverheadBytes = 104
)

// storedPreviousBytesMax bounds the large values that are stored with the record which
// replaced them. It has room for the largest value that a client can put by default.
const storedPreviousBytesMax = 2 << 20

// StoresPrevious reports whether the large values that r replaced are few enough to be
// stored beside it in the bucket. There they compress to little, and let r serve a prev_kv
// watch by itself. But one deletion can replace a hundred times as much.
func (r Record) StoresPrevious() bool {
	_, _, large := r.replacedBytes()
	return large <= storedPreviousBytesMax
}

// ReplacedBytes returns the size of the previous values that may be stored with r.
func (r Record) ReplacedBytes() int64 {
	_, small, large := r.replacedBytes()
	return storable(small, large)
}

func storable(small, large int64) int64 {
	if large > storedPreviousBytesMax {
		return small
	}
	return small + large
}

// replacedBytes makes one pass, since each version is a wait for memory.
func (r Record) replacedBytes() (keys, small, large int64) {
	for _, previous := range r.Previous {
		if previous == nil {
			continue
		}
		if keys += int64(versionOverheadBytes + len(previous.Key)); previous.Value.Large() {
			large += int64(previous.Value.Len())
		} else {
			small += int64(previous.Value.Len())
		}
	}
	return keys, small, large
}

// Size estimates the memory that r takes on its way to the bucket: the entry, and what
// is stored of the versions that it replaced. Every limit on records in memory counts
// this size. It takes time in proportion to the number of changes.
func (r Record) Size() int64 {
	if r.IsWeighed() {
		return r.size
	}
	keys, small, large := r.replacedBytes()
	return int64(OverheadBytes+r.PlainBytes()+len(r.Changes)*versionOverheadBytes) + keys + storable(small, large)
}

// MemoryBytes estimates what r itself keeps alive: its values as they are stored, and no large one that it replaced.
func (r Record) MemoryBytes() int64 {
	bytes := OverheadBytes + len(r.encoded) + len(r.Changes)*versionOverheadBytes
	for _, previous := range r.Previous {
		if previous != nil {
			bytes += versionOverheadBytes + len(previous.Key) + len(previous.Value.bytes)
		}
	}
	return int64(bytes)
}
