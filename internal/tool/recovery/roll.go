package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	// quietTimeout is long enough for a node that started with the command to begin to save its log.
	quietTimeout = 8 * time.Second
	// saveTimeout is how long a node that is saving its log is waited
	// for. That may be hundreds of megabytes, on a link that all the nodes share.
	saveTimeout      = 5 * time.Minute
	rollPollInterval = time.Second
)

// An UnheardError names nodes that may hold confirmed writes, have saved no current log, and have not been given up.
type UnheardError struct{ Nodes []string }

func (e *UnheardError) Error() string {
	return fmt.Sprintf("the nodes %v have saved no current log, and may have confirmed writes, so nothing was changed.\n"+
		"Start each one that you still have, with its disk, let it reach the bucket, and run this again", e.Nodes)
}

// A roll is what the bucket says of the nodes.
type roll struct {
	head    *head.Head // the one that is there, which may be older than the newest, or zero
	sound   bool       // it is the newest
	listed  []string   // the names that have a record, readable or not
	records []head.Node
	logs    []head.SavedLog
	// If the head is not sound, objects is how far the chunks and snapshots reach, and epoch the latest in any log.
	objects entry.Position
	epoch   entry.Epoch
	// outlasted says that records were still changing when await ran out of time.
	outlasted bool
	// kept is how far a recovery is known to reach. A node that has left with more on its disk is not accounted for.
	kept entry.Position
}

func (r *roll) read(ctx context.Context, a *archive.Archive, cluster uint64) error {
	prefix := objname.Folder(objname.NodesPrefix, cluster)
	objects, err := a.List(ctx, prefix)
	if err != nil {
		return err
	}
	r.listed = nil
	for _, o := range objects {
		if name := o.Name[len(prefix):]; head.IsName(name) {
			r.listed = append(r.listed, name)
		}
	}
	if r.records, err = a.CurrentNodes(ctx, cluster); err != nil {
		return err
	}
	r.records = slices.DeleteFunc(r.records, func(n head.Node) bool { return n.Name == head.Visitor })
	r.logs, err = a.SavedLogs(ctx, cluster)
	r.doubtRecords()
	return err
}

// await reads the roll until every node is accounted for, or the rest seem not to be
// saving their logs. It only spares the operator a second run: no node is given up by it.
func (r *roll) await(ctx context.Context, a *archive.Archive, cluster uint64) error {
	var before []head.Node
	for began, changed := time.Now(), time.Now(); time.Since(changed) < quietTimeout; {
		if err := r.read(ctx, a, cluster); err != nil {
			return err
		}
		var awaited []head.Node
		for _, name := range r.unheard() {
			awaited = append(awaited, r.record(name))
		}
		for _, n := range r.records {
			// Its log may turn out to lag the objects, and then counts only once its record vouches for it.
			if !r.sound && n.Halted && !n.Left && n.Saved == (entry.Position{}) {
				awaited = append(awaited, n)
			}
		}
		if len(awaited) == 0 {
			return nil
		}
		if !slices.EqualFunc(awaited, before, func(x, y head.Node) bool { return x.Member == y.Member && x.Serial == y.Serial }) {
			if before, changed = awaited, time.Now(); time.Since(began) >= saveTimeout {
				r.outlasted = true
				return nil
			}
		}
		if err := wait.Sleep(ctx, rollPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// record returns the zero Node if there is none of that name.
func (r *roll) record(name string) head.Node {
	if i := slices.IndexFunc(r.records, func(n head.Node) bool { return n.Name == name }); i >= 0 {
		return r.records[i]
	}
	return head.Node{}
}

// names returns every node of which there is a trace, in order. A learner may have more than any voter that is left.
func (r *roll) names() []string {
	names, newest := slices.Clone(r.listed), r.head.Mark()
	for _, n := range r.records {
		names = append(names, n.Name)
	}
	for _, l := range r.logs {
		names = append(names, l.Node)
	}
	for i, k := range r.marks() {
		if i == 0 || !r.sound {
			names = append(names, k.VoterNames()...)
		}
		if k.Epoch > newest.Epoch {
			newest = k
		}
	}
	if newest.Holder.Name != "" {
		names = append(names, newest.Holder.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// unheard returns the nodes that may hold entries which the bucket lacks.
func (r *roll) unheard() []string {
	return slices.DeleteFunc(r.names(), func(name string) bool {
		n := r.record(name)
		// A node that an earlier recovery gave up would have written its record before it took in anything more.
		unread := n.Name == "" && slices.Contains(r.listed, name)
		idle := r.leftWithNothing(n) || r.sound && !unread && n.Seen.Epoch < r.head.Recovered
		return idle && !(r.sound && r.head.Voters.Names(name)) ||
			slices.ContainsFunc(r.logs, func(l head.SavedLog) bool { return l.Node == name && r.isCurrent(l) })
	})
}

// leftWithNothing reports whether a node has stopped cleanly, and can have no entry that a recovery lacks.
func (r *roll) leftWithNothing(n head.Node) bool {
	// A guest writes no record. But it needs a cluster that runs.
	mayBeGuest := n.HasPass && slices.ContainsFunc(r.records, func(other head.Node) bool { return !other.Left })
	return !mayBeGuest && r.heldNoMoreAsItLeft(n)
}

func (r *roll) heldNoMoreAsItLeft(n head.Node) bool {
	return n.Left && (n.Holds.Compare(n.Seen.Tip) <= 0 || n.Holds.Compare(r.kept) <= 0)
}

// lacksOnlyGuests reports whether every unheard node has left cleanly. A guest uploads nothing, so to give one up explains no gap.
func (r *roll) lacksOnlyGuests() bool {
	return !slices.ContainsFunc(r.unheard(), func(name string) bool { return !r.heldNoMoreAsItLeft(r.record(name)) })
}

// isCurrent reports whether l has all that its node holds.
func (r *roll) isCurrent(l head.SavedLog) bool {
	if l.Partial || l.Sealed && r.outgrown(l) {
		return false
	}
	if r.sound {
		// An empty node under a voter's name says nothing of that voter's disk.
		voters := r.head.Voters
		return r.sealedThisHead(l) && (!voters.Names(l.Node) || voters.Contains(head.Member{Name: l.Node, Incarnation: l.Process}))
	}
	n := r.record(l.Node)
	if r.vouches(l) {
		// The node may have lagged. But if all did, the cluster has run since, and the records have been put back.
		return slices.ContainsFunc(r.logs, r.reachesObjects) && slices.ContainsFunc(r.logs, r.knowsLastEpoch)
	}
	ranSince := l.Seen.Counter < n.Seen.Counter && (l.Sealed || l.Last.Compare(n.Seen.Tip) < 0)
	return !ranSince && r.reachesObjects(l) && r.knowsLastEpoch(l)
}

// stillSaving returns the unheard nodes that seem to be at work on their logs. A voter with a damaged disk is never
// heard, and its uploads may hold up its record. So it counts from its start until it has saved all that it has.
func (r *roll) stillSaving() []string {
	return slices.DeleteFunc(r.unheard(), func(name string) bool {
		n := r.record(name)
		restarted := r.sound && r.head.Voters.Names(name) && !r.head.Voters.Contains(n.Member) && !n.Left
		done := slices.ContainsFunc(r.logs, func(l head.SavedLog) bool { return l.Node == name && r.sealedThisHead(l) && !r.outgrown(l) })
		return !r.outlasted && (!restarted || done || n.Holds.Compare(r.kept) <= 0)
	})
}

// outgrown reports whether l's node has taken in more since it sealed l, or has restarted and so may have.
func (r *roll) outgrown(l head.SavedLog) bool {
	n := r.record(l.Node)
	if l.By == 0 || n.Incarnation == 0 {
		return false
	}
	return l.By != n.Incarnation || !slices.ContainsFunc(r.logs, func(other head.SavedLog) bool {
		return other.Node == l.Node && other.By == l.By && other.Last.Compare(n.Holds) >= 0
	})
}

// vouches reports whether the process in the node's record had ended when l was saved, or has been halted ever since.
func (r *roll) vouches(l head.SavedLog) bool {
	n := r.record(l.Node)
	return n.Halted && n.Saved == l.Last || !l.Sealed && l.Process != 0 && l.Process == n.Incarnation
}

func (r *roll) sealedThisHead(l head.SavedLog) bool {
	return l.Sealed && !l.Partial && l.Seen.Counter == r.head.Counter && l.Seen.SameLeader(r.head)
}

func (r *roll) reachesObjects(l head.SavedLog) bool { return l.Last.Compare(r.objects) >= 0 }

func (r *roll) knowsLastEpoch(l head.SavedLog) bool {
	epoch := max(l.Seen.Epoch, l.Last.Epoch)
	if r.vouches(l) {
		epoch = max(epoch, r.record(l.Node).Seen.Epoch)
	}
	return epoch >= r.epoch &&
		!slices.ContainsFunc(r.records, func(n head.Node) bool { return n.Seen.Epoch > epoch }) &&
		!slices.ContainsFunc(r.logs, func(other head.SavedLog) bool { return other.Seen.Epoch > epoch })
}

// checkNeeded returns ErrNeedless if a takeover lacks only an answer under each voter's name.
func (r *roll) checkNeeded() error {
	var silent []string
	disks, unheard := 0, r.unheard()
	for _, v := range r.head.Voters {
		if !slices.Contains(unheard, v.Name) {
			disks++
		} else if !slices.ContainsFunc(r.logs, func(l head.SavedLog) bool { return l.Node == v.Name && r.sealedThisHead(l) }) {
			silent = append(silent, v.Name)
		}
	}
	if len(silent) == 0 || disks < r.head.Seals() {
		return nil
	}
	return fmt.Errorf("%w. Start a node with an empty data directory under the --name of each of %v, on any machine. "+
		"The cluster then goes on by itself, and loses nothing. If that cannot be done, give --accept-loss", ErrNeedless, silent)
}

// checkGivenUp fails unless the operator has named every node that is unheard, and only nodes that there are.
func (r *roll) checkGivenUp(named []string) error {
	for _, name := range named {
		if !slices.Contains(r.names(), name) {
			return fmt.Errorf("--give-up: the cluster has no node %q, so nothing was changed. Its nodes are %v", name, r.names())
		}
	}
	if rest := slices.DeleteFunc(r.unheard(), func(name string) bool { return slices.Contains(named, name) }); len(rest) > 0 {
		return &UnheardError{rest}
	}
	return nil
}

// checkRelease fails if a node runs v0.4.0 or earlier, which could not read the new head. Only such a node's record has no flush interval.
// earlier says that such a release has stored the head.
func (r *roll) checkRelease(earlier bool, givenUp []string) error {
	for _, n := range r.records {
		waits := n.Halted || earlier && slices.ContainsFunc(r.logs, func(l head.SavedLog) bool { return l.Node == n.Name && r.sealedThisHead(l) })
		if waits && n.FlushInterval == 0 && !n.Left && !slices.Contains(givenUp, n.Name) {
			return fmt.Errorf("%s runs an earlier release, which cannot read a head that this one writes, so nothing was changed. "+
				"Run that release's `cairn recover`. Or, to upgrade now, restart the nodes with this binary first, and give up any that does not start", n.Name)
		}
	}
	return nil
}

// checkUnchanged returns ErrStale if a node has saved a log since r was read, or an unheard one has started.
func (r *roll) checkUnchanged(ctx context.Context, a *archive.Archive, cluster uint64) error {
	now := *r
	if err := now.read(ctx, a, cluster); err != nil {
		return err
	}
	for _, l := range now.logs {
		if !slices.ContainsFunc(r.logs, func(old head.SavedLog) bool { return old.Node == l.Node && old.Last == l.Last }) {
			return fmt.Errorf("%s has saved its log %w", l.Node, ErrStale)
		}
	}
	for _, name := range now.unheard() {
		if now.record(name).Member != r.record(name).Member || !slices.Contains(r.unheard(), name) {
			return fmt.Errorf("%s has run %w", name, ErrStale)
		}
	}
	return nil
}
