package check

import (
	"maps"
	"slices"
	"sort"

	"github.com/cairn-kv/cairn/test/faults/record"
)

// A model answers what etcd would at any revision of a history.
type model struct {
	history  record.History
	keys     []string               // all that ever existed, sorted
	versions map[string][]record.KV // oldest first, deletions included
	leased   map[int64][]string     // the keys that were ever attached to each lease
}

func newModel(history record.History) *model {
	m := &model{history: history, versions: map[string][]record.KV{}, leased: map[int64][]string{}}
	for _, commit := range history {
		for _, kv := range commit.Changes {
			m.versions[kv.Key] = append(m.versions[kv.Key], kv)
			if kv.Lease != 0 {
				m.leased[kv.Lease] = append(m.leased[kv.Lease], kv.Key)
			}
		}
	}
	m.keys = slices.Sorted(maps.Keys(m.versions))
	return m
}

func (m *model) last() int64 { return int64(len(m.history)) + 1 }

// commit returns what a revision did: nothing, if the history lacks it.
func (m *model) commit(revision int64) record.Commit {
	if revision < 2 || revision > m.last() {
		return record.Commit{}
	}
	return m.history[revision-2]
}

// get returns a key as of a revision, or the zero KV.
func (m *model) get(key string, revision int64) record.KV {
	versions := m.versions[key]
	i := sort.Search(len(versions), func(i int) bool { return versions[i].Mod > revision })
	if i == 0 || versions[i-1].Deleted() {
		return record.KV{}
	}
	return versions[i-1]
}

func (m *model) list(r record.Range, revision int64) []record.KV {
	var kvs []record.KV
	first, _ := slices.BinarySearch(m.keys, r.Key)
	for _, key := range m.keys[first:] {
		if !r.Contains(key) {
			break
		}
		if kv := m.get(key, revision); !kv.Deleted() {
			kvs = append(kvs, kv)
		}
	}
	return kvs
}

// An effect is what a transaction answers and changes.
type effect struct {
	succeeded bool
	results   []record.Result
	changes   []record.KV
}

// evaluate runs a transaction on the store as of a revision.
func (m *model) evaluate(op *record.Op, revision int64) effect {
	e, steps := effect{succeeded: true}, op.Then
	for _, compare := range op.If {
		kv := m.get(compare.Key, revision)
		holds := kv.Mod == compare.Mod
		if compare.Value != 0 {
			holds = kv.Value == compare.Value
		}
		if !holds {
			e.succeeded, steps = false, op.Else
		}
	}
	for _, step := range steps {
		found := m.list(step.Range, revision)
		result := record.Result{KVs: found, Count: int64(len(found))}
		switch step.Kind {
		case record.Get:
			if 0 < step.Limit && step.Limit < result.Count {
				result.KVs = found[:step.Limit]
			}
		case record.Put:
			kv := record.KV{Key: step.Key, Value: step.Value, Lease: step.Lease, Create: revision + 1, Mod: revision + 1, Version: 1}
			if len(found) > 0 {
				kv.Create, kv.Version = found[0].Create, found[0].Version+1
			}
			e.changes = append(e.changes, kv)
		case record.Delete:
			for _, kv := range found {
				e.changes = append(e.changes, record.KV{Key: kv.Key, Mod: revision + 1})
			}
		}
		e.results = append(e.results, result)
	}
	return e
}

// explains reports whether a revision is exactly what op would have done there.
func (m *model) explains(op *record.Op, revision int64) bool {
	changes := m.commit(revision).Changes
	return len(changes) > 0 && slices.Equal(m.evaluate(op, revision-1).changes, changes)
}

// endedLease returns the lease whose keys a commit deletes, all of them and no
// others, or 0.
func (m *model) endedLease(commit record.Commit) int64 {
	var lease int64
	deleted := map[string]bool{}
	for _, kv := range commit.Changes {
		before := m.get(kv.Key, commit.Revision-1)
		if !kv.Deleted() || before.Lease == 0 || lease != 0 && before.Lease != lease {
			return 0
		}
		lease, deleted[kv.Key] = before.Lease, true
	}
	for _, key := range m.leased[lease] {
		if m.get(key, commit.Revision-1).Lease == lease && !deleted[key] {
			return 0
		}
	}
	return lease
}
