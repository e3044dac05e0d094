package wire

import (
	"hash/maphash"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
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

// A ValueFinder looks into frames that may be entries. The zero one is ready.
type ValueFinder struct {
	entry  entry.Entry
	values [][]byte
}

// Find returns the Subject of the request that an entry decides, and its values in the order in which
// they lie in the frame. The next call reuses the list. For any other frame it returns 0.
func (f *ValueFinder) Find(frame []byte) (subject uint64, values [][]byte) {
	e, err := f.entry.Peek(frame)
	if err != nil {
		return 0, nil
	}
	id, _, ok := store.DedupRecordOf(e)
	if !ok {
		return 0, nil
	}
	f.values = f.values[:0]
	for _, large := range [...]bool{false, true} {
		for i := range e.Changes {
			if v := e.Changes[i].Value; v.Large() == large && v.Len() > 0 {
				f.values = append(f.values, v.Stored())
			}
		}
	}
	return subjectOf(id), f.values
}
