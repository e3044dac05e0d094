package node

import (
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/parcel"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
)

// parcelCostBytes is what a parcel counts for beyond its entries.
const parcelCostBytes = 1 << 10

// parcels are the runs of entries that this node has lately sent or received, so that they are
// compressed once for all logs, however many followers get them, and whenever. An entry is
// known by the address of its encoding.
type parcels struct {
	bytesMax int // of the entries whose parcels are kept for followers that lag

	byFirst map[*byte]*parcel.Parcel
	runs    []*parcel.Parcel // oldest first
	bytes   int
	newest  entry.Position // that this node has sent as a leader
}

// add appends the encodings of consecutive entries to a batch. Those that follow
// the last run among them become a new run.
func (p *parcels) add(batch *transport.Batch, entries [][]byte) {
	for i := 0; i < len(entries); {
		r := p.byFirst[&entries[i][0]]
		switch {
		case r == nil:
			i++
		case i+len(r.Frames) <= len(entries) && r.EndsWith(entries[i+len(r.Frames)-1]):
			batch.Add(entries[:i]...)
			batch.AddParcel(r)
			entries, i = entries[i+len(r.Frames):], 0
		default:
			batch.Add(entries...)
			return
		}
	}
	p.addRun(batch, entries)
}

// firstSendOf reports whether a has only entries that this leader has made and never sent. No run
// has those, which saves the step a search for each.
func (p *parcels) firstSendOf(a *protocol.Append) (first bool) {
	if n := len(a.Entries); n > 0 && a.Entries[n-1].Compare(p.newest) > 0 {
		first = a.Entries[0].Epoch == a.Epoch && a.Entries[0].Compare(p.newest) > 0
		p.newest = a.Entries[n-1].Position
	}
	return first
}

// addRun appends the encodings, if there are any, as a new run.
func (p *parcels) addRun(batch *transport.Batch, entries [][]byte) {
	if len(entries) > 0 {
		r := parcel.New(slices.Clone(entries))
		batch.AddParcel(r)
		p.keep(r)
	}
}

// startingAmong returns the runs that start with one of entries, in order, if a stream needs them packed too.
func (p *parcels) startingAmong(entries []*entry.Entry) (runs []*parcel.Parcel) {
	for i := 0; i < len(entries); i++ {
		if r := p.byFirst[&entries[i].Bytes()[0]]; r != nil && r.Travels.Load() {
			runs, i = append(runs, r), i+len(r.Frames)-1
		}
	}
	return runs
}

func (p *parcels) keep(r *parcel.Parcel) {
	if !r.Shared() || len(r.Frames[0]) == 0 {
		return
	}
	if p.byFirst == nil {
		p.byFirst = map[*byte]*parcel.Parcel{}
	}
	p.byFirst[&r.Frames[0][0]], p.runs, p.bytes = r, append(p.runs, r), p.bytes+r.Bytes+parcelCostBytes
	p.trim(p.bytesMax)
}

// decay drops the older half. Called now and then, it empties a node whose load has ended.
func (p *parcels) decay() { p.trim(p.bytes / 2) }

func (p *parcels) trim(bytesMax int) {
	for p.bytes > bytesMax {
		delete(p.byFirst, &p.runs[0].Frames[0][0])
		p.bytes -= p.runs[0].Bytes + parcelCostBytes
		p.runs[0], p.runs = nil, p.runs[1:]
	}
}

// hasThinEntries reports whether a message's entries are for one node alone. They make no
// parcel, since a thin entry may start at the same address as the whole one.
func hasThinEntries(msg protocol.Message) bool {
	a, _ := msg.(*protocol.Append)
	if r, ok := msg.(*protocol.Relayed); ok {
		a = &r.Append
	}
	return a != nil && a.MayThin && slices.ContainsFunc(a.Entries, (*entry.Entry).Thin)
}
