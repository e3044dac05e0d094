package node

import "github.com/cairn-kv/cairn/internal/replication/transport"

// parcelCostBytes is what a parcel counts for beyond its entries.
const parcelCostBytes = 1 << 10

// parcels are the runs of entries that this node has lately sent, so that they
// are compressed once however many followers get them, and whenever. An entry is
// known by the address of its encoding.
type parcels struct {
	bytesMax int // of the entries whose parcels are kept for followers that lag

	byFirst map[*byte]*run
	runs    []*run // oldest first
	bytes   int
}

type run struct {
	*transport.Parcel
	first, last   *byte
	length, bytes int
}

// add appends the encodings of consecutive entries to a batch. Those that follow
// the last run among them become a new run.
func (p *parcels) add(batch *transport.Batch, entries [][]byte) {
	for i := 0; i < len(entries); {
		r := p.byFirst[&entries[i][0]]
		switch {
		case r == nil:
			i++
		case i+r.length <= len(entries) && &entries[i+r.length-1][0] == r.last:
			batch.Add(entries[:i]...)
			batch.AddParcel(r.Parcel)
			entries, i = entries[i+r.length:], 0
		default:
			batch.Add(entries...)
			return
		}
	}
	if len(entries) > 0 {
		batch.AddParcel(p.keep(entries))
	}
}

func (p *parcels) keep(entries [][]byte) *transport.Parcel {
	r := &run{transport.NewParcel(entries), &entries[0][0], &entries[len(entries)-1][0], len(entries), parcelCostBytes}
	for _, e := range entries {
		r.bytes += len(e)
	}
	if p.byFirst == nil {
		p.byFirst = map[*byte]*run{}
	}
	p.byFirst[r.first], p.runs, p.bytes = r, append(p.runs, r), p.bytes+r.bytes
	for p.bytes > p.bytesMax {
		delete(p.byFirst, p.runs[0].first)
		p.bytes -= p.runs[0].bytes
		p.runs[0], p.runs = nil, p.runs[1:]
	}
	return r.Parcel
}
