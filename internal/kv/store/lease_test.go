package store

import (
	"errors"
	"fmt"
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
	l.do(renew(7, 8, 7))
	if l.pass(10_000); l.Keys() != 3 {
		t.Fatal("the lease expired early")
	}
	l.pass(1)
	changes := l.records[len(l.records)-1].Changes
	if _, alive := l.Lease(7); alive || len(changes) != 2 || string(changes[0].Key) != "a" || l.Get([]byte("moved")) == nil {
		t.Fatalf("expiry made the changes %v", changes)
	}
	if body := l.Housekeep(l.now); body != nil || l.leases.attached+l.leases.byExpiry.len() != 0 {
		t.Fatal("something of the lease is left")
	}
}

func TestFailoversNeitherHastenNorPreventExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const step = 50
		l, ttl := newLeader(), rapid.Int64Range(LeaseTTLMin, 300).Draw(t, "ttl")
		tenure := step * rapid.Int64Range(2*clockTickMillisMin/step, 2000).Draw(t, "tenure")
		l.do(grant(1, ttl))
		// The first successor cannot know that the lease was not renewed, unless it was idle by then.
		elapsed, gained := int64(0), min(tenure, idleAfterMillis(ttl))+2*LeaseMarginMillisMax
		for alive := true; alive; _, alive = l.Lease(1) {
			if l.pass(step); elapsed > 2*ttl*1000+step+gained {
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
	l.do(Command{Kind: KindRevoke, Lease: 1})
	l.do(grant(2, 15))
	before := len(l.records)
	ticksInAnHour(l, func(second int) {
		if second%5 == 0 {
			l.do(renew(2))
		}
	})
	if entries := len(l.records) - before; entries != 0 {
		t.Errorf("%d entries for a lease that is being renewed", entries)
	}
}

func TestGrantsHaveEtcdsLimits(t *testing.T) {
	l := newLeader()
	if v := l.do(grant(1, LeaseTTLMax+1)); v.Refusal != LeaseTTLTooLarge {
		t.Errorf("a vast TTL got %+v", v)
	}
	l.do(grant(1, LeaseTTLMax))
	l.do(grant(-2, -5))
	want := []Lease{{-2, LeaseTTLMin, LeaseTTLMin * 1000, true}, {1, LeaseTTLMax, LeaseTTLMax * 1000, true}}
	if got := slices.Collect(l.Leases()); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTooMuchForOneEntryIsRefused(t *testing.T) {
	l := newLeader()
	l.load(manyKeys(600, make([]byte, 1<<20), 0))
	everything := DeleteRange(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	if v, body := l.Decide(Proposal{Command: everything}, l.now); v.Refusal != TooLarge || body != nil {
		t.Fatalf("deleting 600 MiB got %+v", v)
	}
	rewrite := put("", "")
	rewrite.Txn.Success = nil
	for _, kv := range allKeys(l)[:48] {
		rewrite.Txn.Success = append(rewrite.Txn.Success, Put(&pb.PutRequest{Key: kv.Key, IgnoreValue: true}).Txn.Success...)
	}
	if v := l.do(rewrite); v.Refusal != TooLarge {
		t.Fatalf("rewriting 48 MiB got %+v", v)
	}
}

func TestALeaseTakesNoMoreThanOneRevisionCanDelete(t *testing.T) {
	large := string(make([]byte, 1<<20))
	for name, c := range map[string]struct {
		put  func(i int, lease int64) Command
		fits int
	}{
		"values": {func(i int, lease int64) Command { return putLeased(fmt.Sprint(i), large, lease) }, PreviousBytesMax>>20 - 1},
		"keys":   {func(i int, lease int64) Command { return putLeased(fmt.Sprint(i, large), "", lease) }, ChangeBytesMax>>20 - 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader()
			l.do(grant(1, 10))
			l.do(grant(2, 100))
			want := func(what string, c Command, refusal Refusal) {
				t.Helper()
				if v := l.do(c); v.Refusal != refusal {
					t.Fatalf("%s got %q, want %q", what, v.Refusal, refusal)
				}
				l.records = nil
			}
			for i := range c.fits {
				want("a put that fits", c.put(i, 1), Accepted)
			}
			want("one put too many", c.put(c.fits, 1), LeaseFull)
			l.load(allKeys(l))
			want("the same after a restore", c.put(c.fits, 1), LeaseFull)
			want("replacing a key", c.put(0, 1), Accepted)
			want("a put with another lease", c.put(c.fits, 2), Accepted)
			want("moving a key in", c.put(c.fits, 1), LeaseFull)
			want("moving one in and one out", together(c.put(c.fits, 1), c.put(0, 2)), Accepted)

			before := l.Revision()
			if l.pass(11_000); l.Keys() != 1 || l.Revision() != before+1 {
				t.Fatalf("the expiry took %d revisions and left %d keys", l.Revision()-before, l.Keys())
			}
			if l.pass(100_000); l.leases.byID != (leaseIndex{}) {
				t.Error("the sizes outlive their leases")
			}
		})
	}
}

func TestASeedWithALeaseThatCouldNotExpireWholeIsRefused(t *testing.T) {
	seed := Seed{Revision: 1, Leases: []Lease{{ID: 1, TTL: 10}}, Keys: manyKeys(300, make([]byte, 1<<20), 1)}
	if _, err := seed.State(); !errors.Is(err, LeaseFull) {
		t.Errorf("got %v", err)
	}
}
