package replica

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/internal/base/fair"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// A write that compares a large value, or puts it again, needs bytes that no state has.
// A step uses them only if they are in an entry that is still in memory. Otherwise the
// write steps aside while they are loaded, and is then decided afresh. The writes
// behind it go on meanwhile.
//
// The sender is told that the write is parked, or it would take the link for full or slow.
// A write that cannot be served in time gets no other reply, and its sender repeats it.
// Busy would have the sender hold back all its other writes too.
//
// No write is passed over for ever. Its Age gives it its place, the youngest are the ones to
// be forgotten, and a repeat takes over its earlier copy with the values loaded for that.

// successorOverheadBytes is a KeyValue and its place in a map.
const successorOverheadBytes = 128

// operandLoader holds the writes that have stepped aside.
type operandLoader struct {
	unloaded      fair.Line[*parked]   // wait for memory to load into
	unloadedBytes int64                // that those hold already
	loaded        []*parked            // wait to be decided, before the line
	operandBytes  int64                // of the writes that are loading or loaded
	parked        map[parkedID]*parked // all of those
	// successors has the keys that parked writes need, each with the last large value that
	// it has been given since, or nil. Without it, a write to a busy key could find after every
	// slow load that it needs a newer value, which has left memory too. It starts afresh when full.
	successors successorSet
	// eldest is the oldest write, if that has waited long. It has successors of its own, since
	// those that all share may never have room for all that it needs.
	eldest *parked
	// operands serves each decision in a step, so that none has to allocate its own.
	operands store.Operands
}

type parked struct {
	arrival
	versions     []*entry.KeyValue
	heldBytes    int64        // of the request, and of the values that it had
	missingBytes int64        // of the other values
	successors   successorSet // only while it is the eldest
}

// A successorSet has keys, each with the last large value that it has been given since, or nil.
// It takes nothing more once it holds bytesMax.
type successorSet struct {
	values          map[string]*entry.KeyValue
	bytes, bytesMax int64
}

func newSuccessorSet(bytesMax int64) successorSet {
	return successorSet{values: map[string]*entry.KeyValue{}, bytesMax: bytesMax}
}

func (s *successorSet) watch(versions []*entry.KeyValue) {
	for _, kv := range versions {
		if _, watched := s.values[string(kv.Key)]; !watched && s.bytes < s.bytesMax {
			s.values[string(kv.Key)] = nil
			s.bytes += successorOverheadBytes + int64(len(kv.Key))
		}
	}
}

func (s *successorSet) keep(kv *entry.KeyValue) {
	old, watched := s.values[string(kv.Key)]
	others := s.bytes
	if old != nil {
		others -= int64(old.Value.Len())
	}
	if watched && others < s.bytesMax {
		s.values[string(kv.Key)], s.bytes = kv.Clone(), others+int64(kv.Value.Len())
	}
}

func (p *parked) bytes() int64 { return p.heldBytes + p.missingBytes }

// A parkedID is what the copies of a write share. It includes the size, which is charged once.
type parkedID struct {
	from  head.Member
	id    store.RequestID
	bytes int
}

func (a arrival) parkedID() parkedID {
	return parkedID{a.from, a.Proposal.ID, a.Proposal.Command.Size()}
}

// findIn returns a value that one of these entries or a published one wrote, if that is in memory.
func (r *Replica) findIn(entries []entry.Record, id entry.ValueID) ([]byte, bool) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].Revision >= id.Revision })
	if i < len(entries) {
		if value, found := entries[i].Value(id); found {
			return value, true
		}
	}
	return r.env.Find(id)
}

// park sets a write aside until the values of these versions are loaded. It forgets
// a write if Config.WindowBytes of older ones wait for their loads to start.
func (r *Replica) park(a arrival, versions []*entry.KeyValue) {
	r.reply(a.from, a.Request, Reply{Parked: true})
	id := a.parkedID()
	if earlier := r.parked[id]; earlier != nil {
		earlier.Request, earlier.at = a.Request, a.at
		return
	}
	if r.successors.bytes >= r.successors.bytesMax {
		r.successors = newSuccessorSet(r.WindowBytes)
	}
	r.successors.watch(versions)
	p := &parked{arrival: a, versions: versions, heldBytes: entry.OverheadBytes + int64(id.bytes)}
	for _, kv := range versions {
		if kv.NeedsLoading() {
			p.missingBytes += int64(kv.Value.Len())
		} else {
			p.heldBytes += int64(kv.Value.Len())
		}
	}
	if r.now.Instant-p.since >= r.BucketTimeout && (r.eldest == nil || p.since < r.eldest.since) {
		if r.eldest != nil {
			r.eldest.successors = successorSet{}
		}
		r.eldest, p.successors = p, newSuccessorSet(store.OperandBytesMax)
		p.successors.watch(versions)
	}
	waiting := r.unloaded.Items
	waiting = slices.Insert(waiting, sort.Search(len(waiting), func(i int) bool { return waiting[i].since > p.since }), p)
	r.parked[id], r.unloadedBytes = p, r.unloadedBytes+p.heldBytes
	for last := len(waiting) - 1; r.unloadedBytes-waiting[last].heldBytes >= r.WindowBytes; last-- {
		r.unloadedBytes -= waiting[last].heldBytes
		r.forget(waiting[last])
		waiting = slices.Delete(waiting, last, last+1)
	}
	r.unloaded.Items = waiting
}

// unpark lets go of a write whose load has ended.
func (r *Replica) unpark(p *parked) {
	r.operandBytes -= p.bytes()
	r.forget(p)
}

func (r *Replica) forget(p *parked) {
	if delete(r.parked, p.parkedID()); r.eldest == p {
		r.eldest = nil
	}
}

// keepSuccessors copies the large values that e gives to keys which parked writes need.
func (r *Replica) keepSuccessors(e *entry.Entry) {
	if len(r.parked) == 0 {
		r.successors = successorSet{}
		return
	}
	for i := range e.Changes {
		if kv := &e.Changes[i]; kv.Value.Large() {
			if r.successors.keep(kv); r.eldest != nil {
				r.eldest.successors.keep(kv)
			}
		}
	}
}

// withSuccessors returns p's versions, and those that have replaced them.
func (r *Replica) withSuccessors(p *parked) []*entry.KeyValue {
	versions := p.versions
	for _, kv := range p.versions {
		if successor := cmp.Or(p.successors.values[string(kv.Key)], r.successors.values[string(kv.Key)]); successor != nil {
			versions = append(versions, successor)
		}
	}
	return versions
}

// loadOperands starts as many loads as Config.WindowBytes has room for, and at least one.
func (r *Replica) loadOperands() {
	for r.unloaded.Len() > 0 {
		// Were the oldest always first, an overloaded leader would load only for clients that are about to give up.
		crowded := r.now.Instant-r.unloaded.Items[0].since >= r.BucketTimeout/2
		p := *r.unloaded.Peek(crowded)
		abandoned := r.now.Instant-p.at >= r.BucketTimeout+2*r.ProgressTimeout // or it would have been repeated
		if !abandoned && r.operandBytes > 0 && r.operandBytes+p.bytes() > r.WindowBytes {
			return
		}
		r.unloadedBytes -= r.unloaded.Pop(crowded).heldBytes
		if abandoned {
			r.forget(p)
			continue
		}
		r.operandBytes += p.bytes()
		r.env.Load(p.versions, func(err error) {
			if err != nil {
				r.unpark(p)
				return
			}
			r.loaded = append(r.loaded, p)
		})
	}
}
