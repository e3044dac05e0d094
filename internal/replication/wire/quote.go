package wire

import (
	"hash/maphash"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/parcel"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// An entry's values were in the request that it decides, and both have that request's id. These
// functions tell the transport so, which then sends no value back to the node that it came from.

// Quotable reports whether an entry may come back with some of m's first frame.
func Quotable(m protocol.Message) bool {
	r, ok := m.(*replica.Request)
	return ok && r.Proposal != nil && r.Proposal.Command.Kind == store.KindTxn
}

var subjectSeed = maphash.MakeSeed()

func subjectOf(id store.RequestID) uint64 { return maphash.Comparable(subjectSeed, id.Nonce) }

// Subject returns a hash of the id in a quotable frame, without decoding its transaction. It is 0 for a frame that is too short.
func Subject(frame []byte) uint64 {
	c := coder{decoding: true, in: codec.NewReader(frame)}
	c.in.Byte()
	c.requestHeader(new(replica.Request))
	c.present(true)
	id := store.ReadProposalID(&c.in)
	if c.in.Err() != nil {
		return 0
	}
	return subjectOf(id)
}

// A ValueFinder looks into frames that may be entries or requests. The zero one is ready.
type ValueFinder struct {
	entry  entry.Entry
	values []parcel.Part
}

// Find returns the Subject of the request that an entry decides, and its values in the order in which
// they lie in the frame. The next call reuses the list. For any other frame it returns 0, and the packed values if it is a request.
func (f *ValueFinder) Find(frame []byte) (subject uint64, values []parcel.Part) {
	clear(f.values)
	f.values = f.values[:0]
	e, err := f.entry.Peek(frame)
	if err != nil {
		return 0, f.findInRequest(frame)
	}
	if id, _, ok := store.DedupRecordOf(e); ok {
		subject = subjectOf(id)
	}
	for _, large := range [...]bool{false, true} {
		for i := range e.Changes {
			if v := e.Changes[i].Value; v.Large() == large && v.Len() > 0 {
				f.values = append(f.values, parcel.Part{Bytes: v.Stored(), Dense: v.Dense()})
			}
		}
	}
	return subject, f.values
}

func (f *ValueFinder) findInRequest(frame []byte) []parcel.Part {
	c := coder{decoding: true, in: codec.NewReader(frame)}
	if c.in.Byte() != requestKind {
		return nil
	}
	if c.requestHeader(new(replica.Request)); !c.present(true) {
		return nil
	}
	p, err := store.DecodeProposal(c.in.Take(c.in.Len()))
	if err != nil {
		return nil
	}
	for _, value := range p.Command.AppendPackedValues(nil) {
		f.values = append(f.values, parcel.Part{Bytes: value, Dense: true})
	}
	return f.values
}
