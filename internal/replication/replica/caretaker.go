package replica

import (
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// answerAsCaretaker takes a read for an epoch that this node has ceased to lead, and reports whether it has.
func (r *Replica) answerAsCaretaker(from head.Member, req *Request) bool {
	return req.Proposal == nil && r.CaretakersReadIndex(req.Epoch, func(committed entry.Index) {
		r.reply(from, req, Reply{Committed: committed})
	})
}
