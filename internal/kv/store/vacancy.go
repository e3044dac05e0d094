package store

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// vacanciesMax is a megabyte of them.
const vacanciesMax = 64 << 10

// A vacancyTable has when the places in locks and elections were last deleted. No compare can tell a key that
// is still missing from one that has come and gone, which a put that has been long on its way must know.
//
// It is not stored. Only the leader asks it, and if it does not know, the put is made again.
type vacancyTable struct {
	since int64 // it has all deletions after this revision
	byKey tree[vacancy]
}

type vacancy struct {
	key      uint64 // a hash
	revision int64
}

// IsPlace reports whether a key is named for its lease, as etcd's locks and elections name theirs.
func IsPlace(key []byte, lease int64) bool {
	var buffer [24]byte
	return lease != 0 && bytes.HasSuffix(key, strconv.AppendInt(append(buffer[:0], '/'), lease, 16))
}

// mayBePlace is IsPlace for any lease, since a Proclaim can move a place to another.
func mayBePlace(kv *entry.KeyValue) bool {
	return kv.Lease != 0 && bytes.HasSuffix(bytes.TrimRight(kv.Key, "-0123456789abcdef"), []byte("/"))
}

func (t *vacancyTable) add(deleted []edit[vacancy], revision int64) {
	if t.byKey.len()+len(deleted) > vacanciesMax {
		*t = vacancyTable{since: revision}
		return
	}
	t.byKey = t.byKey.with(deleted, func(a, b vacancy) int { return cmp.Compare(a.key, b.key) }, nil)
}

// mayHaveGone reports whether a place may have been deleted after a revision.
func (t *vacancyTable) mayHaveGone(key []byte, after int64) bool {
	hash := xxhash.Sum64(key)
	last, _ := t.byKey.get(func(v vacancy) int { return cmp.Compare(v.key, hash) })
	return max(t.since, last.revision) > after
}

// overtakes reports whether the place that c puts may have changed since c's Revision.
func (s *State) overtakes(c *Command) bool {
	if c.Revision == 0 || len(c.Txn.GetSuccess()) == 0 {
		return false
	}
	key := c.Txn.Success[0].GetRequestPut().GetKey()
	if own := s.Get(key); own != nil && own.ModRevision > c.Revision {
		return true
	}
	return s.vacancies.mayHaveGone(key, c.Revision)
}
