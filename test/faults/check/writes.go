package check

import (
	"cmp"
	"slices"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// historyIsSound checks what the bucket says against itself.
func historyIsSound(r *run) {
	for _, commit := range r.history {
		if before := r.commit(commit.Revision - 1); commit.Epoch < before.Epoch {
			r.violation("revision %d of epoch %d follows one of epoch %d", commit.Revision, commit.Epoch, before.Epoch)
		}
		for i, kv := range commit.Changes {
			if was := r.get(kv.Key, commit.Revision-1); commit.Previous[i] != was {
				r.violation("revision %d is stored as replacing %+v, but replaced %+v", commit.Revision, commit.Previous[i], was)
			}
		}
	}
}

// confirmedWritesAreKept finds each confirmed write, whole, at its revision.
func confirmedWritesAreKept(r *run) {
	for _, op := range r.Ops {
		switch cause := r.causes[op.Revision]; {
		case !op.Wrote() || cause == op:
		case cause != nil && cause.Wrote():
			r.violation("revision %d was confirmed twice: to %v and to %v", op.Revision, cause, op)
		default:
			r.violation("the history, which ends at %d, has %+v in place of %v", r.last(), r.commit(op.Revision), op)
		}
	}
}

// findCauses matches revisions with requests, each at most once, and only where
// the request would have made exactly that change.
func (r *run) findCauses() {
	r.causes, r.expiries = map[int64]*record.Op{}, map[int64]int64{}
	// The operations in doubt are found by a value that they put. Those that only
	// delete are tried oldest first, which leaves most room for the rest.
	byValue := map[record.Digest]*record.Op{}
	var deleters []*record.Op
	for _, op := range r.Ops {
		switch {
		case op.Wrote() && r.explains(op, op.Revision):
			r.causes[op.Revision] = op
		case op.Outcome == record.Unknown && op.Kind == record.Delete:
			deleters = append(deleters, op)
		case op.Outcome == record.Unknown:
			for _, value := range valuesOf(op) {
				byValue[value] = op
			}
		}
	}
	slices.SortFunc(deleters, func(a, b *record.Op) int { return cmp.Compare(a.Call, b.Call) })

	used := map[*record.Op]bool{}
	for _, commit := range r.history {
		if r.causes[commit.Revision] != nil {
			continue
		}
		candidates := deleters
		for _, kv := range commit.Changes {
			if op := byValue[kv.Value]; op != nil {
				candidates = []*record.Op{op}
			}
		}
		if i := slices.IndexFunc(candidates, func(op *record.Op) bool { return !used[op] && r.explains(op, commit.Revision) }); i >= 0 {
			r.causes[commit.Revision], used[candidates[i]] = candidates[i], true
		} else if lease := r.endedLease(commit); lease != 0 {
			r.expiries[commit.Revision] = lease
		}
	}
}

func valuesOf(op *record.Op) []record.Digest {
	var values []record.Digest
	for _, step := range slices.Concat(op.Then, op.Else) {
		if step.Kind == record.Put {
			values = append(values, step.Value)
		}
	}
	return values
}

// writesApplyWholeAndOnce requires a cause for every revision. That leaves no
// room for half a transaction, a repeat, or a write whose compare did not hold.
func writesApplyWholeAndOnce(r *run) {
	for _, commit := range r.history {
		if r.causes[commit.Revision] == nil && r.expiries[commit.Revision] == 0 {
			r.violation("no request that may have applied, and had not yet, explains %+v", commit)
		}
	}
}

// refusalsAreTrue looks for the values of writes that were said not to have applied.
func refusalsAreTrue(r *run) {
	written := map[record.Digest]int64{}
	for _, commit := range r.history {
		for _, kv := range commit.Changes {
			written[kv.Value] = commit.Revision
		}
	}
	for _, op := range r.Ops {
		for _, value := range valuesOf(op) {
			if revision, ok := written[value]; ok && op.Outcome != record.Unknown && !op.Wrote() {
				r.violation("revision %d holds the value of %v", revision, op)
			}
		}
	}
}

// deposedLeadersCommitNothing looks in a frozen leader's epoch for requests
// that were sent after it froze.
func deposedLeadersCommitNothing(r *run) {
	for _, d := range r.Depositions {
		for _, commit := range r.history {
			if op := r.causes[commit.Revision]; op != nil && commit.Epoch <= d.Epoch && op.Call > d.At {
				r.violation("epoch %d, frozen at %v, made revision %d of %v", commit.Epoch, d.At, commit.Revision, op)
			}
		}
	}
}
