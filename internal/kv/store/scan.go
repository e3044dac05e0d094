package store

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// scannedComparesMax bounds what a Scan adds to each change that it is told of.
const scannedComparesMax = 16

// A Scan works out a transaction's outermost compares of ranges on an older state, while the log goes on.
// What holds for a range then still does, unless one of the few keys that have changed since says otherwise.
//
// Run may be called beside Note. Each method is given the same transaction.
type Scan struct {
	base    *State
	witness []byte // a key that failed a compare in base, or nil
	lacks   bool   // Run has met a value that is not at hand

	at      entry.Position // through which changed is whole
	changed [][]byte       // the keys in those ranges
	room    int            // for more changes; below 0 once it is of no use
}

// NewScan returns nil unless the rest of c visits no more than so many keys. The Scan follows as many changes.
func (s *State) NewScan(c *Command, keys int) *Scan {
	if c.Kind != KindTxn || len(c.Txn.Compare) > scannedComparesMax || s.exceedsBesideCompares(c.Txn, keys) {
		return nil
	}
	return &Scan{base: s, at: s.position, room: keys}
}

func (s *State) exceedsBesideCompares(txn *pb.TxnRequest, keys int) bool {
	return s.keysLeft(&pb.TxnRequest{Success: txn.Success, Failure: txn.Failure}, keys) < 0
}

// Run does the long part.
func (sc *Scan) Run(txn *pb.TxnRequest) {
	base := sc.base
	sc.base = nil
	for _, c := range txn.Compare {
		if len(c.RangeEnd) == 0 || sc.witness != nil || sc.lacks {
			continue
		}
		base.keys.ascend(entry.RangeOf(c.Key, c.RangeEnd), func(kv *entry.KeyValue) bool {
			holds, known := compareAtHand(kv, c)
			if sc.lacks = !known; known && !holds {
				sc.witness = bytes.Clone(kv.Key)
			}
			return !sc.lacks && sc.witness == nil
		})
	}
}

// Note is told of each entry that follows the Scan's state.
func (sc *Scan) Note(txn *pb.TxnRequest, e *entry.Entry) {
	if e.Index != sc.at.Index+1 || len(e.Changes) > sc.room {
		sc.room = -1
		return
	}
	sc.at = e.Position
	for i := range e.Changes {
		for _, c := range txn.Compare {
			if key := e.Changes[i].Key; isInRangeOf(c, key) {
				sc.changed, sc.room = append(sc.changed, bytes.Clone(key)), sc.room-1
				break
			}
		}
	}
}

func isInRangeOf(c *pb.Compare, key []byte) bool {
	return len(c.RangeEnd) > 0 && entry.RangeOf(c.Key, c.RangeEnd).Contains(key)
}

// Ranges is what is known of a transaction's outermost compares of ranges.
type Ranges uint8

// What may be known of them.
const (
	RangesUnknown Ranges = iota
	RangesHold
	RangesFail
)

// In returns what the compares give in s. If that is known, a decision whose Operands have it visits no more than so many keys.
func (sc *Scan) In(s *State, txn *pb.TxnRequest, keys int) Ranges {
	if sc.room < 0 || sc.lacks || sc.at != s.position || s.exceedsBesideCompares(txn, keys) {
		return RangesUnknown
	}
	suspects := sc.changed
	if sc.witness != nil {
		suspects = append(suspects, sc.witness)
	}
	for _, c := range txn.Compare {
		if len(c.RangeEnd) == 0 {
			continue
		}
		if left, _ := s.Count(entry.RangeOf(c.Key, c.RangeEnd)); left == 0 && !compare(nil, c) {
			return RangesFail
		}
		for _, key := range suspects {
			kv := s.Get(key)
			switch holds, known := compareAtHand(kv, c); {
			case kv == nil || !isInRangeOf(c, key):
			case !known:
				return RangesUnknown
			case !holds:
				return RangesFail
			}
		}
	}
	if sc.witness != nil { // Run stopped at it, and it has changed
		return RangesUnknown
	}
	return RangesHold
}
