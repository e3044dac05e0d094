package store

import (
	"errors"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/limit"
)

// Limits returns the limits on prefixes and users, and what those prefixes hold.
func (s *State) Limits() *limit.Table { return s.limits }

// bucketTime returns the time by the object store's clock, by which limits end. That is the same for all leaders, whatever their own show.
func bucketTime(now entry.Stamp) int64 { return now.Wall + now.Skew.Milliseconds() }

// dueLimit is limit.Set.Due. A leader that has yet to read the object store's clock ends no bound, but goes on counting.
func (s *State) dueLimit(now entry.Stamp) (_ limit.Limit, found bool) {
	if !now.Skew.Known {
		return s.limits.Set().Due(s, limit.Always)
	}
	return s.limits.Set().Due(s, max(bucketTime(now), limit.Always))
}

func (s *State) changeLimit(c *limit.Change, now entry.Stamp, fx *effects) Refusal {
	l, err := s.limits.Set().Decide(c, s, bucketTime(now))
	if errors.Is(err, limit.ErrNoLimit) {
		return KeyNotFound
	} else if errors.Is(err, limit.ErrOutlasted) {
		return LeaseExists // a refusal that nodes of every release can decode
	} else if err != nil {
		return TooLarge
	}
	fx.limits = []limit.Limit{l}
	return Accepted
}

// lacksRoom reports whether a command that was accepted, and makes these changes, must be refused as NoSpace. It names the limit, if one is the cause.
func (s *State) lacksRoom(q Quota, kind Kind, changes []entry.KeyValue) (passed limit.Ref, lacks bool) {
	if kind == KindTxn && !s.limits.IsFarFromBounds(changes) {
		passed = s.limits.Passed(changes, s.limits.After(s.netChanges(changes)))
	}
	return passed, passed != 0 || !q.admits(s, kind, changes)
}
