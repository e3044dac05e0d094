package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
)

func TestASlowSurveyIsNoTroubleThoughAnotherSlowListingIs(t *testing.T) {
	for ctx, trouble := range map[context.Context]bool{t.Context(): true, bucket.AsSurvey(t.Context()): false} {
		synctest.Test(t, func(t *testing.T) {
			var o operation
			o.begin(ctx)
			time.Sleep(time.Minute)
			if p := o.outcomes.problem("list"); (p.Level != 0) != trouble {
				t.Errorf("survey: %v; got %+v", bucket.IsSurvey(ctx), p)
			}
		})
	}
}
