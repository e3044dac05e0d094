package replica

import "github.com/cairn-kv/cairn/internal/kv/store"

// decideImport appends an entry for each of an import's revisions, while the backlog has room. Its sender sends the rest again.
func (r *Replica) decideImport(a arrival) {
	for logged := false; ; logged = true {
		verdict, body := r.newest().DecideWithin(r.Quota, new(store.Operands), *a.Proposal, r.stamp())
		if body == nil || !r.Route().Accepting {
			r.answer(a.from, a.Request, verdict, logged)
			return
		}
		r.Propose(*body)
	}
}
