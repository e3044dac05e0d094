package etcdapi_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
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
