package backup

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
)

// Metrics returns those of `cairn backup --follow`.
func (c *Copier) Metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cairn_backup_lag_seconds",
			Help: "How long ago the cluster is last known to have confirmed nothing that the backup cannot restore. Infinite until it has been read back, and while it is damaged.",
		}, c.lagSeconds),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cairn_backup_revision",
			Help: "The last revision that the backup can restore. It is 0 until the backup has been read back, and while it is damaged.",
		}, func() float64 { return float64(c.Revision()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "cairn_backup_copied_bytes_total",
			Help: "Bytes of chunks and snapshots that this process has copied.",
		}, func() float64 { return float64(c.copiedBytes.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "cairn_backup_failures_total",
			Help: "Rounds of copying or deleting that failed, or met a damaged object.",
		}, func() float64 { return float64(c.failures.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "cairn_backup_checked_bytes_total",
			Help: "Bytes of the backup that this process has read back.",
		}, func() float64 { return float64(c.checkedBytes.Load()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cairn_backup_check_age_seconds",
			Help: "How long ago all that the last revision needs was last found sound.",
		}, c.checkAgeSeconds),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cairn_backup_damaged_objects",
			Help: "Objects of the backup that this process has found damaged or lost, and has not been able to copy again. A run of lost chunks counts as one.",
		}, func() float64 { return float64(len(c.remainingDamage())) }),
	)
	return registry
}

func (c *Copier) checkAgeSeconds() (age float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.restorable {
		return math.Inf(1)
	}
	for _, p := range c.catalog.footing() {
		if began := c.verdicts[p.name].began; !began.IsZero() { // or else it is newer than the last report
			age = max(age, c.now().Sub(began).Seconds())
		}
	}
	return age
}

func (c *Copier) lagSeconds() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.IsZero() || !c.restorable {
		return math.Inf(1)
	}
	return c.now().Sub(c.current).Seconds()
}
