package node

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestOnlyTheRecordsOfAnotherHomeAreKeptFromTheReplica(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	h, other := m.head.Load(), head.Identity{ID: m.identity + 1}
	ahead := head.Node{Member: head.Member{Name: "ahead"}, Identity: other.ID, Seen: h.Mark()}
	ahead.Seen.Counter += 9
	failure := m.archive.PutNode(t.Context(), ahead)
	for _, want := range []int{1, 0} { // at first it may be from before a move
		if records, err := m.readOwnRecords(t.Context(), h, ""); len(records) != want || errors.Join(failure, err) != nil {
			t.Errorf("got %d records, not %d: %v, %v", len(records), want, failure, err)
		}
		_, failure = m.bucket.Put(t.Context(), objname.Folder(objname.IdentityPrefix, h.Cluster)+"record", other.Encode(), bucket.Condition{})
	}
}
