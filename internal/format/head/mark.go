package head

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A Loss says how a bucket came to lack its cluster's newest head. Cairn never
// causes one, and no node goes on after one. See docs/operate/recovery.md.
type Loss string

const (
	Missing    Loss = "the bucket's head is missing"
	Damaged    Loss = "the bucket's head is damaged"
	RolledBack Loss = "the bucket's head has been rolled back to an older version"
	Replaced   Loss = "the bucket's head has been replaced by another cluster's"
)

func (l Loss) Error() string { return string(l) }

// IsLoss reports whether err is, or wraps, a Loss.
func IsLoss(err error) bool { return errors.As(err, new(Loss)) }

// Remedy tells an operator what to do about a Loss.
const Remedy = "Keep every data directory and every object, and leave running the nodes that are. Put the newest head back, if the bucket keeps versions, or run `cairn recover`"

// A Mark is what is remembered of a head, outside it, to tell later whether the
// bucket has gone back. Only Cluster is required: a zero field proves nothing.
type Mark struct {
	Cluster uint64         `json:"cluster,string"`
	Counter uint64         `json:"counter"`
	Epoch   entry.Epoch    `json:"epoch"`
	Holder  Member         `json:"holder"`
	Lease   time.Duration  `json:"lease_ns"`
	Tip     entry.Position `json:"tip"`
	Written int64          `json:"written,omitempty"`
	Lapses  uint64         `json:"lapses,omitempty"`
	// LastTurn is the last epoch of the head's award, if it has one.
	LastTurn entry.Epoch `json:"last_turn,omitempty"`
	// Voters has the voters' names with commas between, which keeps a Mark comparable. Only the
	// rebuilding of a lost head goes by it. Earlier releases leave it out, so compare marks by Same.
	Voters string `json:"voters,omitempty"`
}

// Mark returns h's mark.
func (h *Head) Mark() Mark {
	k := h.markWithoutVoters()
	k.Voters = strings.Join(h.Voters.names(), ",")
	return k
}

func (h *Head) markWithoutVoters() Mark {
	return Mark{Cluster: h.Cluster, Counter: h.Counter, Epoch: h.Epoch, Holder: h.Holder, Lease: h.Lease, Tip: h.Tip, Written: h.Written, Lapses: h.Lapses, LastTurn: h.Award.Last}
}

// Same reports whether the two mark one head, whichever releases wrote them.
func (k Mark) Same(other Mark) bool {
	k.Voters = other.Voters
	return k == other
}

// VoterNames returns those that the mark has.
func (k Mark) VoterNames() []string {
	return strings.FieldsFunc(k.Voters, func(r rune) bool { return r == ',' })
}

// Awards reports whether an heir may have led epoch while the marked head was the newest.
func (k Mark) Awards(epoch entry.Epoch) bool { return k.Epoch < epoch && epoch <= k.LastTurn }

// Check returns a Loss unless h can be the marked head or a later one. The read
// of h must have begun after the marked head was written. Otherwise h may be older
// only because its answer was slow.
func (k Mark) Check(h *Head) error {
	switch {
	case k.Cluster == 0:
		return nil
	case h.Counter == 0:
		return Missing
	case h.Cluster != k.Cluster:
		return fmt.Errorf("%w: it is of cluster %x, not %x", Replaced, h.Cluster, k.Cluster)
	case h.Recovered > k.Epoch && h.Epoch == h.Recovered && k.outlived(h):
		return fmt.Errorf("%w: it is from a recovery, but a later head had epoch %d and reached revision %d", RolledBack, k.Epoch, k.Tip.Revision)
	case h.Recovered > k.Epoch:
		return nil // a recovery may give up anything that came before it
	}
	k.Written, k.Lapses, k.LastTurn = h.Written, h.Lapses, h.Award.Last // which tell no two other heads apart
	if k.Counter == 0 && h.Spans(k.Epoch) {
		k.Epoch = h.Epoch // a log may have an heir's entries before any head tells of that heir
	}
	older := h.Counter < k.Counter || h.Epoch < k.Epoch || h.Tip.Index < k.Tip.Index
	// A bid raises both the counter and the epoch. So no number of bids makes up for a leader's put that was lost.
	older = older || k.Counter != 0 && h.Counter+uint64(k.Epoch) < k.Counter+uint64(h.Epoch)
	different := h.Counter == k.Counter && !k.Same(h.markWithoutVoters()) || h.Tip.Index == k.Tip.Index && k.Tip.Index > 0 && h.Tip != k.Tip
	if older || different || k.hasOtherHolder(h) {
		return fmt.Errorf("%w: it has epoch %d and reaches revision %d, but a later head had epoch %d and reached revision %d",
			RolledBack, h.Epoch, h.Tip.Revision, k.Epoch, k.Tip.Revision)
	}
	return nil
}

// outlived reports whether the recovery that made h was undone, and the cluster went on from the head before it.
// The lapses show that of a leader that slept through it all, and the tip of a new leader, once it has flushed.
func (k Mark) outlived(h *Head) bool {
	leaderWokeUp := k.Epoch >= h.SurveyedEpoch && k.Lapses > h.Lapses
	newLeaderFlushed := h.SurveyedEpoch != 0 && k.Tip.Epoch > h.SurveyedEpoch && k.Holder != Member{}
	writtenLater := h.Surveyed != 0 && k.Written > h.Surveyed
	return leaderWokeUp || newLeaderFlushed || writtenLater
}

// Forked reports, of a head that was rolled back, whether some node has already
// gone on from it. Its successors may pass Check, yet they are of another history.
func (k Mark) Forked(h *Head) bool {
	return h.Cluster == k.Cluster && (h.Epoch > k.Epoch || k.hasOtherHolder(h))
}

// SameLeader reports whether h has the marked head's epoch and holder. No holder has led both a bucket and a copy of it.
func (k Mark) SameLeader(h *Head) bool {
	return k.Counter != 0 && h.Epoch == k.Epoch && h.Holder == k.Holder
}

// Covers reports whether k's head passes other's Check. A later epoch alone does not show that, since it
// may be a second branch's. A mark does not tell of a recovery, so one from after that may not cover.
func (k Mark) Covers(other Mark) bool {
	return other.Check(&Head{Cluster: k.Cluster, Counter: k.Counter, Epoch: k.Epoch, Holder: k.Holder, Lease: k.Lease, Manifest: Manifest{Tip: k.Tip}}) == nil
}

// hasOtherHolder reports whether h gives the marked epoch to another holder.
func (k Mark) hasOtherHolder(h *Head) bool {
	return k.Counter != 0 && h.Epoch == k.Epoch && h.Holder != k.Holder
}

// Marks are the newest known of each leader's heads. The highest alone would not do: after a rollback
// it may be of the second branch, and hide the first. Methods return new Marks and leave the old intact.
type Marks []Mark

// With returns ks and k.
func (ks Marks) With(k Mark) Marks {
	i := slices.IndexFunc(ks, func(old Mark) bool { return old.Epoch == k.Epoch && old.Holder == k.Holder })
	switch {
	case i < 0:
		return append(slices.Clip(ks), k)
	case ks[i].Counter < k.Counter:
		return slices.Replace(slices.Clone(ks), i, i+1, k)
	}
	return ks
}

// Beyond returns those that h fails.
func (ks Marks) Beyond(h *Head) Marks {
	return slices.DeleteFunc(slices.Clone(ks), func(k Mark) bool { return k.Check(h) == nil })
}

// Check returns the Loss of the first mark that h fails.
func (ks Marks) Check(h *Head) error {
	for _, k := range ks {
		if err := k.Check(h); err != nil {
			return err
		}
	}
	return nil
}

// Encode returns the mark's stored form.
func (k Mark) Encode() []byte { return wrap(k) }

// DecodeMark checks and decodes a stored mark.
func DecodeMark(b []byte) (Mark, error) {
	var k Mark
	if err := unwrap(b, &k); err != nil {
		return Mark{}, fmt.Errorf("mark: %w", err)
	}
	return k, nil
}
