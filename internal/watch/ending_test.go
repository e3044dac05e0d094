package watch

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

// unserved returns a client whose responses pile up, since nobody runs Send yet.
func (r rig) unserved() *client {
	return &client{Stream: r.hub.NewStream(), rig: r, requests: make(map[int64]Request)}
}

// The previous values of both watches are loaded together, before either is found to be forbidden.
func TestAForbiddenWatchEndsAloneAndNoNoticeClaimsItsEvents(t *testing.T) {
	withValuesInTheBucket(t, Options{}, func(r rig) {
		r.putLarge("a", 1000)
		r.putLarge("b", 1000)
		r.Flush()
		c := r.unserved()
		forbidden := c.watch(Request{Range: prefix("a"), PrevKV: true})
		c.watch(Request{Range: prefix("b"), PrevKV: true})
		settle()
		r.putLarge("a", 1000)
		r.putLarge("b", 1000)
		c.must(c.RequestProgress(r.t.Context()))
		settle()
		r.putLarge("a", 1000)
		settle()
		historytest.Background(r.t, func(ctx context.Context) {
			defer c.Close()
			_ = c.Send(ctx, func(response *Response) error {
				if response.ID == forbidden && len(response.Events) > 0 {
					return Forbidden("no")
				}
				return c.read(ctx, response)
			})
		})
		c.expect("1 created at 3", "2 created at 3", "1 canceled", "2 PUT b@5 was @3")
	})
}

func TestAFinalNoticeStopsShortOfEventsThatWereNotSent(t *testing.T) {
	t.Parallel()
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c := r.unserved()
		defer c.Close()
		for _, key := range []string{"quiet", "owed", "served"} {
			c.watch(Request{Range: prefix(key)})
		}
		c.watch(Request{Range: prefix("future"), Start: 100})
		ended := make(chan error)
		go func() {
			ended <- c.Send(r.t.Context(), func(response *Response) error {
				if response.ID == 2 && len(response.Events) > 0 {
					return errors.New("the stream must end")
				}
				return nil
			})
		}()
		settle()
		r.Put("other", "")
		r.Compact(r.Put("served", ""))
		settle()
		r.Put("owed", "")
		<-ended
		r.Put("owed", "")
		r.Put("other", "")
		c.watch(Request{Range: prefix("never told")})
		settle()
		var got []string
		for _, notice := range c.FinalNotices() {
			got = append(got, describe(response{Response: notice})...)
		}
		if slices.Sort(got); !slices.Equal(got, []string{"1 progress 6", "2 progress 3"}) {
			r.t.Errorf("got %q", got)
		}
	})
}

// lagging returns a client with one watch, which has had nothing and waits for the bucket until mend is called.
func (r rig) lagging() (c *client, mend func()) {
	r.Away(func() {
		r.Put("a", "")
		r.Put("a", "")
	})
	r.Bucket.Disturb(func() error { return errors.New("no answer") })
	c = r.connect()
	c.watch(Request{Range: prefix("a"), Start: 2})
	c.expect("1 created at 3")
	return c, func() { r.Bucket.Disturb(func() error { return nil }) }
}

func TestTheHeaderOfACancellationOrARefusalPassesOverNoEvent(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c, _ := r.lagging()
		live := c.watch(Request{Range: prefix("b")})
		r.Put("other", "")
		c.expect("2 created at 3")
		c.must(c.Watch(r.t.Context(), Request{ID: live, Range: prefix("a"), Start: 3}))
		c.must(c.Cancel(r.t.Context(), 1))
		c.must(c.Cancel(r.t.Context(), live))
		settle()
		for i, want := range []int64{2, 1, 4} {
			if got := c.got[i]; !got.Canceled || got.Revision != want {
				r.t.Errorf("%q has revision %d, not %d", describe(got), got.Revision, want)
			}
		}
	})
}

func TestTheAnswerToAProgressRequestReachesNoLaterWatch(t *testing.T) {
	run(t, historytest.Options{}, Options{}, func(r rig) {
		c, mend := r.lagging()
		c.must(c.RequestProgress(r.t.Context()))
		c.watch(Request{Range: prefix("b")})
		c.expect("2 created at 3")
		mend()
		c.expect("1 PUT a@2", "1 PUT a@3", "1 progress 3")
		c.must(c.RequestProgress(r.t.Context()))
		c.watch(Request{Range: prefix("c")})
		c.expect("-1 progress 3", "3 created at 3")
	})
}
