package admin

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type tooMany struct{}

func (tooMany) Error() string       { return "too many requests" }
func (tooMany) HTTPStatusCode() int { return http.StatusTooManyRequests }

func TestALimitOnANameIsTroubleOnlyIfNothingGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o outcomes
		refuseFor := func(seconds int) {
			for range 10 * seconds {
				o.end(o.begin(), tooMany{})
				time.Sleep(100 * time.Millisecond)
			}
		}
		for range 10 {
			refuseFor(2)
			if p := o.problem("put"); p.Text != "" {
				t.Fatal(p.Text)
			}
			o.end(o.begin(), nil)
		}
		if refuseFor(5); o.problem("put").Level != Unsafe {
			t.Error("a store that takes nothing is no trouble")
		}
	})
}
