package watch

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/history/historytest"
)

func TestNoIntervalFloodsAWatchWithNotices(t *testing.T) {
	for given, want := range map[time.Duration]time.Duration{-1: DefaultProgressInterval, 15: 100 * time.Millisecond, time.Second: time.Second} {
		run(t, historytest.Options{}, Options{ProgressInterval: given}, func(r rig) {
			if got := r.connect().hub.options.ProgressInterval; got != want {
				t.Errorf("%v is taken for %v", given, got)
			}
		})
	}
}
