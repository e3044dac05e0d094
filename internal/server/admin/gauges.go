package admin

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/version"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/server/throttle"
)

// gauges are the metrics that cost nothing between scrapes: they are read off a view.
type gauges struct{ server *Server }

// Describe describes nothing, since which gauges there are depends on the role.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(metrics chan<- prometheus.Metric) {
	v, out := g.server.currentState(), emitter(metrics)
	out.labelled("build_info", "Always 1.", 1, "version", version.String())
	for _, role := range status.Roles {
		out.labelled("role", "1 for this node's role.", oneIf(role == v.role()), "role", string(role))
	}
	out.gauge("ready", "1 while /readyz succeeds.", oneIf(v.notReady() == ""))
	trouble := g.server.Trouble()
	for _, k := range kinds {
		out.labelled("trouble", "1 while this node has trouble of that kind. Its log and its status name the cause.",
			oneIf(slices.ContainsFunc(trouble, func(p Problem) bool { return p.kind == k })), "kind", k.name)
	}
	out.etcd(v, g.server.Metrics)
	if !v.started {
		return // zeroes would look like a cluster that had lost everything
	}
	out.store(v)
	out.values(v)
	out.memory(v)
	out.bucket(v)
	out.limits(v)
	if v.calls != nil {
		out.calls(v.calls())
	}
	if !v.ReadOnly {
		out.replication(v)
		out.outage(v)
	}
}

func (out emitter) replication(v *nodeState) {
	out.gauge("has_leader", "1 while this node has a leader to send writes to.", oneIf(v.hasLeader()))
	out.gauge("accepting_writes", "1 while that leader takes writes.", oneIf(v.Leader != "" && v.Accepting))
	out.gauge("epoch", "The epoch of the newest head that this node has seen.", float64(v.Head.Epoch))
	out.emit(prometheus.CounterValue, "takeovers_total", "Takeovers in the cluster's life, clean handovers included.", float64(v.Head.Takeovers()), nil)
	out.gauge("succession_open", "1 while the line of succession is open, so that a voter can replace the leader without the bucket.", oneIf(v.LineOpen))
	out.gauge("voters", "Voters that the head names. With none, writes confirm through the bucket.", float64(len(v.Head.Voters)))
	out.gauge("replicas", "Voters that the cluster should have.", float64(v.Head.Replicas))
	out.gauge("quorum_in_one_zone", "At the leader, 1 while one zone holds a quorum of the voters, or may because some of them lack a zone.", oneIf(v.QuorumZone != ""))
	out.gauge("restoring", "1 while this node loads its state from the bucket.", oneIf(v.Restoring))
	out.gauge("disk_failed", "1 while the local log cannot be written.", oneIf(v.DiskFailed))
	out.gauge("backlog_bytes", "Bytes of the log that the bucket lacks, with the values that it replaced.", float64(v.BacklogBytes))
	out.gauge("backlog_limit_bytes", "The backlog at which writes are delayed.", float64(v.BacklogBytesMax))
	for _, f := range v.Followers {
		out.labelled("follower_live", "At the leader, 1 while the follower answers.", oneIf(f.Live), "follower", f.Name)
		if f.Live {
			out.labelled("follower_lag_entries", "At the leader, entries that a live follower's disk lacks.", float64(v.lag(f)), "follower", f.Name)
			out.labelled("follower_lag_seconds", "At the leader, how far that disk trails the commit.", f.Lag.Seconds(), "follower", f.Name)
			out.emit(prometheus.GaugeValue, "follower_route", "At the leader, 1 with the node that sends a live follower its entries.", 1, prometheus.Labels{"follower": f.Name, "via": f.Via})
			out.labelled("follower_thin", "At the leader, 1 while a live follower is spared the large values that it does not want.", oneIf(f.Thin), "follower", f.Name)
		}
	}
}

func (out emitter) values(v *nodeState) {
	out.gauge("checkpoint_disk_bytes", "Bytes that the checkpoint of the keys takes on the local disk. At 0, a restart needs the bucket.", float64(v.checkpointBytes))
	out.gauge("checkpoint_held_log_bytes", "Bytes of flushed entries that the local log keeps until the checkpoint has them.", float64(v.heldLogBytes))
	out.gauge("value_cache_disk_bytes", "Bytes that the cache of large values takes on the local disk.", float64(v.values.DiskBytes))
	out.gauge("value_cache_memory_bytes", "Bytes of values that are in memory because the disk could not take them.", float64(v.values.MemoryBytes))
	out.emit(prometheus.CounterValue, "value_cache_lost_total", "Values that the cache found damaged or gone, or gave up for want of room.", float64(v.values.Lost), nil)
	out.emit(prometheus.CounterValue, "values_from_peers_total", "Values that other nodes have given this one.", float64(v.values.FromPeers), nil)
	out.emit(prometheus.CounterValue, "values_from_bucket_total", "Values that a request had to wait for the bucket for.", float64(v.values.FromBucket), nil)
}

func (out emitter) bucket(v *nodeState) {
	h := &v.Head
	out.gauge("flushed_revision", "The newest revision in the bucket.", float64(h.Tip.Revision))
	out.gauge("head_timestamp_seconds", "When the newest head that this node has seen was written.", float64(h.Written)/1e3)
	out.gauge("head_lost", "1 while the bucket's head is missing, damaged or rolled back.", oneIf(v.HeadLost != nil))
	var snapshot int64
	if n := len(h.Snapshots); n > 0 {
		snapshot = h.Snapshots[n-1].At.Revision
	}
	out.gauge("snapshot_revision", "The revision of the newest snapshot, or 0.", float64(snapshot))
}

func (out emitter) limits(v *nodeState) {
	out.queue(v.queue)
	if v.tenants != nil {
		out.tenants(v.tenants())
	}
	for r, u := range v.usage {
		flag := quota.Resource(r).Flag()
		out.labelled("limit", "The limits on clients, by flag. One address may have three quarters.", float64(u.Limit), "flag", flag)
		out.labelled("limit_used", "What clients hold of each limit.", float64(u.Held), "flag", flag)
		out.emit(prometheus.CounterValue, "limit_refusals_total", "Refusals for want of room under each limit.", float64(u.Refusals), prometheus.Labels{"flag": flag})
	}
}

func (out emitter) store(v *nodeState) {
	if !v.Restoring {
		out.gauge("committed_revision", "The newest revision that this node's clients can see.", float64(v.state.Revision()))
		out.gauge("compacted_revision", "The revision below which reads and watches are refused.", float64(v.state.Compacted()))
		out.gauge("keys", "Live keys.", float64(v.state.Keys()))
		out.gauge("live_bytes", "Bytes of live keys and values.", float64(v.state.Bytes()))
		out.gauge("quota_used_ratio", "The share of the quota in force that the live data takes. From 1 on, writes that add to it are refused.", v.Quota.Used(v.state))
	}
	out.gauge("quota_backend_bytes", "The quota in force on live keys and values.", float64(v.Quota.Bytes))
	out.gauge("memory_limit_bytes", "The memory that this node keeps within.", float64(v.MemoryBytes))
	out.gauge("watch_streams", "Open watch streams.", float64(v.watches.Streams))
	out.gauge("watchers", "Watchers on those streams.", float64(v.watches.Watchers))
	out.gauge("watchers_lagging", "Watchers that are catching up, or whose client is not reading.", float64(v.watches.Lagging))
	out.emit(prometheus.CounterValue, "watchers_shed_total", "Watchers moved to replay because their client had so many that it held up the others.", float64(v.watches.Shed), nil)
	out.gauge("watch_queued_bytes", "Events that wait for their clients.", float64(v.watches.QueuedBytes))
}

type emitter chan<- prometheus.Metric

func (out emitter) gauge(name, help string, value float64) {
	out.emit(prometheus.GaugeValue, name, help, value, nil)
}

func (out emitter) labelled(name, help string, value float64, label, labelValue string) {
	out.emit(prometheus.GaugeValue, name, help, value, prometheus.Labels{label: labelValue})
}

func (out emitter) emit(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	out.named(kind, prefix+name, help, value, labels)
}

func (out emitter) named(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	// A label that is not UTF-8, which a peer's name could be, costs only its own series.
	if m, err := prometheus.NewConstMetric(prometheus.NewDesc(name, help, nil, labels), kind, value); err == nil {
		out <- m
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (out emitter) tenants(all [limit.Measures]throttle.Stats) {
	for m, stats := range all {
		measure := prometheus.Labels{"measure": limit.MeasureNames[m]}
		out.emit(prometheus.GaugeValue, "tenant_limits", "Limits that `cairn limit` has set.", float64(stats.Bounds), measure)
		out.emit(prometheus.GaugeValue, "tenant_used_ratio", "The largest share that is used of any such limit.", stats.ShareMax, measure)
		out.emit(prometheus.CounterValue, "tenant_slowed_total", "Calls, and messages of streams, that have waited for such a limit.", float64(stats.Slowed), measure)
		out.emit(prometheus.CounterValue, "tenant_refused_total", "Calls that such a limit has refused.", float64(stats.Refused), measure)
	}
}

func (out emitter) queue(q quota.GateStats) {
	out.gauge("queue_waiting", "Writes that wait their turn.", float64(q.Waiting))
	out.gauge("queue_window", "The cost of the writes that may be under way at once, in small puts.", float64(q.Window))
	out.gauge("queue_overloaded", "1 while writes beyond their callers' shares are refused at once.", oneIf(q.Overloaded))
	out.emit(prometheus.CounterValue, "queue_wait_seconds_total", "How long writes have waited for their turns, all together.", q.Waited.Seconds(), nil)
	for reason, writes := range map[string]int64{"overload": q.Refused, "deadline": q.Expired, "leader": q.TurnedAway} {
		out.emit(prometheus.CounterValue, "queue_dropped_total", "Writes that were refused without having had their turn.", float64(writes), prometheus.Labels{"reason": reason})
	}
}
