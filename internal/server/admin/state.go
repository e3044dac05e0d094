package admin

import (
	"cmp"

	"github.com/cairn-kv/cairn/internal/base/admission"
	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/base/version"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A nodeState is a copy of all that the Sources report. Its parts are read one after another, and not atomically.
type nodeState struct {
	Config
	protocol.Status
	Limits
	started bool
	state   *store.State
	values  history.ValueStats
	watches watch.Stats
	usage   []admission.Usage
	levels  []admission.LevelUsage
	memory  []memory.Usage
}

func (s *Server) currentState() *nodeState {
	v := &nodeState{Config: s.config}
	if sources := s.sources.Load(); sources != nil {
		v.started = true
		v.Status = sources.Status()
		v.state = sources.State()
		v.values = sources.Values()
		v.memory = sources.Memory()
		v.Limits = sources.Limits()
		v.watches = sources.Watches()
		v.usage = sources.Admission.Usage()
		v.levels = sources.Admission.Levels()
	}
	v.state = cmp.Or(v.state, store.Empty())
	return v
}

func (v *nodeState) role() status.Role {
	switch {
	case v.ReadOnly:
		return status.ReadOnly
	case v.Leader == "":
		return status.Joining
	case v.Leading:
		return status.Leader
	case v.MemberState == protocol.Voting:
		return status.Voter
	case v.MemberState == protocol.Learner:
		return status.Learner
	}
	return status.Joining
}

// notReady returns the reason why it is not yet safe to restart the next node, or "" if it is safe.
func (v *nodeState) notReady() string {
	switch {
	case !v.started:
		return "waiting for the bucket"
	case v.HeadLost != nil:
		return v.HeadLost.Error() + ". " + head.Remedy
	case v.DiskFailed:
		return "the local log cannot be written"
	case v.Ready && !v.ReadOnly && v.MemberState == protocol.Learner && v.Head.Voters.Names(v.Name):
		return "serving, but cannot vote again until the bucket is back"
	case v.Ready && !v.values.Warm:
		return "loading values from the bucket"
	case v.Ready:
		return ""
	case v.TooSmall:
		return "cannot vote: the live data does not fit in its --memory-bytes or its disk"
	case v.Restoring:
		return "restoring from the bucket"
	case v.WaitingFor != "":
		return "waiting for " + v.WaitingFor
	case v.Leader == "":
		return "waiting for a leader"
	}
	return "not a voter yet, or no longer"
}

// lag returns how many of the leader's entries a follower has not yet synced to its disk.
func (v *nodeState) lag(f protocol.FollowerStatus) entry.Index {
	return v.Last.Index - min(f.Synced, v.Last.Index)
}

func (s *Server) report(v *nodeState) *status.Report {
	r := &status.Report{
		Name: v.Name, Version: version.String(), Role: v.role(), NotReady: v.notReady(), Epoch: v.Head.Epoch,
		Committed: v.state.Revision(), Flushed: v.Head.Tip.Revision, BacklogBytes: v.BacklogBytes + v.SpilledBytes, BucketFailing: v.BucketFailing,
		Keys: v.state.Keys(), Bytes: v.state.Bytes(), Watchers: v.watches.Watchers, Lagging: v.watches.Lagging,
		Quota: status.Quota{Bytes: v.Quota.Bytes, KeysBytes: v.Quota.MemoryBytes, Used: v.Quota.Used(v.state), Smallest: v.Smallest},
		Lags:  map[string]entry.Index{}, Writes: bins(s.writes),
		OutageLeaseLeftSeconds: v.OutageLeaseLeft.Seconds(),
	}
	if v.started {
		r.Cluster = status.ID(&v.Head)
	}
	if v.started && !v.ReadOnly {
		r.Settings = &v.AskedSettings
	}
	for _, f := range v.Followers {
		if f.Live {
			r.Lags[f.Name] = v.lag(f)
		}
	}
	for _, o := range []*operation{&s.get, &s.put, &s.list, &s.delete} {
		r.BucketRequests += readMetric(o.durations).GetHistogram().GetSampleCount()
		r.BucketErrors += uint64(readMetric(o.errors).GetCounter().GetValue())
	}
	return r
}
