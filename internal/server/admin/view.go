package admin

import (
	"cmp"
	"fmt"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/version"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/storage/history"
	"github.com/cairn-kv/cairn/internal/watch"
)

// A nodeState is the node at about one moment.
type nodeState struct {
	Config
	protocol.Status
	Limits
	started bool
	stuck   bool
	state   *store.State
	values  history.ValueStats
	watches watch.Stats
	usage   []quota.Usage
}

func (s *Server) currentState() *nodeState {
	v := &nodeState{Config: s.config}
	if sources := s.sources.Load(); sources != nil {
		v.started, v.Status, v.state = true, sources.Status(), sources.State()
		v.values, v.stuck = sources.Values(), holds(sources.Stuck)
		v.Limits, v.watches, v.usage = sources.Limits(), sources.Watches(), sources.Usage()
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
	case v.Standing == protocol.Voting:
		return status.Voter
	case v.Standing == protocol.Learner:
		return status.Learner
	}
	return status.Joining
}

// notReady says why it is not safe to restart the next node, or else nothing.
func (v *nodeState) notReady() string {
	switch {
	case !v.started:
		return "waiting for the bucket"
	case v.stuck:
		return stuck
	case v.HeadLost != nil:
		return v.HeadLost.Error() + ". " + head.Remedy
	case v.DiskFailed:
		return "the local log cannot be written"
	case v.Ready && v.values.Lacking && v.values.Unreadable > 0:
		return fmt.Sprintf("loading values from the bucket, of which %d cannot be read: the log says why", v.values.Unreadable)
	case v.Ready && (!v.values.Warm || v.values.Lacking):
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

func (v *nodeState) lag(f protocol.FollowerStatus) entry.Index {
	return v.Last.Index - min(f.Synced, v.Last.Index)
}

func (s *Server) report(v *nodeState) *status.Report {
	r := &status.Report{
		Name: v.Name, Version: version.String(), Role: v.role(), NotReady: v.notReady(), Epoch: v.Head.Epoch,
		Committed: v.state.Revision(), Flushed: v.Head.Tip.Revision, BacklogBytes: v.BacklogBytes, BucketFailing: v.BucketFailing,
		Keys: v.state.Keys(), Bytes: v.state.Bytes(), Watchers: v.watches.Watchers, Lagging: v.watches.Lagging,
		Quota: status.Quota{Bytes: v.Quota.Bytes, KeysBytes: v.Quota.MemoryBytes, Used: v.Quota.Used(v.state), Smallest: v.Smallest},
		Lags:  map[string]entry.Index{}, Writes: bins(s.writes),
	}
	if v.started {
		r.Cluster = status.ID(&v.Head)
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
