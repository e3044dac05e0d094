package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// saveTimeout is how long a node that is saving its log is waited
// for. That may be hundreds of megabytes, on a link that all the nodes share.
const saveTimeout = 5 * time.Minute

// ErrLastCopy says that a recovery would destroy data that can still be saved.
var ErrLastCopy = errors.New("running nodes may have the only copy of the data, so nothing was changed")

// A rebuildPlan replaces a head that is missing, damaged or rolled back. It asks no
// node anything: each one that meets such a head saves its log in the bucket.
type rebuildPlan struct {
	archive *archive.Archive
	loss    error
	remains *archive.Survivors
	records []head.Node // of the nodes, as they were just before the remains were found
}

func newRebuildPlan(ctx context.Context, a *archive.Archive, cluster uint64, over head.Version, loss error, o Options) (_ Plan, err error) {
	p := &rebuildPlan{archive: a, loss: loss}
	if err := p.awaitLogs(ctx, cluster); err != nil {
		return nil, err
	}
	if p.remains, err = a.FindSurvivors(ctx, cluster, over); err != nil {
		return nil, fmt.Errorf("%w, and %w%s", loss, err, p.adviceAfter(err))
	}
	if holders, ok := p.lastCopy(); ok && !o.AcceptLoss {
		return nil, fmt.Errorf("%w: %v.\nThe bucket can be rebuilt only through revision %d, and a recovery would make %s start over from there.\n"+
			"Do not stop them. Run `etcdctl snapshot save` against one of them, and `cairn import` the file into an empty prefix: see docs/operate/recovery.md.\n"+
			"If none is running any more, give --accept-loss", ErrLastCopy, loss, p.remains.Last.Revision, holders)
	}
	if err := checkGone(ctx, p.unsaved(p.remains.Logs), "A node saves its log once it can read the head and put objects, and again if it is restarted"); err != nil && !o.AcceptLoss {
		return nil, err
	}
	return p, nil
}

// adviceAfter is for a failure to work out what remains. Nothing shows then that the bucket can do without the nodes.
func (p *rebuildPlan) adviceAfter(err error) (advice string) {
	if errors.As(err, new(*archive.DamageError)) {
		advice = "\nPut a sound copy of that object back, or else move it out of the prefix, and run this again."
	}
	if len(p.records) == 0 || slices.ContainsFunc(p.records, func(n head.Node) bool { return !n.Left }) {
		advice += "\nNodes that are running may have the only copy of the data. Do not stop them before `etcdctl snapshot save` has worked: see docs/operate/recovery.md"
	}
	return advice
}

// lastCopy reports whether nodes may be running with data that the bucket has lost, and says which.
func (p *rebuildPlan) lastCopy() (holders string, ok bool) {
	var halted []string
	for _, n := range p.records {
		if n.Halted && !n.Left {
			halted = append(halted, n.Name)
		}
	}
	gap := p.remains.Lost.Object != ""
	if gap && len(halted) > 0 {
		return fmt.Sprint("the nodes ", halted), true
	}
	// Whatever deleted the objects may have deleted the records too.
	return "any nodes that are running", len(p.records) == 0
}

// awaitLogs waits until the nodes have saved their logs, or seem not to be running.
func (p *rebuildPlan) awaitLogs(ctx context.Context, cluster uint64) (err error) {
	// A node that is still saving its log keeps writing its record.
	var before []head.Node
	for began, changed := time.Now(), time.Now(); time.Since(changed) < answerTimeout && time.Since(began) < saveTimeout; {
		if p.records, err = p.archive.CurrentNodes(ctx, cluster); err != nil {
			return err
		}
		p.records = slices.DeleteFunc(p.records, func(n head.Node) bool { return n.Name == head.Visitor })
		logs, err := p.archive.SavedLogs(ctx, cluster)
		unsaved := p.unsaved(logs)
		if err != nil || len(unsaved) == 0 {
			return err
		}
		if !slices.Equal(unsaved, before) {
			before, changed = unsaved, time.Now()
		}
		if err := wait.Sleep(ctx, askInterval); err != nil {
			return err
		}
	}
	return nil
}

// unsaved returns the records of the nodes that have neither left nor saved one of logs.
func (p *rebuildPlan) unsaved(logs []head.SavedLog) []head.Node {
	return slices.DeleteFunc(slices.Clone(p.records), func(n head.Node) bool {
		return n.Left || slices.ContainsFunc(logs, func(l head.SavedLog) bool {
			// One that is older than the record was saved after an earlier loss.
			return l.Node == n.Name && (l.Seen.Counter >= n.Seen.Counter || l.Last.Compare(n.Seen.Tip) >= 0)
		})
	})
}

// currentLogs returns the saved logs that the rest of the bucket has not overtaken. Any other
// may be from an earlier loss, though its node's record is too old to show that.
func (p *rebuildPlan) currentLogs() []head.SavedLog {
	r := p.remains
	newest := r.Last.Epoch
	for _, n := range p.records {
		newest = max(newest, n.Seen.Epoch)
	}
	for _, l := range r.Logs {
		newest = max(newest, l.Seen.Epoch)
	}
	return slices.DeleteFunc(slices.Clone(r.Logs), func(l head.SavedLog) bool {
		return max(l.Seen.Epoch, l.Last.Epoch) < newest || l.Last.Compare(r.Manifest.Tip) < 0
	})
}

// leftAtTheEnd reports whether a node stopped cleanly, and knew of all that is kept.
func (p *rebuildPlan) leftAtTheEnd() bool {
	return slices.ContainsFunc(p.records, func(n head.Node) bool { return n.Left && n.Seen.Tip == p.remains.Last })
}

func (p *rebuildPlan) String() string {
	var s strings.Builder
	r := p.remains
	fmt.Fprintf(&s, "A new head must be built for cluster %x, because %v.\n", r.Cluster, p.loss)
	fmt.Fprintf(&s, "  the bucket's objects reach revision %d\n", r.Manifest.Tip.Revision)
	for _, l := range r.Logs {
		fmt.Fprintf(&s, "  %s saved its log, which reaches revision %d\n", l.Node, l.Last.Revision)
	}
	current := p.currentLogs()
	var unsaved []string
	for _, n := range p.unsaved(current) {
		if slices.ContainsFunc(r.Logs, func(l head.SavedLog) bool { return l.Node == n.Name }) {
			fmt.Fprintf(&s, "  %s may have saved that at an earlier loss, and have run since\n", n.Name)
		} else {
			fmt.Fprintf(&s, "  %s has saved no log\n", n.Name)
		}
		unsaved = append(unsaved, n.Name)
	}
	source := "the bucket alone"
	if len(r.Tail) > 0 {
		source = "the log of " + r.TailFrom
	}
	fmt.Fprintf(&s, "Recovery keeps everything through revision %d, written at %s, from %s.\n", r.Last.Revision, timeText(r.LastWall), source)
	if r.Lost.Object != "" {
		fmt.Fprintf(&s, "%v, but nothing that survives leads there. The writes between are LOST, even if they were confirmed.\n", r.Lost)
	}
	if r.Superseded.Object != "" {
		fmt.Fprintf(&s, "%v, on a branch that a later leader replaced, which is DROPPED. "+
			"It holds no confirmed write, unless objects from a copy of the bucket have been put here.\n", r.Superseded)
	}
	const startThem = "If they can be started, do that first: each saves its log, and exits.\n"
	switch {
	case len(unsaved) > 0:
		fmt.Fprintf(&s, "Any later write that only the disks of %v hold is LOST, even if it was confirmed.\n%s", unsaved, startThem)
	case len(current) == 0 && !p.leftAtTheEnd():
		s.WriteString("Any later write that only the nodes' disks hold is LOST, even if it was confirmed.\n" + startThem)
	case r.Lost.Object != "": // so it is not all
	default:
		// The bucket cannot prove that nothing has happened since its newest object.
		s.WriteString("That is all that was confirmed, unless nodes have served since they saved their logs or stopped cleanly.\n" +
			"If they have, their later writes are lost: say no, and first start each once more.\n")
	}
	if len(r.Logs) > 0 {
		s.WriteString("The saved logs stay under logs/. They hold keys and values, so delete them once you are content.\n")
	}
	s.WriteString(jumpWarning)
	return s.String()
}

func (p *rebuildPlan) Apply(ctx context.Context) (head.Head, error) {
	defaults := protocol.DefaultConfig()
	return p.archive.Rebuild(ctx, p.remains, defaults.Bootstrap(p.remains.Cluster, 0))
}
