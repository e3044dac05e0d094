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
	known.Bug(t, "tally-8", "has given up its lease")
	synctest.Test(t, func(t *testing.T) {
		var holders sync.WaitGroup
		b := newBusyBucket(t)
		t.Cleanup(holders.Wait)
		c := b.serve()()
		idle := must(c.Grant(t.Context(), 61))
		holders.Go(func() { b.hold(c, c, 10) })
		time.Sleep(59 * time.Second)
		time.AfterFunc(time.Second, func() { must(c.KeepAlive(t.Context(), idle.ID)) })
		b.stall(time.Minute, false)
	})
}
