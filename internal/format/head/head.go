// Package head defines the bucket's mutable objects: the head, which is leader
// lease, membership and manifest at once, and each node's record. It does no I/O.
package head

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// ReplicasMax is the most voters that a cluster can have.
const ReplicasMax = 9

// A Member is one process of one node.
type Member struct {
	Name        string            `json:"name"`
	Incarnation entry.Incarnation `json:"incarnation,string"`
}

func (m Member) String() string { return fmt.Sprintf("%s#%08x", m.Name, uint32(m.Incarnation)) }

// Voters are sorted by name, one to a node. None means bucket mode.
type Voters []Member

// Contains reports whether that very process votes.
func (v Voters) Contains(m Member) bool { return slices.Contains(v, m) }

// Sum tells one set of voters from another, since incarnations are random. It is 0 for none.
func (v Voters) Sum() (sum uint64) {
	for _, m := range v {
		sum += uint64(m.Incarnation)
	}
	return sum
}

// Names reports whether some process of that node votes.
func (v Voters) Names(node string) bool {
	return slices.ContainsFunc(v, func(m Member) bool { return m.Name == node })
}

// Count returns the number of voters of which that holds.
func (v Voters) Count(that func(Member) bool) (count int) {
	for _, m := range v {
		if that(m) {
			count++
		}
	}
	return count
}

// IncarnationOf returns the one that votes for a node, or 0.
func (v Voters) IncarnationOf(node string) entry.Incarnation {
	if i := slices.IndexFunc(v, func(m Member) bool { return m.Name == node }); i >= 0 {
		return v[i].Incarnation
	}
	return 0
}

// String lists the voters' names.
func (v Voters) String() string { return "[" + strings.Join(v.names(), " ") + "]" }

func (v Voters) names() []string {
	names := make([]string, len(v))
	for i, m := range v {
		names[i] = m.Name
	}
	return names
}

// A Head is replaced only by conditional put. Treat it as immutable.
type Head struct {
	Cluster uint64 `json:"cluster,string"`
	// Counter is one more than that of the head replaced, or as much more as Epoch is in a takeover. It orders heads, and
	// keeps their bytes, and so their ETags, from ever repeating.
	Counter uint64        `json:"counter"`
	Epoch   entry.Epoch   `json:"epoch"`
	Holder  Member        `json:"holder"`
	Lease   time.Duration `json:"lease_ns"`
	// Released says that the holder has stopped serving for good.
	Released bool `json:"released"`
	// Successor is the node that should bid first on a released head, or empty.
	Successor string `json:"successor,omitempty"`
	Voters    Voters `json:"voters"`
	Award     Award  `json:"award,omitzero"`
	// Skipped counts the epochs that awards have set aside, and that no head has had.
	Skipped entry.Epoch `json:"skipped,omitempty"`
	// HolderLock, unless it is 0, identifies the holder's lock on its data directory.
	HolderLock uint64 `json:"holder_lock,string,omitempty"`
	// Disk means something only if there is one voter.
	Disk Disk `json:"disk,omitzero"`
	// Replicas is the most voters that there may be, and Quorum is how many of
	// them confirm a write.
	Replicas int `json:"replicas"`
	Quorum   int `json:"quorum"`
	// Keep is the rest of the cluster's settings.
	Keep Keep `json:"keep,omitzero"`
	// Recovered is the epoch of the last recovery, or 0. What was committed before
	// it may not be in the history that follows.
	Recovered entry.Epoch `json:"recovered,omitempty"`
	// Lapses counts the times that a holder went on in its epoch after its lease had lapsed. A recovery
	// waits for a lapse, so a leader that slept through one shows by this that it came later.
	Lapses uint64 `json:"lapses,omitempty"`
	// Surveyed, if that recovery rebuilt the head, is its Unix time in milliseconds, or that of any head that it knew of if later.
	// SurveyedEpoch is the latest of which any recovery found a trace.
	Surveyed      int64       `json:"surveyed,omitempty"`
	SurveyedEpoch entry.Epoch `json:"surveyed_epoch,omitempty"`
	// Written is the holder's Unix time in milliseconds. No rule depends on it, but for one check against Surveyed.
	Written int64 `json:"written"`
	// Flushed is the last such time at which a holder's log ended at Tip, or 0. So the bucket
	// has every write that was confirmed before it. Only a restore to a time depends on it.
	Flushed int64 `json:"flushed,omitempty"`
	// FlushedAhead is by how much Flushed may be ahead of the object store's clock.
	FlushedAhead int64 `json:"flushed_ahead,omitempty"`
	// LastCommit is of the last entry at which a holder's log ended, and which it had committed. No later entry may have told of it.
	LastCommit Commit `json:"last_commit,omitzero"`
	// Pending is how many entries at the tip the holder had yet to commit as it wrote this.
	// They are kept, but for a moment its reads lack them. Only a read-only node goes by it.
	Pending entry.Index `json:"pending,omitempty"`
	// Moved closes the bucket. No node takes in such a head, so none ever puts another over it.
	Moved Move `json:"moved,omitzero"`
	Manifest
}

// A Commit says how many milliseconds after its stamp an entry committed. See entry.Timing.
type Commit struct {
	At   entry.Position `json:"at"`
	Took uint32         `json:"took"`
}

// A Move says where a cluster has gone. It is added to a released head, whose Mark stays as it was: the new home goes on from that.
type Move struct {
	// To is the new home's Location, and Endpoint is where it was reached.
	To       string `json:"to"`
	Endpoint string `json:"endpoint,omitempty"`
	// Attempt is random, so that each closing changes the head's ETag.
	Attempt uint64 `json:"attempt,string"`
}

// A Disk describes the only voter's, so that an old or copied one cannot pass for it.
type Disk struct {
	// File identifies the lock file of its data directory.
	File uint64 `json:"file,string"`
	// Synced is how far its log reached when the head was made.
	Synced entry.Index `json:"synced"`
}

// OutageLease returns how long the holder may go on confirming writes without the bucket. That takes several voters.
func (h *Head) OutageLease() time.Duration {
	if len(h.Voters) < 2 {
		return 0
	}
	return h.Keep.OutageLease
}

// Confirms reports whether h shows that no read will lack the entries through index.
func (h *Head) Confirms(index entry.Index) bool { return h.Released || index+h.Pending <= h.Tip.Index }

// SetWritten sets Written. A Flushed after it is from a clock that was ahead, and is dropped: once
// that time had come, it would vouch for writes that were confirmed after it was noted.
func (h *Head) SetWritten(wall int64) {
	if h.Written = wall; h.Flushed > wall {
		h.Flushed = 0
	}
}

// SetReplicas sets Replicas, and Quorum to a majority of them.
func (h *Head) SetReplicas(n int) { h.Replicas, h.Quorum = n, n/2+1 }

// Seals returns how many voters must seal the epoch to meet every quorum.
func (h *Head) Seals() int { return len(h.Voters) - h.Quorum + 1 }

// A Version is a head as the bucket stored it. The zero Version, whose Counter
// is 0, stands for a bucket that has no head yet.
type Version struct {
	Head
	ETag string
	// Earlier says that an earlier release stored it.
	Earlier bool
}

// Encode returns the head's stored form.
func (h *Head) Encode() []byte { return wrapAs(Format, h) }

// IsEarlier reports whether b is a sound head of an earlier format.
func IsEarlier(b []byte) bool {
	if bytes.HasPrefix(b, fmt.Appendf(nil, `{"format":%d,`, Format)) {
		return false
	}
	e, err := open(b)
	return err == nil && e.Format < Format
}

// KnowsIdentities reports whether b is a sound head whose writer would have given the cluster an identity.
func KnowsIdentities(b []byte) bool {
	e, err := open(b)
	return err == nil && e.Format >= identifiedFormat
}

// Decode checks and decodes a stored head.
func Decode(b []byte) (Head, error) {
	var h Head
	if err := unwrap(b, &h); err != nil {
		return Head{}, fmt.Errorf("head: %w", err)
	}
	tooFewVoters := len(h.Voters) > 0 && len(h.Voters) < h.Quorum
	if h.Counter == 0 || h.Quorum < 1 || h.Lease <= 0 || tooFewVoters {
		return Head{}, fmt.Errorf("head: %w: impossible counter, lease or quorum", codec.ErrCorrupt)
	}
	return h, nil
}
