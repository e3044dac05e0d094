package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestALatePutOfAPlaceThatHasComeAndGoneFailsAtEveryLeader(t *testing.T) {
	l := newLeader()
	l.propose(Proposal{Command: grant(26, 60)})
	take := func(key string, read int64) Proposal {
		c := putLeased(key, "", 26)
		c.Txn.Compare, c.Revision = []*pb.Compare{{Key: []byte(key), Target: pb.Compare_MOD}}, read
		p, err := DecodeProposal(Proposal{Command: c}.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	before, first := l.State, len(l.records)
	l.propose(take("l/1a", before.Revision()))
	l.propose(Proposal{Command: DeleteRange(&pb.DeleteRangeRequest{Key: []byte("l/1a")})})
	if v, _ := l.Decide(take("other/1a", before.Revision()), l.now); !v.Wrote {
		t.Error("a place in another lock was refused")
	}

	run := NewRun(before.Position())
	for _, record := range l.records[first:] {
		run.Add(record.Entry)
	}
	loaded, err := Load(l.AppendMeta(nil), nil)
	if err != nil {
		t.Fatal(err)
	}
	flooded, many := *l.State, make([]edit[vacancy], vacanciesMax)
	flooded.vacancies.add(many, l.Revision())
	for i, s := range []*State{l.State, before.ApplyRun(run), loaded, &flooded} {
		late, _ := s.Decide(take("l/1a", before.Revision()), entry.Stamp{})
		fresh, _ := s.Decide(take("l/1a", s.Revision()), entry.Stamp{})
		if late.Succeeded || late.Wrote || !fresh.Wrote {
			t.Errorf("in state %d the late put got %+v, and a fresh one %+v", i, late, fresh)
		}
	}
}
