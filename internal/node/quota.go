package node

import (
	"context"
	"fmt"
	"time"
)

const (
	// quotaWarningShare is where the log starts to warn, as the alert CairnQuotaNear does.
	quotaWarningShare = 0.8
	// quotaCheckInterval is short enough to catch a bulk load on its way to the quota.
	quotaCheckInterval = 100 * time.Millisecond
	// quotaReminderInterval keeps a store that hovers at a threshold from flooding the log.
	quotaReminderInterval = time.Minute
)

// warnOfQuota logs while the live data is near the quota or at it, until ctx ends.
func (p *parts) warnOfQuota(ctx context.Context) {
	var warnedAt, alarmedAt time.Time
	every(ctx, quotaCheckInterval, func() {
		state := p.history.Current()
		if state == nil {
			return
		}
		used, now := p.budget.quota.Used(state), time.Now()
		facts := []any{"used", fmt.Sprintf("%.0f%%", 100*used), "live_bytes", state.Bytes(), "keys", state.Keys(), "quota_backend_bytes", p.budget.quota.Bytes}
		if used >= quotaWarningShare && now.Sub(warnedAt) >= quotaReminderInterval {
			warnedAt = now
			p.logger.Warn("the live data takes most of its quota; delete keys, or raise --memory-bytes or --quota-backend-bytes", facts...)
		}
		if used >= 1 && now.Sub(alarmedAt) >= quotaReminderInterval {
			alarmedAt = now
			p.logger.Error("the live data has reached its quota; writes that add to it are refused with NOSPACE until keys are deleted", facts...)
		}
	})
}
