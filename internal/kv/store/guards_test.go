package store

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func afterCommands(s *State, commands ...Command) *State {
	for _, c := range commands {
		_, body := s.Decide(Proposal{Command: c}, entry.Stamp{})
		s, _ = s.Apply(entry.Next(s.Position(), 1, entry.Stamp{}, *body))
	}
	return s
}

func madeAndDeleted(key string) []Command {
	return []Command{Put(&pb.PutRequest{Key: []byte(key)}), DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)})}
}

func passes(s *State, guard *pb.Compare) bool {
	c := Put(&pb.PutRequest{Key: guard.Key})
	c.Txn.Compare = []*pb.Compare{guard}
	v, body := s.Decide(Proposal{Command: c}, entry.Stamp{})
	return v.Succeeded || body != nil
}

func TestAGuardNeverMissesADeletionHoweverManyFollow(t *testing.T) {
	s := afterCommands(Empty(), madeAndDeleted("k")...)
	deletedAt, spared := s.Revision(), 0
	for i := range 2 * deletionsMax {
		if passes(s, NotDeletedAfter([]byte("k"), deletedAt-1)) || !passes(s, NotDeletedAfter([]byte("k"), s.Revision())) {
			t.Fatalf("it is wrong after %d other deletions", i)
		}
		if passes(s, NotDeletedAfter([]byte("k"), deletedAt)) {
			spared++
		}
		s = afterCommands(s, madeAndDeleted(fmt.Sprint(i))...)
	}
	if spared != deletionsMax {
		t.Errorf("it knew for %d other deletions", spared)
	}
}

func TestAGuardFailsAtALeaderThatHasNotSeenWhatItAsks(t *testing.T) {
	before := afterCommands(Empty(), Command{Kind: KindGrant, Lease: 7, TTL: 100})
	s := afterCommands(before, append(madeAndDeleted("k"), Command{Kind: KindRevoke, Lease: 7}, Command{Kind: KindGrant, Lease: 7, TTL: 100})...)
	loaded, err := Load(s.AppendMeta(nil), nil)
	if err != nil {
		t.Fatal(err)
	}
	for name, s := range map[string]*State{"applied": s, "loaded": loaded} {
		if passes(s, NotDeletedAfter([]byte("k"), before.Revision())) || passes(s, NotGrantedAfter([]byte("k"), 7, before.Position().Index)) {
			t.Errorf("%s: a guard from before holds", name)
		}
		if !passes(s, NotDeletedAfter([]byte("k"), s.Revision())) || !passes(s, NotGrantedAfter([]byte("k"), 7, s.Position().Index)) {
			t.Errorf("%s: a guard from afterwards fails", name)
		}
	}
}
