package store

import "github.com/cairn-kv/cairn/internal/format/codec"

// ReadProposalID reads what Proposal.Append wrote as far as the id.
func ReadProposalID(r *codec.Reader) RequestID {
	r.Byte()
	return readRequestID(r)
}
