package store

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/auth"
)

func times(n int, c Command) Command {
	return Command{Kind: KindTxn, Txn: &pb.TxnRequest{Success: slices.Repeat(c.Txn.Success, n)}}
}

// While the leader decides one request it can do nothing else, and when it is
// deposed for that, the request is carried to its successor.
func TestATransactionCannotWalkTheKeysOverAndOver(t *testing.T) {
	const keys = 20_000
	l := newLeader()
	l.load(manyKeys(keys, nil, 0))
	all := []byte{0}
	compare := only(&pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: all, RangeEnd: all, Result: pb.Compare_GREATER}},
	}}})
	for name, c := range map[string]Command{"compares": compare, "deletions": DeleteRange(&pb.DeleteRangeRequest{Key: all, RangeEnd: all})} {
		for n, want := range map[int]Refusal{10: Accepted, 100: TooLarge} {
			if v, _ := l.Decide(Proposal{Command: times(n, c)}, l.now); v.Refusal != want {
				t.Errorf("%d %s of every key: %v", n, name, v.Refusal)
			}
		}
	}
}

func TestALeaseIsCheckedOnceHoweverManyKeysItHasAndPutsNameIt(t *testing.T) {
	const keys, puts = 1000, 100
	l := newLeader()
	l.do(grant(1, 10))
	l.load(manyKeys(keys, nil, 1))
	everything := &authpb.Permission{PermType: authpb.Permission_WRITE, Key: []byte{0}, RangeEnd: []byte{0}}
	for _, c := range []auth.Change{
		{Op: auth.AddUser, User: auth.Root}, {Op: auth.GrantRole, User: auth.Root, Role: auth.Root},
		{Op: auth.AddRole, Role: "r"}, {Op: auth.GrantPermission, Role: "r", Permission: everything},
		{Op: auth.AddUser, User: "alice"}, {Op: auth.GrantRole, User: "alice", Role: "r"},
		{Op: auth.Enable, Secret: []byte("secret")},
	} {
		l.do(Command{Kind: KindAuth, Auth: &c})
	}
	work := func(c Command) float64 {
		return testing.AllocsPerRun(1, func() {
			if refusal := l.Authorize(auth.Caller{Name: "alice"}, &c); refusal != auth.Allowed {
				t.Fatal(refusal.Err())
			}
		})
	}
	// Each range that is checked makes one allocation, and so does each of a lease's keys that is looked at.
	if leased, plain := work(times(puts, putLeased("k", "", 1))), work(times(puts, putLeased("k", "", 0))); leased > plain+5 {
		t.Errorf("%v allocations for %d puts on a lease of %d keys, and %v without it", leased, puts, keys, plain)
	}
}

// A request with a known id is answered without being decided. By the time that
// its last read is reached, the caller may have lost the right to the newest keys.
func TestAnAnswerReadsNothingNewerThanItsVerdict(t *testing.T) {
	l := newLeader()
	v := l.do(put("own", ""))
	later := l.do(put("secret", "")).RevisionAfter()
	peek := only(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("secret"), Revision: later}}})
	if response, err := Answer(peek.Txn, v, l.at, l.loadValues, weightless{}); !errors.Is(err, FutureRevision) {
		t.Error(response, err)
	}
}

// etcd crashes on this, so it is no oracle.
func TestAPutCannotKeepWhatItsTransactionHasJustDeleted(t *testing.T) {
	l := newLeader()
	l.do(put("b", "old"))
	for _, keep := range []*pb.PutRequest{{Key: []byte("b"), IgnoreValue: true}, {Key: []byte("b"), IgnoreLease: true}} {
		c := DeleteRange(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}})
		c.Txn.Success = append(c.Txn.Success, Put(keep).Txn.Success...)
		if v := l.do(c); v.Refusal != KeyNotFound || l.Keys() != 1 {
			t.Errorf("%v: %+v, and %d keys are left", keep, v, l.Keys())
		}
	}
}

type weightless struct{}

func (weightless) Weigh(int64) error { return nil }

func TestATransactionCannotCopyOrCompareLargeValuesOverAndOver(t *testing.T) {
	l, value := newLeader(), make([]byte, KeptBytesMax+1)
	keys := manyKeys(128, value[:KeptBytesMax/16], 0)
	l.load(keys)
	l.do(Put(&pb.PutRequest{Key: []byte("huge"), Value: value}))
	keep := func(keys ...*entry.KeyValue) Command {
		txn := new(pb.TxnRequest)
		for _, kv := range keys {
			txn.Success = append(txn.Success, Put(&pb.PutRequest{Key: kv.Key, IgnoreValue: true}).Txn.Success...)
		}
		return Command{Kind: KindTxn, Txn: txn}
	}
	compare := func(n int) Command {
		all := &pb.Compare{Key: []byte{0}, RangeEnd: []byte{0}, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: keys[0].Value.Bytes()}}
		return Command{Kind: KindTxn, Txn: &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{all}, n)}}
	}
	for i, c := range []struct {
		Command
		want Refusal
	}{
		{keep(keys[:16]...), Accepted}, {keep(keys[:17]...), TooLarge}, {keep(l.Get([]byte("huge"))), Accepted},
		{compare(1), Accepted}, {compare(8), TooLarge},
	} {
		if v, _ := l.decide(Proposal{Command: c.Command}); v.Refusal != c.want {
			t.Errorf("case %d: %v", i, v.Refusal)
		}
	}
}

func TestEveryRangeOfALeasesKeysNeedsPermission(t *testing.T) {
	l := newLeader()
	l.do(grant(1, 10))
	l.do(grant(2, 10))
	permit := func(prefix, end string) auth.Change {
		return auth.Change{Op: auth.GrantPermission, Role: "r", Permission: &authpb.Permission{PermType: authpb.Permission_WRITE, Key: []byte(prefix), RangeEnd: []byte(end)}}
	}
	for _, key := range []string{"a1", "a2", "c1"} {
		l.do(putLeased(key, "", 1))
	}
	for _, key := range []string{"a3", "b", "c2"} {
		l.do(putLeased(key, "", 2))
	}
	for _, c := range []auth.Change{
		{Op: auth.AddUser, User: auth.Root}, {Op: auth.GrantRole, User: auth.Root, Role: auth.Root},
		{Op: auth.AddRole, Role: "r"}, permit("a", "b"), permit("c", "d"),
		{Op: auth.AddUser, User: "alice"}, {Op: auth.GrantRole, User: "alice", Role: "r"},
		{Op: auth.Enable, Secret: []byte("secret")},
	} {
		l.do(Command{Kind: KindAuth, Auth: &c})
	}
	for id, want := range map[int64]auth.Refusal{1: auth.Allowed, 2: auth.PermissionDenied} {
		if got := l.AuthorizeLease(auth.Caller{Name: "alice"}, auth.Write, id); got != want {
			t.Errorf("lease %d: %v", id, got.Err())
		}
	}
}

// A sum is a Scale that allows everything.
type sum int64

func (s *sum) Weigh(bytes int64) error {
	*s += sum(bytes)
	return nil
}

// A write can be repeated under its id any number of times, and each copy gets the whole response.
func TestWhatAWriteReplacedIsWeighed(t *testing.T) {
	key := []byte("a")
	for _, c := range []Command{Put(&pb.PutRequest{Key: key, PrevKv: true}), DeleteRange(&pb.DeleteRangeRequest{Key: key, PrevKv: true})} {
		l := newLeader()
		l.do(put("a", "old"))
		var weight sum
		if response, err := Answer(c.Txn, l.do(c), l.at, l.loadValues, &weight); err != nil || weight < messageBytes {
			t.Errorf("%v weighs %d: %v", response, weight, err)
		}
	}
}
