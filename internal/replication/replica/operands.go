package replica

import (
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A write that compares a large value, or puts it again, needs that value's bytes: its operands. A
// state does not hold them, and a step cannot wait for a disk. So unless an entry in memory has
// them, the write is parked while they are loaded, and is then decided afresh. The writes behind
// it go on meanwhile.
//
// The forwarder is told that the write is parked, because it would otherwise conclude that the
// link is full or slow. If a parked write cannot be served in time it is dropped without a reply,
// and the forwarder sends it again. A Busy reply would make the forwarder hold back all its other
// writes too.

// successorOverheadBytes is the memory of a KeyValue and of its place in a map.
const successorOverheadBytes = 128

// operandLoader holds the parked writes.
type operandLoader struct {
	unloaded      []parked // writes whose loads have not started, oldest first
	unloadedBytes int64    // the sum of their heldBytes
	loaded        []parked // writes that are ready; they go before those in proposer.waiting
	operandBytes  int64    // the memory of the writes that are loading or loaded
	// successors maps each key that a parked write needs to the last large value that was put
	// there since, or to nil. Without it, a write to a busy key could find after every slow load
	// that it needs a newer value, which has left memory too. The map is emptied when it is full.
	successors     map[string]*entry.KeyValue
	successorBytes int64
	// operands is reused for every decision in a step, to save an allocation for each.
	operands store.Operands
}

// A parked write waits for the values of some versions of keys.
type parked struct {
	arrival
	versions     []*entry.KeyValue
	heldBytes    int64 // the size of the request, and of the values that were in memory
	missingBytes int64 // the size of the values that must be loaded
}

func (p parked) bytes() int64 { return p.heldBytes + p.missingBytes }

// findIn returns a large value that one of entries, or a published entry, wrote, if it is in
// memory.
func (r *Replica) findIn(entries []staged, id entry.ValueID) ([]byte, bool) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].record.Revision >= id.Revision })
	if i < len(entries) {
		if value, found := entries[i].record.Value(id); found {
			return value, true
		}
	}
	return r.env.Find(id)
}

// park sets a write aside until the values of versions are loaded.
//
// The writes whose loads have not started are bounded by Config.WindowBytes, and the newest are
// dropped first. A write's age counts from when its forwarder received it. Otherwise luck would
// decide which repeats are served while loads are too slow for all of them.
func (r *Replica) park(a arrival, versions []*entry.KeyValue) {
	r.reply(a.from, a.Request, Reply{Parked: true})
	if r.successors == nil || r.successorBytes >= r.WindowBytes {
		r.successors, r.successorBytes = map[string]*entry.KeyValue{}, 0
	}
	p := parked{arrival: a, versions: versions, heldBytes: entry.OverheadBytes + int64(a.Proposal.Command.Size())}
	for _, kv := range versions {
		if kv.NeedsLoading() {
			p.missingBytes += int64(kv.Value.Len())
		} else {
			p.heldBytes += int64(kv.Value.Len())
		}
		if _, watched := r.successors[string(kv.Key)]; !watched && r.successorBytes < r.WindowBytes {
			r.successors[string(kv.Key)] = nil
			r.successorBytes += successorOverheadBytes + int64(len(kv.Key))
		}
	}
	place := sort.Search(len(r.unloaded), func(i int) bool { return r.unloaded[i].since > p.since })
	r.unloaded = slices.Insert(r.unloaded, place, p)
	r.unloadedBytes += p.heldBytes
	for last := len(r.unloaded) - 1; r.unloadedBytes-r.unloaded[last].heldBytes >= r.WindowBytes; last-- {
		r.unloadedBytes -= r.unloaded[last].heldBytes
		r.unloaded = slices.Delete(r.unloaded, last, last+1)
	}
}

// keepSuccessors copies the large values that e gives to keys which parked writes need.
func (r *Replica) keepSuccessors(e *entry.Entry) {
	if len(r.unloaded) == 0 && r.operandBytes == 0 {
		r.successors = nil
		return
	}
	for i := range e.Changes {
		kv := &e.Changes[i]
		if !kv.Value.Large() {
			continue
		}
		old, watched := r.successors[string(kv.Key)]
		others := r.successorBytes
		if old != nil {
			others -= int64(old.Value.Len())
		}
		if watched && others < r.WindowBytes {
			r.successors[string(kv.Key)] = kv.Clone()
			r.successorBytes = others + int64(kv.Value.Len())
		}
	}
}

// withSuccessors returns versions together with the newer versions of the same keys.
func (r *Replica) withSuccessors(versions []*entry.KeyValue) []*entry.KeyValue {
	for _, kv := range versions {
		if successor := r.successors[string(kv.Key)]; successor != nil {
			versions = append(versions, successor)
		}
	}
	return versions
}

// loadOperands starts as many loads as Config.WindowBytes has room for, and at least one. It drops
// a write that has waited so long that its forwarder has sent it again.
func (r *Replica) loadOperands() {
	for len(r.unloaded) > 0 {
		p := r.unloaded[0]
		repeated := r.now.Mono-p.at >= r.resendAfter()
		if !repeated && r.operandBytes > 0 && r.operandBytes+p.bytes() > r.WindowBytes {
			return
		}
		r.unloadedBytes -= pop(&r.unloaded).heldBytes
		if repeated {
			continue
		}
		r.operandBytes += p.bytes()
		r.env.Load(p.versions, func(err error) {
			if err != nil {
				r.operandBytes -= p.bytes()
				return
			}
			r.loaded = append(r.loaded, p)
		})
	}
}
