package replica

import (
	"sort"

	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/store"
)

// A write that compares a large value, or puts it again, needs bytes that no state has.
// A step uses them only if they are in an entry that is still in memory. Otherwise the
// write steps aside while they are loaded, and is then decided afresh. The writes
// behind it go on meanwhile.
//
// The sender is told that the write is parked, or it would take the link for full or slow.
// A write that cannot be served in time gets no other reply, and its sender repeats it.
// Busy would have the sender hold back all its other writes too.

// operandLoader holds the writes that have stepped aside.
type operandLoader struct {
	unloaded      []parked // wait for memory to load into
	unloadedBytes int64    // of their requests
	loaded        []parked // wait to be decided, before the line
	operandBytes  int64    // of the writes that are loading or loaded
	// operands serves each decision in a step, so that none has to allocate its own.
	operands store.Operands
}

type parked struct {
	arrival
	versions                 []*entry.KeyValue
	requestBytes, valueBytes int64
}

func (p parked) bytes() int64 { return p.requestBytes + p.valueBytes }

// findIn returns a value that one of these entries or a published one wrote, if that is in memory.
func (r *Replica) findIn(entries []staged, id entry.ValueID) ([]byte, bool) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].record.Revision >= id.Revision })
	if i < len(entries) {
		if value, found := entries[i].record.Value(id); found {
			return value, true
		}
	}
	return r.env.Find(id)
}

// park sets a write aside until the values of these versions are loaded. It forgets
// the write if Config.WindowBytes of others wait for their loads to start.
func (r *Replica) park(a arrival, versions []*entry.KeyValue) {
	r.reply(a.from, a.Request, Reply{Parked: true})
	if r.unloadedBytes < r.WindowBytes {
		p := parked{a, versions, entry.OverheadBytes + int64(a.Proposal.Command.Size()), store.UnloadedBytes(versions)}
		r.unloaded, r.unloadedBytes = append(r.unloaded, p), r.unloadedBytes+p.requestBytes
	}
}

// loadOperands starts as many loads as Config.WindowBytes has room for, and at least one.
func (r *Replica) loadOperands() {
	for len(r.unloaded) > 0 {
		p := r.unloaded[0]
		repeated := r.now.Instant-p.at >= r.Patience
		if !repeated && r.operandBytes > 0 && r.operandBytes+p.bytes() > r.WindowBytes {
			return
		}
		r.unloadedBytes -= pop(&r.unloaded).requestBytes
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
