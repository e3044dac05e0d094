package etcdapi_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/test/known"
)

func TestALongLeaseEndsNoShortOneOfItsStreamWhileNothingCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		b := newBusyBucket(t)
		t.Cleanup(holders.Wait)
		c := b.serve()()
		for _, ttl := range []int64{10, 61} {
			holders.Go(func() { b.hold(c, c, ttl) })
		}
		time.Sleep(7 * time.Second)
		b.stall(3*time.Minute, false)
		time.Sleep(time.Minute)
	})
}

func TestALeaseThatIsRenewedLateEndsNoOtherOfItsStreamWhileNothingCommits(t *testing.T) {
	renewLateWhileNothingCommits(t, time.Second)
}

func TestALeaseThatIsRenewedInItsLastSecondEndsNoOtherOfItsStreamWhileNothingCommits(t *testing.T) {
	known.Bug(t, "tally-8", "has given up its lease")
	renewLateWhileNothingCommits(t, 1900*time.Millisecond)
}

// renewLateWhileNothingCommits renews a lease of 61 s so long after its 59th second.
func renewLateWhileNothingCommits(t *testing.T, after time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		b := newBusyBucket(t)
		t.Cleanup(holders.Wait)
		c := b.serve()()
		idle := must(c.Grant(t.Context(), 61))
		holders.Go(func() { b.hold(c, c, 10) })
		time.Sleep(59 * time.Second)
		time.AfterFunc(after, func() { must(c.KeepAlive(t.Context(), idle.ID)) })
		b.stall(time.Minute, false)
	})
}

// An early answer of a second or two must not make the client give up a lease that it would have kept by waiting.
func TestALeaseThatIsRenewedLateIsKeptThoughItsCommitIsSlow(t *testing.T) {
	for at := 57 * time.Second; at <= 60*time.Second; at += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			b := newBusyBucket(t)
			c := b.serve()()
			idle := must(c.Grant(t.Context(), 61))
			time.Sleep(at)
			b.slowTo(1400 * time.Millisecond)
			for answer := range must(c.KeepAlive(t.Context(), idle.ID)) {
				if b.expectTrue(int64(idle.ID), answer.TTL); answer.TTL == 61 {
					return
				}
			}
			t.Errorf("the lease that was renewed at %v has been given up", at)
		})
	}
}
