package node

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/server/etcdapi"
	"github.com/cairn-kv/cairn/internal/storage/history"
)

// The protocol decides whether a process is light, and Status says so. Config says only how it started.

const (
	// LightCacheBytes is the default of a light node's CacheBytes.
	LightCacheBytes = 4 << 30
	// lightCacheBytesMin is enough files of values for the oldest to go.
	lightCacheBytesMin = 128 * mib
)

// divideLightCache gives the values three quarters of a light node's cache, and the chunks the rest.
func divideLightCache(bytes int64) (valueBytes, chunkBytes int64) { return bytes - bytes/4, bytes / 4 }

// tendRole runs in a step, before s is published.
func (m *member) tendRole(s *protocol.Status) {
	// While a seat is empty, each voter keeps the one that it had.
	if i := slices.Index(s.Head.Voters, m.Protocol.Self); i >= 0 && len(s.Head.Voters) == s.Head.Replicas {
		m.history.SetSeat(history.Seat{Index: i, Of: s.Head.Replicas})
	}
	m.history.YieldToStream(m.replica.CatchingUp())
	if s.Light {
		m.replica.HasRoom = hasRoomToVote(m.capacity(), m.roster.votersCapacities(&s.Head), m.replica.Quota.Bytes)
	} else if old := m.view.Load(); m.Protocol.Light && (old == nil || old.status.Light) {
		m.history.KeepEveryValue()
	}
}

// votersCapacities returns those that are known, with the holder's.
func (r *roster) votersCapacities(h *head.Head) (voters []capacity) {
	for _, v := range append(head.Voters{h.Holder}, h.Voters...) {
		if c, known := r.capacity[v]; known {
			voters = append(voters, c)
		}
	}
	return voters
}

// countMayVote returns how many of the members run, and have a vote or would be given an empty seat. It stops at the most seats that there can be.
func (m *member) countMayVote(s *protocol.Status, members []etcdapi.Member) (count int) {
	voters := m.roster.votersCapacities(&s.Head)
	for _, listed := range members {
		process := m.roster.others[listed.Name].Member
		full := m.roster.full[process]
		if listed.Name == m.Name {
			process, full = m.Protocol.Self, !s.Light
		}
		c, known := m.roster.capacity[process]
		if !listed.Silent && (!listed.Learner || !known || (full || hasRoomToVote(c, voters, m.replica.Quota.Bytes)) && !m.tooSmall(process)) {
			if count++; count == head.ReplicasMax {
				break
			}
		}
	}
	return count
}

// hasRoomToVote reports whether a node is about as large as a voter. The smallest voter sets the quota, so a
// smaller node could stop the writes, which is worse than an empty seat. A disk of twice the quota will do too.
func hasRoomToVote(own capacity, voters []capacity, quotaBytes int64) bool {
	return slices.ContainsFunc(voters, func(voter capacity) bool {
		hasDisk := own.diskBytes >= voter.diskBytes/10*9 || own.diskBytes/2 >= quotaBytes
		return hasDisk && own.memoryBytes >= voter.memoryBytes/10*9
	})
}

// leaveLightly is leave for a node that no other counts on for a copy.
func (m *member) leaveLightly(ctx context.Context) error {
	leaving, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	return m.leaveCluster(leaving)
}
