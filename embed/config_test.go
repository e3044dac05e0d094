package embed

import (
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

func TestTheRestorePeriodIsAtMostTheRetentionUnlessItIsGiven(t *testing.T) {
	for name, c := range map[string]struct {
		history                  History
		retention, restorePeriod time.Duration
	}{
		"neither is given":  {History{}, archive.DefaultRetention, archive.DefaultRestorePeriod},
		"a short retention": {History{Retention: new(time.Minute)}, time.Minute, time.Minute},
		"for ever":          {History{Retention: new(time.Duration(0))}, 0, archive.DefaultRestorePeriod},
		"both are given":    {History{Retention: new(time.Minute), RestorePeriod: new(time.Hour)}, time.Minute, time.Hour},
		"no restore period": {History{RestorePeriod: new(time.Duration(0))}, archive.DefaultRetention, 0},
	} {
		if p := c.history.policy(); p.Retention != c.retention || p.RestorePeriod != c.restorePeriod {
			t.Errorf("%s: the policy is %+v", name, p)
		}
	}
}
