package store

import (
	"cmp"
	"slices"
	"strings"
)

// A leaseRecord is all that is known under a lease's id, in one place so that a change copies one path. Keys can
// name a lease that is not alive, as during an import. The record's Lease then has only its ID.
type leaseRecord struct {
	Lease
	grant grantRecord
	keys  leaseKeys
	// size is that of the entry that would delete its keys. Those go at one revision and its expiry
	// cannot be refused, so the put that would make that entry too large is refused instead.
	size entrySize
}

func (r *leaseRecord) alive() bool { return r.TTL != 0 }

// A leaseIndex is an immutable set of records by id: a trie over the ids' hashes. The zero one is empty.
//
// Ids are random, so each change to a large set goes down a path that is in no cache. That takes a trie one
// load on each level, and a tree one for each child that it compares: see journal/941-expiry-keeps-up.md.
type leaseIndex struct {
	// At most one of these is set.
	record   *leaseRecord
	branches *[1 << branchBits]leaseIndex
}

const branchBits = 3

// idHash gives each id a hash of its own, so no path is longer than the hash, whatever ids clients choose.
func idHash(id int64) uint64 { return uint64(id) * 0x9e3779b97f4a7c15 }

// branchOf returns the way to id from a node that is so deep.
func branchOf(id int64, depth int) uint64 {
	return idHash(id) << (depth * branchBits) >> (64 - branchBits)
}

// get returns the record under id, which has only that if there is none.
func (x leaseIndex) get(id int64) leaseRecord {
	for depth := 0; x.branches != nil; depth++ {
		x = x.branches[branchOf(id, depth)]
	}
	if x.record != nil && x.record.ID == id {
		return *x.record
	}
	return leaseRecord{Lease: Lease{ID: id}}
}

// with returns x with records in place of those with their ids, which are distinct. One that is neither alive nor has keys is removed.
func (x leaseIndex) with(records []leaseRecord) leaseIndex {
	slices.SortFunc(records, func(a, b leaseRecord) int { return cmp.Compare(idHash(a.ID), idHash(b.ID)) })
	return x.withSorted(records, 0)
}

func (x leaseIndex) withSorted(records []leaseRecord, depth int) leaseIndex {
	switch {
	case len(records) == 0:
		return x
	case len(records) > 1 || x.branches != nil || x.record != nil && x.record.ID != records[0].ID:
	case records[0].alive() || records[0].keys.len() > 0:
		return leaseIndex{record: new(records[0])}
	default:
		return leaseIndex{}
	}
	var branches [1 << branchBits]leaseIndex
	if x.branches != nil {
		branches = *x.branches
	} else if x.record != nil {
		branches[branchOf(x.record.ID, depth)] = x
	}
	for len(records) > 0 {
		i, its := branchOf(records[0].ID, depth), 1
		for its < len(records) && branchOf(records[its].ID, depth) == i {
			its++
		}
		branches[i], records = branches[i].withSorted(records[:its], depth+1), records[its:]
	}
	// A lone record moves up, so that removals leave no empty nodes behind.
	var lone leaseIndex
	for _, b := range branches {
		if b.branches != nil || b.record != nil && lone.record != nil {
			return leaseIndex{branches: new(branches)}
		}
		lone.record = cmp.Or(lone.record, b.record)
	}
	return lone
}

// leaseKeys is an immutable set of keys. It owns their bytes, since their versions come and go under it.
// Most leases have one key, which takes no tree.
type leaseKeys struct {
	only string
	many tree[string]
}

// A keyMove adds a key to a lease, or takes it off.
type keyMove struct {
	key    []byte
	leaves bool
}

func (k leaseKeys) len() int { return k.many.len() + min(len(k.only), 1) }

// ascend yields the keys from start on, in order.
func (k leaseKeys) ascend(start string, yield func(string) bool) {
	if k.only != "" && k.only >= start {
		yield(k.only)
	}
	k.many.ascend(func(key string) int { return strings.Compare(key, start) }, yield)
}

// with returns k after moves, which are in key order. Each adds a key that k lacks, or takes off one that it has.
func (k leaseKeys) with(moves []keyMove) leaseKeys {
	switch {
	case len(moves) == 0:
		return k
	case len(moves) == k.len() && !slices.ContainsFunc(moves, func(m keyMove) bool { return !m.leaves }):
		return leaseKeys{}
	case len(moves) == 1 && k.len() == 0 && len(moves[0].key) > 0:
		return leaseKeys{only: string(moves[0].key)}
	case k.only != "":
		k.many = newTree([]string{k.only})
	}
	edits := make([]edit[string], len(moves))
	for i, m := range moves {
		edits[i] = edit[string]{string(m.key), m.leaves}
	}
	return leaseKeys{many: k.many.withSorted(edits, strings.Compare, nil)}
}
