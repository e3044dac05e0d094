package watch

import (
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestAReplayFromTheSpillDoesNotWaitForOneThatNeedsTheBucket(t *testing.T) {
	run(t, historytest.Options{RecentBytes: 1}, Options{}, func(r rig) {
		r.Put("a", "")
		r.Flush()
		r.Bucket.Disturb(func() error { return errors.New("outage") })
		for range 20 {
			r.Put("a", "")
			r.Spill()
		}
		before, during := r.connect(), r.connect()
		for range 2 * selectiveMembersMax { // so that their pass takes newcomers
			before.watch(Request{Range: prefix("a"), Start: 2})
		}
		settle()
		during.watch(Request{Range: prefix("a"), Start: 4})
		settle()
		during.verify()
		r.Bucket.Disturb(func() error { return nil })
		r.Flush()
		settle()
		before.verify()
	})
}
