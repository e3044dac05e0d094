package check

import (
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// theQuotaIsKept requires that nothing makes a full store larger, and that a write is
// refused for want of space only if the store was full at some moment while it was sent.
func theQuotaIsKept(r *run) {
	if r.QuotaBytes == 0 {
		return
	}
	var bytes int64
	var full []int64 // the revisions at which the store was full
	for _, commit := range r.history {
		before := bytes
		for i, kv := range commit.Changes {
			bytes += r.weight(kv) - r.weight(commit.Previous[i])
		}
		if before >= r.QuotaBytes && bytes > before {
			r.violation("revision %d took a full store from %d bytes to %d", commit.Revision, before, bytes)
		}
		if bytes >= r.QuotaBytes {
			full = append(full, commit.Revision)
		}
	}
	// lastCall is, for each revision, when the last request that it needed had been sent.
	lastCall := make([]record.Time, r.last()+1)
	for revision := int64(2); revision <= r.last(); revision++ {
		lastCall[revision] = lastCall[revision-1]
		if op := r.causes[revision]; op != nil {
			lastCall[revision] = max(lastCall[revision], op.Call)
		}
	}
	for _, op := range r.Ops {
		if !op.NoSpace {
			continue
		}
		first := r.seen.before(op.Call).revision
		last := int64(sort.Search(len(lastCall), func(i int) bool { return lastCall[i] > op.Return })) - 1
		if i, _ := slices.BinarySearch(full, first); i == len(full) || full[i] > last {
			r.violation("the store had room at every revision from %d to %d, yet had none for %v", first, last, op)
		}
		if !slices.ContainsFunc(op.Then, func(s record.Step) bool { return s.Kind == record.Put }) && op.Kind != record.Grant {
			r.violation("a full store refused what adds nothing to it: %v", op)
		}
	}
}

// weight returns what a version of a key counts against the quota.
func (r *run) weight(kv record.KV) int64 {
	if kv.Deleted() {
		return 0
	}
	return int64(len(kv.Key) + r.ValueBytes[kv.Value])
}
