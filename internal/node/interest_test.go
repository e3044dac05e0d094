package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/interest"
)

func TestALightNodeWantsWhatIsWatchedAndWhatIsReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var filter atomic.Pointer[interest.Filter]
		in := newInterests()
		go in.follow(t.Context(), filter.Store)
		expect := func(want ...string) {
			t.Helper()
			time.Sleep(time.Second)
			var got []string
			for _, key := range []string{"a/1", "b", "c"} {
				if filter.Load().Has([]byte(key)) {
					got = append(got, key)
				}
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("it wants %q, and should want %q", got, want)
			}
		}
		expect()
		a := entry.RangeOf([]byte("a/"), []byte("a0"))
		in.noteWatch(a, 1)
		in.noteWatch(a, 1)
		in.noteWatch(a, -1)
		in.noteFetch([]byte("b"))
		expect("a/1")
		in.noteWatch(a, -1)
		in.noteFetch([]byte("b"))
		expect("b")
		for i := range 2 * readKeysMax {
			in.noteFetch(fmt.Append(nil, "other", i))
		}
		expect()
	})
}
