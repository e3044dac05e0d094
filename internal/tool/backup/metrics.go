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
			Help: "How long ago the cluster is last known to have confirmed nothing that the backup cannot restore. Infinite until it can restore anything.",
		}, c.lagSeconds),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cairn_backup_revision",
			Help: "The last revision that the backup can restore.",
		}, func() float64 { return float64(c.Revision()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "cairn_backup_copied_bytes_total",
			Help: "Bytes of chunks and snapshots that this process has copied.",
		}, func() float64 { return float64(c.copiedBytes.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "cairn_backup_failures_total",
			Help: "Rounds of copying or deleting that failed, or met a damaged object.",
		}, func() float64 { return float64(c.failures.Load()) }),
	)
	return registry
}

func (c *Copier) lagSeconds() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.IsZero() {
		return math.Inf(1)
	}
	return c.now().Sub(c.current).Seconds()
}
