package node

import (
	"context"
	"slices"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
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
	if s.Light {
		m.replica.HasRoom = m.hasDiskToVote(&s.Head)
	} else if old := m.view.Load(); m.Protocol.Light && (old == nil || old.status.Light) {
		m.history.KeepEveryValue()
	}
}

// hasDiskToVote reports whether this node's disk is twice the live data, or about as large as one that votes.
func (m *member) hasDiskToVote(h *head.Head) bool {
	state, own := m.replica.Committed(), m.budget.diskBytes
	return state != nil && own >= 2*state.Bytes() || slices.ContainsFunc(append(head.Voters{h.Holder}, h.Voters...), func(v head.Member) bool {
		theirs := m.roster.capacity[v].diskBytes
		return theirs > 0 && own >= theirs/10*9
	})
}

// awaitTurningFull returns once this node is a full one, or ctx has ended. Meanwhile it deletes
// the checkpoint that a full process has left, as soon as that can be of no more use.
func (m *member) awaitTurningFull(ctx context.Context) {
	for m.Status().Light && wait.Sleep(ctx, viewInterval) == nil {
		if s := m.Status(); s.Light && s.Ready {
			m.checkpoint.Delete(checkpointed{m})
		}
	}
}

// leaveLightly is leave for a node that no other counts on for a copy.
func (m *member) leaveLightly(ctx context.Context) error {
	leaving, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	err := m.leaveVoters(leaving)
	if err == nil {
		m.leaveIdentity(leaving)
	}
	return err
}
