package store

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/cairn-kv/cairn/test/known"
)

func (l *leader) within(q Quota, p Proposal) Refusal {
	v, body := l.DecideWithin(q, new(Operands), p, l.now)
	l.log(body)
	return v.Refusal
}

func together(commands ...Command) Command {
	all := Command{Kind: KindTxn, Txn: &pb.TxnRequest{}}
	for _, c := range commands {
		all.Txn.Success = append(all.Txn.Success, c.Txn.Success...)
	}
	return all
}

func TestAFullStoreRefusesOnlyWhatWouldMakeItLarger(t *testing.T) {
	l, q := newLeader(), Quota{Bytes: 1000, MemoryBytes: 1 << 20}
	sized := func(key string, bytes int) Command { return put(key, strings.Repeat("x", bytes-len(key))) }
	remove := func(key string) Command { return DeleteRange(&pb.DeleteRangeRequest{Key: []byte(key)}) }
	for _, step := range []struct {
		what    string
		command Command
		want    Refusal
		full    bool
	}{
		{"a value as large as the quota", sized("a", 1000), NoSpace, false},
		{"a lease", grant(1, 60), Accepted, false},
		{"a value that fits", sized("a", 600), Accepted, false},
		{"the value that fills the store", sized("b", 600), Accepted, true},
		{"a new key", sized("c", 1), NoSpace, true},
		{"a larger value", sized("b", 601), NoSpace, true},
		{"a value of the same size", sized("b", 600), Accepted, true},
		{"another lease, from the reserve", grant(2, 60), Accepted, true},
		{"a renewal", renew(1), Accepted, true},
		{"a compare that fails", swap([]byte("a"), 99, make([]byte, 900)), Accepted, true},
		{"shrinking one key twice to pay for another", together(sized("b", 1), sized("b", 1), sized("c", 900)), NoSpace, true},
		{"moving a value", together(remove("b"), sized("c", 600)), Accepted, true},
		{"a compaction", Command{Kind: KindCompact, Revision: 2}, Accepted, true},
		{"a revocation", Command{Kind: KindRevoke, Lease: 1}, Accepted, true},
		{"a deletion", remove("c"), Accepted, false},
		{"a new key again", sized("d", 1), Accepted, false},
	} {
		before := l.Position()
		got := l.within(q, Proposal{Command: step.command})
		if got != step.want || q.Full(l.State) != step.full || got == NoSpace && l.Position() != before {
			t.Fatalf("%s: %v, full: %v, from %v to %v; want %v, full: %v", step.what, got, q.Full(l.State), before, l.Position(), step.want, step.full)
		}
	}
}

func TestTheQuotaBoundsTheKeysThatOneRevisionDeletes(t *testing.T) {
	l, small := newLeader(), Quota{DeletionBytes: 2500}
	leased := func(letter string, lease int64) Command {
		return Put(&pb.PutRequest{Key: []byte(strings.Repeat(letter, 1000)), Lease: lease})
	}
	remove := func(from, to string) Command {
		return DeleteRange(&pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)})
	}
	for _, step := range []struct {
		what    string
		quota   Quota
		command Command
		want    Refusal
	}{
		{"a lease", small, grant(1, 60), Accepted},
		{"two keys on it", small, together(leased("a", 1), leased("b", 1)), Accepted},
		{"a third", small, leased("c", 1), LeaseFull},
		{"a third, on a larger node", Quota{}, leased("c", 1), Accepted},
		{"that key again", small, leased("c", 1), Accepted},
		{"the revocation", small, Command{Kind: KindRevoke, Lease: 1}, Accepted},
		{"three keys on no lease", small, together(leased("a", 0), leased("b", 0), leased("c", 0)), Accepted},
		{"their deletion", small, remove("a", "d"), TooLarge},
		{"that of two", small, remove("a", "c"), Accepted},
		{"that of one which is over the bound", Quota{DeletionBytes: 1}, remove("a", "d"), Accepted},
	} {
		if got := l.within(step.quota, Proposal{Command: step.command}); got != step.want {
			t.Fatalf("%s: %v, want %v", step.what, got, step.want)
		}
	}
}

func TestTinyKeysAndLeasesFillTheQuotaByTheMemoryThatTheyTake(t *testing.T) {
	q := Quota{Bytes: 100_000, MemoryBytes: 100_000}
	for name, next := range map[string]func(int64) Command{
		"keys":   func(i int64) Command { return put(fmt.Sprint(i), "") },
		"leases": func(i int64) Command { return grant(i, 60) },
	} {
		l, i := newLeader(), int64(1)
		for ; i < 1000 && l.within(q, Proposal{Command: next(i)}) == Accepted; i++ {
		}
		if i == 1000 || !q.Full(l.State) {
			t.Errorf("%d %s were taken, and full is %v", i, name, q.Full(l.State))
		}
	}
}

func TestARepeatThatFindsNoSpaceIsNeverApplied(t *testing.T) {
	l := newLeader()
	p := Proposal{Command: put("a", "1"), ID: l.newID(1), Repeat: true}
	if got := l.within(Quota{Bytes: 1}, p); got != NoSpace {
		t.Fatalf("got %v", got)
	}
	l.load(nil) // through a snapshot's meta
	if got := l.within(Quota{}, p); got != NoSpace || l.Keys() != 0 {
		t.Errorf("with room again, the same request gets %v and leaves %d keys", got, l.Keys())
	}
}

func TestAFullStoreTakesAWriteThatFreesWhatIsFullAtACostToTheOtherBound(t *testing.T) {
	large := strings.Repeat("x", 100_000)
	l := newLeader()
	l.within(Quota{}, Proposal{Command: put("a", large)})
	if got := l.within(Quota{Bytes: 1000, MemoryBytes: 1 << 20}, Proposal{Command: put("a", "tiny")}); got != Accepted {
		t.Errorf("full of bytes, a smaller value gets %v", got)
	}
	if got := l.within(Quota{Bytes: 1 << 20, MemoryBytes: 100}, Proposal{Command: put("a", large)}); got != Accepted {
		t.Errorf("full of memory, a value that leaves the memory gets %v", got)
	}
}

func TestAStoreThatIsFullByMemoryLetsLargeValuesBecomeSmall(t *testing.T) {
	l, q, keys := newLeader(), Quota{MemoryBytes: 100_000}, 0
	set := func(key, bytes int) Refusal {
		return l.within(q, Proposal{Command: put(fmt.Sprint(key), strings.Repeat("v", bytes))})
	}
	for set(keys, 1000) == Accepted {
		keys++
	}
	for key := range keys {
		if got := set(key, 7); got != Accepted {
			t.Fatalf("making value %d of %d smaller: %v", key, keys, got)
		}
	}
	for key := range keys {
		set(key, 1000)
		set(key, 256)
	}
	if used := q.Used(l.State); used > 1.13 {
		t.Errorf("that has taken the store to %.2f of its quota", used)
	}
}

func TestTheQuotaCountsTheMemoryThatLongKeysOnLeasesTake(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	l := newLeader()
	l.within(Quota{}, Proposal{Command: grant(1, 60)})
	for i := range 1000 {
		key := fmt.Appendf(make([]byte, 33_000), "%d", i)
		if got := l.within(Quota{}, Proposal{Command: Put(&pb.PutRequest{Key: key, Lease: 1})}); got != Accepted {
			t.Fatal(got)
		}
	}
	state := l.State
	if taken := heap() - before; taken > state.MemoryBytes()*11/10 {
		t.Errorf("the keys take %d bytes, and count as %d", taken, state.MemoryBytes())
	}
}

func TestAStoreThatIsFullByMemoryLetsEveryValueBecomeSmaller(t *testing.T) {
	known.Bug(t, "untested-4", "making value .* smaller")
	l, q, keys := newLeader(), Quota{MemoryBytes: 100_000}, 0
	set := func(key, bytes int) Refusal {
		return l.within(q, Proposal{Command: put(fmt.Sprint(key), strings.Repeat("v", bytes))})
	}
	for set(keys, 1000) == Accepted {
		keys++
	}
	for key := range keys {
		if got := set(key, 256); got != Accepted {
			t.Fatalf("making value %d of %d smaller: %v", key, keys, got)
		}
	}
}
