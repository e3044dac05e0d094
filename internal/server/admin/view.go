package admin

import (
	"cmp"
	"time"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/version"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/limit"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/grpcserver"
	"github.com/cairn-kv/cairn/internal/server/status"
	"github.com/cairn-kv/cairn/internal/server/throttle"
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

	checkpointBytes, heldLogBytes int64
	checkpointLack                error

	watches watch.Stats
	usage   []quota.Usage
	queue   quota.GateStats
	tenants func() [limit.Measures]throttle.Stats

	calls            func() []grpcserver.Counts
	history          func() history.Memory
	earlierTakeovers uint64

	awaited      string
	bucket       Problem
	bucketLacks  error
	certificates error
	keyFile      error
	owed         entry.Index
	unfollowed   error
	lags         bool // what it knows of its leader is older than abreastFor
	untold       bool // the leader has not had the time to say what the last trouble has left
	told         map[string]told
}

func (s *Server) currentState() *nodeState {
	v := &nodeState{Config: s.config, bucket: s.bucketProblem(), told: s.lately()}
	if f := s.unfollowed.Load(); f != nil && time.Since(f.since) >= unfollowedFor {
		v.unfollowed = f.err
	}
	if at := s.abreastAt.Load(); at != nil {
		owedAt := s.owedAt.Load()
		v.lags, v.untold = time.Since(*at) >= abreastFor, owedAt != nil && at.Sub(*owedAt) < toldFor
	}
	v.awaited, _ = s.awaited.Load().(string)
	if err := s.keyFile.Load(); err != nil {
		v.keyFile = *err
	}
	if err := s.certificates.Load(); err != nil {
		v.certificates = *err
	}
	if sources := s.sources.Load(); sources != nil {
		v.started, v.Status, v.state = true, sources.Status(), sources.State()
		v.values, v.stuck = sources.Values(), holds(sources.Stuck)
		v.Limits, v.watches, v.usage = sources.Limits(), sources.Watches(), sources.Usage()
		if sources.Queue != nil {
			v.queue = sources.Queue()
		}
		v.tenants = sources.Tenants
		v.calls, v.history, v.earlierTakeovers = sources.Calls, sources.History, sources.EarlierTakeovers
		if sources.Checkpoint != nil {
			v.checkpointBytes, v.heldLogBytes = sources.Checkpoint()
		}
		if sources.CheckpointLack != nil {
			v.checkpointLack = sources.CheckpointLack()
		}
		if sources.BucketLacks != nil {
			v.bucketLacks = sources.BucketLacks()
		}
		if v.owed = entry.Index(s.owed.Load()); v.outageLasts() {
			v.owed = v.Committed
			s.owedAt.Store(new(time.Now()))
			s.owed.Store(uint64(v.owed))
		}
	}
	v.state = cmp.Or(v.state, store.Empty())
	return v
}

func (v *nodeState) role() status.Role {
	switch {
	case v.ReadOnly:
		return status.ReadOnly
	case !v.hasLeader():
		return status.Joining
	case v.Leading:
		return status.Leader
	case v.Standing == protocol.Voting:
		return status.Voter
	case v.Standing == protocol.Learner && v.Light:
		return status.Light
	case v.Standing == protocol.Learner:
		return status.Learner
	}
	return status.Joining
}

// hasLeader does not count a winner that has yet to open its epoch, or a leader that has stepped down and only answers reads.
func (v *nodeState) hasLeader() bool { return v.Leader != "" && !v.Opening && !v.ReadsOnly }

func (v *nodeState) lag(f protocol.FollowerStatus) entry.Index {
	return v.Last.Index - min(f.Synced, v.Last.Index)
}

func (s *Server) report(v *nodeState) *status.Report {
	r := &status.Report{
		Name: v.Name, Version: version.String(), Role: v.role(), NotReady: v.notReady(), Trouble: s.Trouble().Texts(), Epoch: v.NewestEpoch(),
		Committed: v.state.Revision(), Flushed: v.Head.Tip.Revision, BacklogBytes: v.BacklogBytes, BucketFailing: v.BucketFailing,
		Keys: v.state.Keys(), Bytes: v.state.Bytes(), Watchers: v.watches.Watchers, Lagging: v.watches.Lagging,
		Quota: status.Quota{Bytes: v.Quota.Bytes, KeysBytes: v.Quota.MemoryBytes, Used: v.Quota.Used(v.state), Smallest: v.Smallest},
		Lags:  map[string]entry.Index{}, Writes: bins(s.writes),
	}
	left, _ := v.writesLast()
	r.BacklogDiskBytes, r.BacklogRoomBytes, r.OutageLeftSeconds = v.Room.UsedBytes, v.Room.FreeBytes, left.Seconds()
	r.LeaseHeld, r.Compacted = v.Leading && v.LeaseLeft > 0, v.state.Compacted()
	r.Succession, r.Importing = v.Succession, v.state.Source().Importing()
	if v.started {
		r.Cluster = status.ID(&v.Head)
	}
	for _, f := range v.Followers {
		if f.Live {
			r.Lags[f.Name] = v.lag(f)
		}
	}
	for _, o := range []*operation{s.get, s.put, s.list, s.delete} {
		r.BucketRequests += readMetric(o.durations).GetHistogram().GetSampleCount()
		r.BucketErrors += uint64(readCounter(o.errors))
	}
	return r
}
