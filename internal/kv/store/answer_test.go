package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestADeletionIsCountedFromItsRecord(t *testing.T) {
	l := newLeader()
	for _, key := range []string{"a", "b", "c", "d"} {
		l.do(put(key, "v"))
	}
	deletion := func(key, end string, previous bool) Command {
		return DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end), PrevKv: previous})
	}
	before, c := l.State, deletion("b", "d", false)
	v := l.propose(Proposal{Command: c})
	held := func(int64) ([]entry.Record, bool) { return l.records[len(l.records)-1:], true }
	gone := func(int64) ([]entry.Record, bool) { return nil, false }

	want, err := Answer(c.Txn, v, func(int64) (View, error) { return before, nil }, nil, nil)
	if got := AnswerDeletion(c.Txn, v, held); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, want %v, %v", got, want, err)
	}
	for name, got := range map[string]*pb.TxnResponse{
		"without its record":       AnswerDeletion(c.Txn, v, gone),
		"with prev_kv":             AnswerDeletion(deletion("b", "d", true).Txn, v, held),
		"under another range's id": AnswerDeletion(deletion("c", "e", false).Txn, v, held),
	} {
		if got != nil {
			t.Errorf("%s it is answered with %v", name, got)
		}
	}
}
