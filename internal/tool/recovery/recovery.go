// Package recovery implements `cairn recover`. It restarts a cluster in which no takeover is
// possible, because too many voters are gone for good or because the bucket has lost its
// newest head. Recovery is the only operation that may lose a confirmed write, so it has two
// steps, with an operator's decision between them: [NewPlan] finds the history that survives,
// and Plan.Apply commits to it.
//
// Neither step can harm a running cluster. NewPlan changes nothing that an ordinary takeover
// would not. Apply replaces the head only if it is still the one that NewPlan saw unchanged
// for longer than a lease, or than an outage lease if a quorum may still be running. See docs/operate/recovery.md.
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

// Options select the cluster, and say how its nodes can reach this process. A node answers
// over a connection that it dials itself.
type Options struct {
	// Cluster is the cluster's id. It is required only if the bucket has no readable head, and
	// has objects of several clusters.
	Cluster uint64
	// Listen is the address at which to accept the nodes' connections. The default is any port
	// on the interface that routes to the nodes.
	Listen string
	// Advertise is the address that the nodes dial. The default is the listening address.
	Advertise string
	TLS       transport.Files
	// LeaderIsDead is the operator's word that the last leader's process has ended. It saves
	// waiting for the cluster's outage lease to run out.
	LeaderIsDead bool
	Logger       *slog.Logger
}

// A Plan describes the history that survives, and can make it the cluster's history.
type Plan interface {
	// String tells an operator what would be kept, and what may be lost.
	String() string
	// Apply carries out the plan, and returns the new head. If it is interrupted, either that
	// head is in place or the cluster is unchanged.
	Apply(context.Context) (head.Head, error)
	// outageLease returns for how long after its last put the old leader may go on confirming
	// writes. It returns 0 if there is no outage lease, or the nodes have shown that it cannot.
	outageLease() time.Duration
}

// A votersPlan recovers a cluster whose head is intact, but too many of whose voters are gone.
type votersPlan struct {
	archive  *archive.Archive
	head     head.Version
	answers  []answer       // sorted by name
	tail     []*entry.Entry // the best log, after the bucket's tip
	tailFrom string         // the node that supplied tail, or empty if it came from uploaded chunks
}

// An answer is one node's reply to a Seal.
type answer struct {
	name string
	protocol.SealReply
}

// NewPlan waits until the leader lease has certainly expired, and then finds the best history
// that survives. It fails with archive.ErrHeadMoved if the cluster has a leader, and with
// ErrNotNeeded if the nodes can take over by themselves.
func NewPlan(ctx context.Context, a *archive.Archive, o Options) (Plan, error) {
	// Wait before asking the nodes, because a node that answers seals the epoch, which would
	// depose a live leader.
	v, cluster, err := awaitLeaseExpiry(ctx, a, o)
	if errors.Is(err, archive.ErrHeadMoved) {
		// A single change of the head may be a dead leader's last put, taking effect late.
		v, cluster, err = awaitLeaseExpiry(ctx, a, o)
	}
	if err != nil {
		return nil, err
	}
	p, err := choosePlan(ctx, a, v, cluster, o)
	if err == nil && p.outageLease() > 0 && !o.LeaderIsDead {
		// A silent head proves nothing yet: a quorum may be running, cut off from the bucket and from here.
		o.Logger.Warn("nodes that are cut off may still be confirming writes under the outage lease. " +
			"To go on at once, make sure that the last leader's process has ended, and pass --leader-is-dead")
		if err := watchHead(ctx, a, v, p.outageLease(), o); err != nil {
			return nil, err
		}
		p, err = choosePlan(ctx, a, v, cluster, o) // more nodes may answer by now
	}
	if err != nil {
		return nil, err
	}
	return p, checkUnmoved(ctx, a, v)
}

// choosePlan makes the plan that suits head v. It must be called after the lease has expired, by
// when every running node has noticed if the head is lost, and has left evidence in the bucket.
func choosePlan(ctx context.Context, a *archive.Archive, v head.Version, cluster uint64, o Options) (Plan, error) {
	switch _, loss := a.CheckedHead(ctx); {
	case head.IsLoss(loss):
		return newRebuildPlan(ctx, a, cluster, v, loss)
	case loss != nil:
		return nil, loss
	case len(v.Voters) == 0:
		return nil, ErrNotNeeded
	}
	return newVotersPlan(ctx, a, v, o)
}

// awaitLeaseExpiry reads the head, which may be intact, damaged or missing, and returns once
// it has stayed unchanged for longer than a lease. It also returns the id of the cluster to
// recover.
func awaitLeaseExpiry(ctx context.Context, a *archive.Archive, o Options) (v head.Version, cluster uint64, err error) {
	v, err = a.CurrentHead(ctx)
	if err != nil && !head.IsLoss(err) {
		return v, 0, err
	}
	cluster, err = chooseCluster(ctx, a, v, o.Cluster)
	if err != nil {
		return v, 0, err
	}
	records, err := a.CurrentNodes(ctx, cluster)
	if err != nil {
		return v, 0, err
	}
	lease := v.Lease
	for _, n := range records {
		lease = max(lease, n.Seen.Lease)
	}
	return v, cluster, watchHead(ctx, a, v, cmp.Or(lease, protocol.DefaultConfig().Lease), o)
}

// watchHead returns nil once the head has stayed v for longer than a lease of that length.
func watchHead(ctx context.Context, a *archive.Archive, v head.Version, lease time.Duration, o Options) (err error) {
	expiry := lease + lease/10 // since clocks' rates differ
	o.Logger.Info("waiting to see that no leader renews the lease", "for", expiry)
	for end := time.Now().Add(expiry); err == nil && time.Now().Before(end); {
		err = wait.Sleep(ctx, min(headPollInterval, time.Until(end)))
		if err == nil {
			err = checkUnmoved(ctx, a, v)
		}
	}
	return err
}

// chooseCluster returns the head's cluster or, if there is no readable head, the only cluster
// in the bucket. If there are several, asked must name one of them.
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

// newVotersPlan seals the head's epoch on the nodes that answer, and fetches the best log,
// from a node or from uploaded chunks.
func newVotersPlan(ctx context.Context, a *archive.Archive, v head.Version, o Options) (Plan, error) {
	p := &votersPlan{archive: a, head: v}
	o.Logger.Info("asking the nodes for their logs")
	peers, err := dialPeers(ctx, a, p.head.Cluster, o)
	if err != nil {
		return nil, err
	}
	defer peers.leave(ctx)
	p.answers, err = peers.seal(ctx, &p.head.Head)
	if err != nil {
		return nil, err
	}
	p.tail, err = a.UploadedTail(ctx, &p.head.Head)
	if err != nil {
		return nil, err
	}
	if best, ok := p.best(); ok {
		p.tail, err = peers.fetch(ctx, best.name, p.head.Tip, best.Last)
		if err != nil {
			return nil, err
		}
		p.tailFrom = best.name
	}
	return p, nil
}

// best chooses a log as a takeover does: of those that pass through the bucket's tip, the one
// that ends highest. It reports false if none is ahead of p.tail.
func (p *votersPlan) best() (best answer, ok bool) {
	best.Last = p.last()
	for _, a := range p.answers {
		if a.HoldsTip && a.Last.Compare(best.Last) > 0 {
			best, ok = a, true
		}
	}
	return best, ok
}

// last returns the last entry that would be kept.
func (p *votersPlan) last() entry.Position {
	if n := len(p.tail); n > 0 {
		return p.tail[n-1].Position
	}
	return p.head.Tip
}

// missing returns the voters that did not answer, or that answered but have lost their logs.
func (p *votersPlan) missing() head.Voters {
	return slices.DeleteFunc(slices.Clone(p.head.Voters), func(v head.Member) bool {
		return slices.ContainsFunc(p.answers, func(a answer) bool { return a.name == v.Name && a.Remembers })
	})
}

// outageLease counts an answer only from the process that the head names, or from a later one on
// its disk. Another process may have been given the name of a node that is merely cut off.
func (p *votersPlan) outageLease() time.Duration {
	h := &p.head
	// A disk that is not trusted may be a restored image of a leader that is still running. And what a
	// disk remembers is the voter of its name, which need not be the process that leads.
	diskIsProof := h.TrustDisks && h.Voters.Contains(h.Holder)
	leaderStopped := slices.ContainsFunc(p.answers, func(a answer) bool {
		return a.name == h.Holder.Name && (a.Led || a.Remembers && diskIsProof)
	})
	if leaderStopped || len(p.missing()) < h.Quorum() {
		return 0
	}
	return h.OutageLease
}

func (p *votersPlan) String() string {
	var s strings.Builder
	h := &p.head
	fmt.Fprintf(&s, "Cluster %x was led by %s in epoch %d. Any %d of the voters %v confirmed a write.\n",
		h.Cluster, h.Holder.Name, h.Epoch, h.Quorum(), h.Voters)
	fmt.Fprintf(&s, "  the bucket reaches revision %d, and was last written at %s\n", h.Tip.Revision, timeText(h.Written))
	for _, a := range p.answers {
		if a.HoldsTip {
			fmt.Fprintf(&s, "  %s answered, and its log reaches revision %d\n", a.name, a.Last.Revision)
		} else {
			fmt.Fprintf(&s, "  %s answered, and has nothing that the bucket lacks\n", a.name)
		}
	}
	for _, v := range h.Voters {
		if !slices.ContainsFunc(p.answers, func(a answer) bool { return a.name == v.Name }) {
			fmt.Fprintf(&s, "  %s did not answer\n", v.Name)
		}
	}

	if p.tailFrom != "" {
		fmt.Fprintf(&s, "Recovery keeps everything through revision %d, written at %s, from the log of %s.\n",
			p.last().Revision, timeText(p.tail[len(p.tail)-1].Wall), p.tailFrom)
	} else {
		fmt.Fprintf(&s, "Recovery keeps everything through revision %d, from the bucket alone.\n", p.last().Revision)
	}
	if missing := p.missing(); len(h.Voters)-len(missing) >= h.Seals() {
		s.WriteString("You do NOT need this: enough voters have their logs. Answer no, and start each voter that did not answer,\n")
		s.WriteString("or an empty node under its --name. That loses nothing, unless a disk is an older copy or has lost its last write.\n")
	} else {
		fmt.Fprintf(&s, "Any later write that only the disks of %v hold is LOST, even if it was confirmed.\n", missing)
		if h.OutageLease > 0 {
			fmt.Fprintf(&s, "Under the outage lease, that may be the writes of up to %v after the bucket was last written.\n", h.OutageLease)
		}
		s.WriteString("If they can be started or reconnected, do that instead.\n")
	}
	s.WriteString(jumpWarning)
	return s.String()
}

const jumpWarning = "The revision jumps far ahead and all history is compacted: watchers must list again.\n"

func timeText(unixMillis int64) string { return time.UnixMilli(unixMillis).UTC().Format(time.RFC3339) }

func (p *votersPlan) Apply(ctx context.Context) (head.Head, error) {
	return p.archive.Recover(ctx, p.head, p.tail)
}
