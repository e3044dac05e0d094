package store

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A guard is a compare of what has happened, where etcd's can only see what is there now. `cairn undo` sends them.
// No snapshot has what they ask, so a guard also fails if the leader does not know. For the same reason only a transaction's
// outermost compares can be guards: every node works the nested ones out again. See docs/reference/formats/client.md.
const (
	targetNotDeleted pb.Compare_CompareTarget = 4000 + iota
	targetNotGranted
)

// NotDeletedAfter returns a guard that holds only if no revision after that one has deleted the key.
func NotDeletedAfter(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: targetNotDeleted, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// NotGrantedAfter returns a guard that holds only if no entry after that one has granted the lease that has the id now.
// The key is any that the caller may read.
func NotGrantedAfter(key []byte, lease int64, index entry.Index) *pb.Compare {
	both := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(lease)), uint64(index))
	return &pb.Compare{Key: key, Target: targetNotGranted, TargetUnion: &pb.Compare_Value{Value: both}}
}

// guardsHold reports whether those of the compares do that are guards.
func (s *State) guardsHold(compares []*pb.Compare) bool {
	for _, c := range compares {
		switch both := c.GetValue(); c.Target {
		case targetNotDeleted:
			if s.deleted.mayHave(c.Key, c.GetModRevision()) {
				return false
			}
		case targetNotGranted:
			if len(both) != 16 || s.leases.byID.get(int64(binary.BigEndian.Uint64(both))).grant.by > entry.Index(binary.BigEndian.Uint64(both[8:])) {
				return false
			}
		}
	}
	return true
}

// deletionsMax covers the round trip of a guard's sender, at any rate of deletions that lasts.
const deletionsMax = 4096

// recentDeletions has the keys that were deleted after a revision. It starts again when it is full.
type recentDeletions struct {
	since  int64
	count  int
	newest *deletion
}

type deletion struct {
	key      uint64 // a hash
	revision int64
	before   *deletion
}

func (d *recentDeletions) add(key []byte, revision int64) {
	switch {
	case revision <= d.since:
	case d.count == deletionsMax:
		*d = recentDeletions{since: revision}
	default:
		d.count, d.newest = d.count+1, &deletion{xxhash.Sum64(key), revision, d.newest}
	}
}

func (d *recentDeletions) mayHave(key []byte, after int64) bool {
	if after < d.since {
		return true
	}
	hash := xxhash.Sum64(key)
	for x := d.newest; x != nil && x.revision > after; x = x.before {
		if x.key == hash {
			return true
		}
	}
	return false
}
