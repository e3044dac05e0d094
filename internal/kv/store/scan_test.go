package store

import (
	"math/rand/v2"
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestAScanAgreesWithADecisionWhateverHappensMeanwhile(t *testing.T) {
	var known [3]int
	for seed := range uint64(5000) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), Empty()
		key := func() []byte { return []byte{'a' + byte(dice.IntN(6))} }
		change := func() *entry.Entry {
			c := Put(&pb.PutRequest{Key: key(), Value: key()})
			if dice.IntN(3) == 0 {
				c = DeleteRange(&pb.DeleteRangeRequest{Key: key(), RangeEnd: key()})
			}
			_, body := s.Decide(Proposal{Command: c}, entry.Stamp{})
			if body == nil {
				body = new(entry.Body)
			}
			e := entry.Next(s.Position(), 1, entry.Stamp{}, *body)
			s, _ = s.Apply(e)
			return e
		}
		for range dice.IntN(8) {
			change()
		}
		c := Put(&pb.PutRequest{Key: key()})
		for range 1 + dice.IntN(2) {
			compare := &pb.Compare{Key: key(), RangeEnd: [][]byte{key(), {0}, nil}[dice.IntN(3)], Result: pb.Compare_CompareResult(dice.IntN(4))}
			if compare.TargetUnion = (&pb.Compare_Version{Version: dice.Int64N(3)}); dice.IntN(2) == 0 {
				compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: key()}
			}
			c.Txn.Compare = append(c.Txn.Compare, compare)
		}
		scan := s.NewScan(&c, 5)
		for range dice.IntN(4) {
			if e := change(); dice.IntN(20) > 0 { // it must notice one that it has missed
				scan.Note(c.Txn, e)
			}
		}
		scan.Run(c.Txn)
		ranges := scan.In(s, c.Txn, 5)
		known[ranges]++
		want, _ := s.Decide(Proposal{Command: c}, entry.Stamp{})
		if got, _ := s.DecideWithin(Quota{}, &Operands{Ranges: ranges}, Proposal{Command: c}, entry.Stamp{}); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: with the scan %+v, and without %+v", seed, got, want)
		}
	}
	if min(known[RangesHold], known[RangesFail]) < 1000 || known[RangesUnknown] > 1000 {
		t.Errorf("unknown, held and failed: %v", known)
	}
}
