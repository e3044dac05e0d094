package archive

import (
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// forever is an age that nothing reaches.
const forever = 100 * 365 * 24 * time.Hour

// Obey replaces the periods of k's policy by those of a head. Until the cluster has
// decided on some, nothing is old enough to be compacted or deleted.
func (k *Maintainer) Obey(keep head.Keep) {
	periods := keep.Periods
	if !keep.Decided {
		periods = head.Periods{RestorePeriod: forever, DeleteGrace: forever}
	}
	p := &k.policy
	if periods.Retention != p.Retention {
		k.compactAt = time.Time{}
	}
	k.dueAt = k.dueAt.Add(periods.DeleteGrace - p.DeleteGrace)
	p.Retention, p.RestorePeriod, p.DeleteGrace = periods.Retention, periods.RestorePeriod, periods.DeleteGrace
}
