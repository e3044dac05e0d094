package store

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/kv/auth"
)

// sightful has one operation of each kind, in the order put, range, deletion and transaction.
func sightful() *pb.TxnRequest {
	read := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key), CountOnly: true}}}
	}
	nested := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("d"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("guess")}}},
		Success: []*pb.RequestOp{read("e")}, Failure: []*pb.RequestOp{read("f")},
	}
	return &pb.TxnRequest{Success: []*pb.RequestOp{
		put("a", "").Txn.Success[0], read("b"), DeleteRange(&pb.DeleteRangeRequest{Key: []byte("c")}).Txn.Success[0],
		{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}},
	}}
}

func TestOnlyTheFirstCopysReadsAreShownOnceTheyAreCompacted(t *testing.T) {
	l := newLeader()
	first := Proposal{Command: Command{Kind: KindTxn, Txn: sightful()}, ID: l.newID(1)}
	v := l.propose(first)
	type ops = []*pb.RequestOp
	others := map[string]func(ops){
		"a put's key":         func(o ops) { o[0].GetRequestPut().Key = []byte("z") },
		"a put's prev_kv":     func(o ops) { o[0].GetRequestPut().PrevKv = true },
		"a put's old value":   func(o ops) { o[0].GetRequestPut().IgnoreValue = true },
		"a put's old lease":   func(o ops) { o[0].GetRequestPut().IgnoreLease = true },
		"a range's end":       func(o ops) { o[1].GetRequestRange().RangeEnd = []byte("z") },
		"a range's revision":  func(o ops) { o[1].GetRequestRange().Revision = 1 },
		"a range's values":    func(o ops) { o[1].GetRequestRange().CountOnly = false },
		"a deletion's values": func(o ops) { o[2].GetRequestDeleteRange().PrevKv = true },
		"a nested compare":    func(o ops) { o[3].GetRequestTxn().Compare[0].TargetUnion = &pb.Compare_Value{Value: []byte("other")} },
		"a nested success":    func(o ops) { o[3].GetRequestTxn().Success = nil },
		"a nested failure":    func(o ops) { o[3].GetRequestTxn().Failure[0].GetRequestRange().Key = []byte("z") },
		"the order":           func(o ops) { o[1], o[2] = o[2], o[1] },
	}
	for _, stage := range []string{"live", "loaded"} {
		repeat, err := DecodeProposal(first.Append(nil))
		if err != nil || !l.ShowsCompacted(&repeat, v) {
			t.Errorf("%s: a repeat is not shown them: %v", stage, err)
		}
		for name, change := range others {
			repeat.Command = Command{Kind: KindTxn, Txn: proto.CloneOf(first.Command.Txn)}
			if change(repeat.Command.Txn.Success); l.ShowsCompacted(&repeat, v) {
				t.Errorf("%s: they are shown to a request that differs in %s", stage, name)
			}
		}
		meta := l.AppendMeta(nil)
		if l.load(allKeys(l)); !bytes.Equal(l.AppendMeta(nil), meta) {
			t.Error("the loaded state has another meta")
		}
	}
}

// The receipts of v0.4.0 have a digest at most, which two requests can be made to share.
func TestAReceiptWithoutASightShowsNothingThatIsCompacted(t *testing.T) {
	l := newLeader()
	p := Proposal{Command: Command{Kind: KindTxn, Txn: sightful()}, ID: l.newID(1)}
	p.ID.Owner = auth.Caller{Name: "alice"}.Tag()
	v, body := l.Decide(p, l.now)
	body.Effects = (&effects{id: p.ID, verdict: v, digest: ^p.Command.Digest(false)}).append(nil)
	if l.log(body); l.ShowsCompacted(&p, v) {
		t.Error("it does")
	}
}

func TestOnlyAReceiptThatMayNeedASightPaysForOne(t *testing.T) {
	l := newLeader()
	for i, p := range []Proposal{{Command: swap([]byte("key"), 0, nil)}, {Command: Command{Kind: KindTxn, Txn: sightful()}, NoClientID: true}} {
		p.ID = l.newID(i)
		sent, err := DecodeProposal(p.Append(nil))
		if err != nil || !l.propose(sent).Wrote || l.requests.find(p.ID).sight != (sight{}) {
			t.Errorf("request %d was not applied, or has one: %v", i, err)
		}
	}
}

func TestAnEntryNamesItsAuthor(t *testing.T) {
	l := newLeader()
	for i, p := range []Proposal{
		{Command: put("key", ""), Caller: auth.Caller{Name: "alice"}},
		{Command: Command{Kind: KindTxn, Txn: sightful()}, Caller: auth.Caller{Name: "bob"}, ID: l.newID(1), Digest: 2},
		{Command: grant(1, 60), Caller: auth.Caller{Name: "carol"}},
		{Command: put("key", ""), Caller: auth.Node},
	} {
		if l.propose(p); AuthorOf(l.records[i].Entry) != p.Caller.Name {
			t.Errorf("entry %d names %q", i, AuthorOf(l.records[i].Entry))
		}
	}
}

func BenchmarkSight(b *testing.B) {
	p := Proposal{Command: Put(&pb.PutRequest{Key: make([]byte, 60), Value: make([]byte, 1<<20), PrevKv: true})}
	for b.Loop() {
		sightOf(&p, Result{Succeeded: true})
	}
}
