package node

import (
	"context"
	"fmt"
	"runtime/metrics"
	"time"

	"github.com/cairn-kv/cairn/internal/wait"
)

const (
	// quotaWarningShare is where the log starts to warn, as the alert CairnQuotaNear does.
	quotaWarningShare = 0.8
	// quotaCheckInterval is short enough to catch a bulk load on its way to the quota.
	quotaCheckInterval = 100 * time.Millisecond
	// quotaReminderInterval keeps a store that hovers at a threshold from flooding the log.
	quotaReminderInterval = time.Minute
	// restoreWarningShare of the memory is more than restoring a store at its quota takes,
	// and early enough for the log to be written before the node is killed.
	restoreWarningShare = 2.0 / 3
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

// warnOfLargeRestore says so if the bucket holds more than this node has memory for.
// The node goes on, since it may have more than it was told, and keys can be deleted
// only once it serves. It returns when the first restore has been shown.
func (p *parts) warnOfLargeRestore(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for p.history.Current() == nil && wait.Sleep(ctx, tickInterval) == nil {
		metrics.Read(live)
		if bytes := live[0].Value.Uint64(); float64(bytes) > restoreWarningShare*float64(p.MemoryBytes) {
			p.logger.Error("the bucket holds more live data than fits in --memory-bytes, so this node may be killed at each start; give it more memory",
				"restored_bytes", bytes, "memory_bytes", p.MemoryBytes)
			return
		}
	}
}
