package store

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"
)

func TestALeaseExpiresOnTimeAfterItsLastRenewal(t *testing.T) {
	l := newLeader()
	l.do(grant(7, 10))
	for _, key := range []string{"b", "moved", "a"} {
		l.do(putLeased(key, "", 7))
	}
	l.do(put("moved", ""))
	l.pass(9000)
	l.do(Command{Kind: KindRenew, Leases: []int64{7, 8, 7}})
	if l.pass(10_000); l.Keys() != 3 {
		t.Fatal("the lease expired early")
	}
	l.pass(1)
	changes := l.records[len(l.records)-1].Changes
	if _, alive := l.Lease(7); alive || len(changes) != 2 || string(changes[0].Key) != "a" || l.Get([]byte("moved")) == nil {
		t.Fatalf("expiry made the changes %v", changes)
	}
	if body := l.Housekeep(l.now); body != nil || l.leases.attached.len()+l.leases.byExpiry.len() != 0 {
		t.Fatal("something of the lease is left")
	}
}

func TestFailoversNeitherHastenNorPreventExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const step = 50
		l, ttl := newLeader(), rapid.Int64Range(LeaseTTLMin, 300).Draw(t, "ttl")
		tenure := step * rapid.Int64Range(2*clockTickMillisMin/step, 2000).Draw(t, "tenure")
		l.do(grant(1, ttl))
		var elapsed int64
		for alive := true; alive; _, alive = l.Lease(1) {
			if l.pass(step); elapsed > 2*ttl*1000+step {
				t.Fatalf("alive after %d ms", elapsed)
			}
			if elapsed += step; elapsed%tenure == 0 {
				l.failOver()
			}
		}
		if elapsed <= ttl*1000 {
			t.Fatalf("expired after %d ms", elapsed)
		}
	})
}

func TestTheClockIsRarelyLogged(t *testing.T) {
	ticksInAnHour := func(l *leader, eachSecond func(second int)) (ticks int) {
		for second := range 3600 {
			eachSecond(second)
			before := len(l.records)
			l.pass(1000)
			ticks += len(l.records) - before
		}
		return ticks
	}
	l := newLeader()
	l.failOver()
	if ticks := ticksInAnHour(l, func(int) {}); ticks != 0 {
		t.Errorf("%d ticks without leases", ticks)
	}
	l.do(grant(1, 24*3600))
	if ticks := ticksInAnHour(l, func(int) {}); ticks != 60 {
		t.Errorf("%d ticks for a long lease", ticks)
	}
	l.do(grant(2, 15))
	if ticks := ticksInAnHour(l, func(second int) {
		if second%5 == 0 {
			l.do(Command{Kind: KindRenew, Leases: []int64{2}})
		}
	}); ticks != 0 {
		t.Errorf("%d ticks for a lease that is being renewed", ticks)
	}
}

func TestGrantsHaveEtcdsLimits(t *testing.T) {
	l := newLeader()
	if v := l.do(grant(1, LeaseTTLMax+1)); v.Refusal != LeaseTTLTooLarge {
		t.Errorf("a vast TTL got %+v", v)
	}
	l.do(grant(1, LeaseTTLMax))
	l.do(grant(-2, -5))
	want := []Lease{{-2, LeaseTTLMin, LeaseTTLMin * 1000}, {1, LeaseTTLMax, LeaseTTLMax * 1000}}
	if got := slices.Collect(l.Leases()); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTooMuchForOneEntryIsRefusedButStillExpires(t *testing.T) {
	l := newLeader()
	l.do(grant(1, 10))
	l.load(manyKeys(600, make([]byte, 1<<20), 1))
	for _, c := range []Command{DeleteRange(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), {Kind: KindRevoke, Lease: 1}} {
		if v, body := l.Decide(Proposal{Command: c}, l.now); v.Refusal != TooLarge || body != nil {
			t.Fatalf("deleting 600 MiB got %+v", v)
		}
	}
	rewrite := put("", "")
	rewrite.Txn.Success = nil
	for _, kv := range allKeys(l)[:48] {
		rewrite.Txn.Success = append(rewrite.Txn.Success, Put(&pb.PutRequest{Key: kv.Key, IgnoreValue: true}).Txn.Success...)
	}
	if v := l.do(rewrite); v.Refusal != TooLarge {
		t.Fatalf("rewriting 48 MiB got %+v", v)
	}

	l.now.Clock += 11_000
	l.log(l.Housekeep(l.now))
	l.do(Command{Kind: KindRenew, Leases: []int64{1}})
	if v := l.do(putLeased("late", "", 1)); l.Keys() == 0 || v.Refusal != LeaseNotFound {
		t.Fatalf("with %d keys left of an expiring lease, a put got %+v", l.Keys(), v)
	}
	if l.pass(0); l.Keys() != 0 || l.leases.byID.len() != 0 {
		t.Fatalf("%d keys outlived their lease", l.Keys())
	}
}
