// Package recovery lets a cluster go on when no takeover is possible, because
// too many voters are gone for good or the bucket has lost its newest head. It is
// the one operation that may lose a confirmed write, so it comes in two steps with
// an operator between them: Survey finds what survives, and Plan.Carry commits to it.
//
// Neither step can harm a cluster that is alive. Survey changes nothing that a
// takeover would not, and Carry replaces only the very head that Survey saw
// standing still for longer than its lease. See docs/operate/recovery.md.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/replication/transport"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// headPollInterval is how often the head is read while its lease runs out.
const headPollInterval = 500 * time.Millisecond

// ErrNotNeeded says that nodes can take over by themselves, and lose nothing.
var ErrNotNeeded = errors.New("there is nothing to recover: every confirmed write is in the bucket, and any node that starts will take over")

// ErrNeedless says that the nodes which are left can go on without a recovery.
var ErrNeedless = errors.New("enough voters have their disks, so no recovery is needed, and nothing was changed")

// Options say which cluster is meant, and how its nodes are reached. They answer by dialling back.
type Options struct {
	// Cluster may be 0 unless the bucket has no head, and objects of several clusters.
	Cluster uint64
	// AcceptLoss goes on even where there seems to be a way that loses less.
	AcceptLoss bool
	// Listen is by default any port, at the address that faces the nodes.
	Listen string
	// Advertise is by default the address listened at.
	Advertise string
	TLS       transport.Files
	Logger    *slog.Logger
}

// A Plan is what survives of a cluster.
type Plan interface {
	// String tells an operator what would be kept, and what may be lost.
	String() string
	// Apply carries out the plan, and returns the head from which nodes go on. If it
	// is interrupted, either that head is in place or nothing has changed.
	Apply(context.Context) (head.Head, error)
}

// A votersPlan goes on from a sound head, without the voters that it names.
type votersPlan struct {
	archive  *archive.Archive
	head     head.Version
	asked    []head.Node
	answers  []answer       // sorted by name
	tail     []*entry.Entry // the best log, after the bucket's tip
	tailFrom string         // the node whose log that is, or empty for chunks that no head names
	epoch    entry.Epoch    // the highest in any log
	dropped  []droppedLog
	unread   error // why there may be more of those

	acceptLoss bool
}

type answer struct {
	name string
	protocol.SealReply
}

// NewPlan waits until the leader lease has surely lapsed, and then gathers the best
// history that survives. It fails with archive.ErrHeadMoved if the cluster has a leader.
func NewPlan(ctx context.Context, a *archive.Archive, o Options) (Plan, error) {
	// Waiting comes before asking the nodes, since to answer is to seal the leader's epoch.
	v, cluster, err := awaitLeaseExpiry(ctx, a, o)
	if errors.Is(err, archive.ErrHeadMoved) {
		// One move may be a dead leader's last put, landing late.
		v, cluster, err = awaitLeaseExpiry(ctx, a, o)
	}
	if err != nil {
		return nil, err
	}
	// By now any node that is running has noticed if the head is lost, and has said so.
	var p Plan
	switch _, loss := a.CheckedHead(ctx); {
	case head.IsLoss(loss):
		p, err = newRebuildPlan(ctx, a, cluster, v, loss, o)
	case loss != nil:
		return nil, loss
	case len(v.Voters) == 0:
		return nil, ErrNotNeeded
	default:
		p, err = newVotersPlan(ctx, a, v, o)
	}
	if err != nil {
		return nil, err
	}
	return p, checkUnmoved(ctx, a, v)
}

// awaitLeaseExpiry reads the head, whether it is sound, damaged or missing, and returns once
// it has stayed so for longer than a lease. It also says which cluster is to be recovered.
func awaitLeaseExpiry(ctx context.Context, a *archive.Archive, o Options) (v head.Version, cluster uint64, err error) {
	if v, err = a.CurrentHead(ctx); err != nil && !head.IsLoss(err) {
		return v, 0, err
	}
	if cluster, err = chooseCluster(ctx, a, v, o.Cluster); err != nil {
		return v, 0, err
	}
	if v.Counter == 0 {
		if err := a.CheckFormat(ctx, cluster); err != nil {
			return v, 0, err
		}
	}
	records, err := a.CurrentNodes(ctx, cluster)
	if err != nil {
		return v, 0, err
	}
	lease := v.Lease
	for _, n := range records {
		lease = max(lease, n.Seen.Lease)
	}
	lease = cmp.Or(lease, protocol.DefaultConfig().Lease)
	lapse := lease + lease/10 // since clocks' rates differ
	o.Logger.Info("waiting to see that no leader renews the lease", "for", lapse)
	for end := time.Now().Add(lapse); err == nil && time.Now().Before(end); {
		if err = wait.Sleep(ctx, min(headPollInterval, time.Until(end))); err == nil {
			err = checkUnmoved(ctx, a, v)
		}
	}
	return v, cluster, err
}

// chooseCluster returns the head's cluster or, without a head, the only one in the
// bucket. It chooses among several only as the operator has asked.
func chooseCluster(ctx context.Context, a *archive.Archive, v head.Version, asked uint64) (uint64, error) {
	if v.Cluster != 0 {
		if asked != 0 && asked != v.Cluster {
			return 0, fmt.Errorf("the head is of cluster %x, not %x: stop that cluster's nodes, and move its head out of the prefix", v.Cluster, asked)
		}
		return v.Cluster, nil
	}
	clusters, err := a.Clusters(ctx)
	switch {
	case err != nil:
		return 0, err
	case len(clusters) == 0:
		return 0, archive.ErrNoCluster
	case asked == 0 && len(clusters) == 1:
		return clusters[0], nil
	case slices.Contains(clusters, asked):
		return asked, nil
	}
	return 0, fmt.Errorf("the prefix has no sound head, and holds objects of the clusters %x: name one with --cluster. A node logs its cluster's id as it starts", clusters)
}

// checkUnmoved returns archive.ErrHeadMoved unless the head is still v.
func checkUnmoved(ctx context.Context, a *archive.Archive, v head.Version) error {
	now, err := a.CurrentHead(ctx)
	switch {
	case err != nil && !head.IsLoss(err):
		return err
	case now.ETag != v.ETag:
		return fmt.Errorf("%w: the head has moved, and names %q as the holder of epoch %d", archive.ErrHeadMoved, now.Holder.Name, now.Epoch)
	}
	return nil
}

func newVotersPlan(ctx context.Context, a *archive.Archive, v head.Version, o Options) (Plan, error) {
	p := &votersPlan{archive: a, head: v, acceptLoss: o.AcceptLoss}
	o.Logger.Info("asking the nodes for their logs")
	m, err := dialPeers(ctx, a, p.head.Cluster, o)
	if err != nil {
		return nil, err
	}
	defer m.leave(ctx)
	p.asked = m.nodes
	if p.answers, err = m.seal(ctx, &p.head.Head); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkGone(ctx, p.unanswered(p.asked), unansweredAdvice), p.checkNeeded()); err != nil && !o.AcceptLoss {
		return nil, err
	}
	if err := p.chooseTail(ctx, m.fetch); err != nil {
		return nil, err
	}
	if err := p.checkNothingDropped(ctx, m.fetch); err != nil && !o.AcceptLoss {
		return nil, err
	}
	return p, nil
}

const unansweredAdvice = "Try again once no other `cairn recover` is running. To answer, a node must be of this build, " +
	"reach the bucket, have lost its leader, and be able to dial this command back"

// checkStillGone returns ErrUnheard if a node has started, or has shown its new address, since they were asked.
func (p *votersPlan) checkStillGone(ctx context.Context) error {
	if err := checkUnmoved(ctx, p.archive, p.head); err != nil {
		return err
	}
	nodes, err := nodesToAsk(ctx, p.archive, p.head.Cluster)
	if err != nil {
		return err
	}
	return checkGone(ctx, p.unanswered(nodes), "They have appeared since this plan was made, so run the command again")
}

// unanswered returns those of the nodes that have not answered.
func (p *votersPlan) unanswered(nodes []head.Node) []head.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n head.Node) bool {
		return slices.ContainsFunc(p.answers, func(a answer) bool { return a.name == n.Name })
	})
}

// checkNeeded returns ErrNeedless if a takeover lacks only an answer under each voter's name.
func (p *votersPlan) checkNeeded() error {
	silent := p.silent()
	if len(silent) == 0 || len(p.head.Voters)-len(p.missing()) < p.head.Seals() {
		return nil
	}
	return fmt.Errorf("%w. Start a node with an empty data directory under the --name of each of %v, on any machine. "+
		"The cluster then goes on by itself, and loses nothing. If that cannot be done, give --accept-loss", ErrNeedless, silent)
}

// silent returns the voters under whose names no node has answered.
func (p *votersPlan) silent() head.Voters {
	return slices.DeleteFunc(slices.Clone(p.head.Voters), func(v head.Member) bool {
		return slices.ContainsFunc(p.answers, func(a answer) bool { return a.name == v.Name })
	})
}

// silentLearners returns the other nodes that were asked in vain. One may have more than any voter that is left.
func (p *votersPlan) silentLearners() (learners head.Voters) {
	for _, n := range p.unanswered(p.asked) {
		if !p.head.Voters.Names(n.Name) {
			learners = append(learners, n.Member)
		}
	}
	return learners
}

// last returns the last entry that would be kept.
func (p *votersPlan) last() entry.Position { return p.end(p.tail) }

// missing returns the voters whose logs are unaccounted for.
func (p *votersPlan) missing() head.Voters {
	return slices.DeleteFunc(slices.Clone(p.head.Voters), func(v head.Member) bool {
		return slices.ContainsFunc(p.answers, func(a answer) bool { return a.name == v.Name && a.Remembers })
	})
}

func (p *votersPlan) String() string {
	var s strings.Builder
	h := &p.head
	fmt.Fprintf(&s, "Cluster %x was led by %s in epoch %d. Any %d of the voters %v confirmed a write.\n",
		h.Cluster, h.Holder.Name, h.Epoch, h.Quorum, h.Voters)
	fmt.Fprintf(&s, "  the bucket reaches revision %d, and was last written at %s\n", h.Tip.Revision, timeText(h.Written))
	for _, a := range p.answers {
		if a.HoldsTip {
			fmt.Fprintf(&s, "  %s answered, and its log reaches revision %d\n", a.name, a.Last.Revision)
		} else {
			fmt.Fprintf(&s, "  %s answered, and has nothing that the bucket lacks\n", a.name)
		}
	}
	for _, v := range append(p.silent(), p.silentLearners()...) {
		fmt.Fprintf(&s, "  %s did not answer\n", v.Name)
	}

	if p.tailFrom != "" {
		fmt.Fprintf(&s, "Recovery keeps everything through revision %d, written at %s, from the log of %s.\n",
			p.last().Revision, timeText(p.tail[len(p.tail)-1].Wall), p.tailFrom)
	} else {
		fmt.Fprintf(&s, "Recovery keeps everything through revision %d, from the bucket alone.\n", p.last().Revision)
	}
	for _, d := range p.dropped {
		fmt.Fprintf(&s, "Another branch reaches revision %d in %s, and is LOST. It holds no confirmed write, unless an older head has been put back.\n",
			d.last.Revision, sourceText(d.from))
	}
	if p.unread != nil {
		fmt.Fprintf(&s, "Not every other log could be read, and any other branch is LOST: %v.\n", p.unread)
	}
	fmt.Fprintf(&s, "Any later write that only the disks of %v hold is LOST, even if it was confirmed.\n", append(p.missing(), p.silentLearners()...))
	s.WriteString("If they can be started or reconnected, do that instead.\n")
	s.WriteString(jumpWarning)
	return s.String()
}

const jumpWarning = "The revision jumps far ahead and all history is compacted: watchers must list again.\n"

func timeText(unixMillis int64) string { return time.UnixMilli(unixMillis).UTC().Format(time.RFC3339) }

func (p *votersPlan) Apply(ctx context.Context) (head.Head, error) {
	if !p.acceptLoss {
		if err := p.checkStillGone(ctx); err != nil {
			return head.Head{}, err
		}
	}
	over := p.head
	over.Epoch = max(over.Epoch, p.epoch) // the recovery must outrank a log that was passed over too
	h, err := p.archive.Recover(ctx, over, p.tail)
	if errors.As(err, new(*archive.DamageError)) {
		err = fmt.Errorf("%w: %w.\n%s", ErrLastCopy, err, damageAdvice)
	}
	return h, err
}

const damageAdvice = "Do not stop any node. Put that object back, and try again. If that cannot be done, move the head out of the prefix, " +
	"so that the nodes halt, and run `etcdctl snapshot save` against one of them: see docs/operate/recovery.md"
