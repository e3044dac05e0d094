// Package recovery lets a cluster go on when no takeover is possible, because
// too many voters are gone for good or the bucket has lost its newest head. It is
// the one operation that may lose a confirmed write, so it comes in two steps with
// an operator between them: NewPlan finds what survives, and Plan.Apply commits to it.
//
// It reads only the bucket, and never takes silence for death. Every node must have
// stopped cleanly, have saved a current log, or be named by the operator (roll.go).
//
// NewPlan writes nothing, and Apply replaces only the very head that NewPlan saw
// standing still for longer than its lease. See docs/operate/recovery.md.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

var (
	// ErrNotNeeded says that nodes can take over by themselves, and lose nothing.
	ErrNotNeeded = errors.New("there is nothing to recover: every confirmed write is in the bucket, and any node that starts will take over")
	// ErrNeedless says that the nodes which are left can go on without a recovery.
	ErrNeedless = errors.New("enough voters have their disks, so no recovery is needed, and nothing was changed")
	// ErrLastCopy says that a recovery would destroy data that can still be saved.
	ErrLastCopy = errors.New("running nodes may have the only copy of the data, so nothing was changed")
	// ErrLoss says that a recovery may lose writes that the operator has not given up.
	ErrLoss = errors.New("confirmed writes may be missing, so nothing was changed")
	// ErrStale says that a plan no longer accounts for every node.
	ErrStale = errors.New("since this plan was made, so nothing was changed: run the command again")
)

// Options say which cluster is meant, and what the operator is willing to lose.
type Options struct {
	// Cluster may be 0 unless the bucket has no head, and objects of several clusters.
	Cluster uint64
	// GiveUp names the nodes that are gone for good. Any log that one has saved is used all the same.
	GiveUp []string
	// AcceptLoss goes on even where there seems to be a way that loses less, or writes may be missing. It gives up no node.
	AcceptLoss bool
	// AssumeStopped does not wait for the outage lease of the nodes that are given up.
	AssumeStopped bool
	// AcceptStaleReads waits for that, but not for their read lease.
	AcceptStaleReads bool
	Logger           *slog.Logger
}

// A Plan is what survives of a cluster.
type Plan struct {
	archive *archive.Archive
	cluster uint64
	head    head.Version // that is to be replaced
	// backed is that head, with the backlog that nodes have saved from their disks.
	backed   head.Version
	accepted string // the risk that the operator takes by not waiting
	roll     roll
	choice
	// If the head is not the newest, loss says why, and survivors stand in for it. Otherwise they tell only of a gap.
	loss      error
	survivors rebuild.Survivors
	beyond    []rebuild.Piece // what is sound after a hole in every backlog
	// endsImport says that the history which is kept lacks a live import's switch.
	endsImport bool
}

// NewPlan waits until the leader lease has surely lapsed, and then gathers the best history that survives.
// It fails with archive.ErrHeadMoved if the cluster has a leader, and with an UnheardError if a node is not accounted for.
func NewPlan(ctx context.Context, a *archive.Archive, o Options) (*Plan, error) {
	v, cluster, err := awaitLeaseExpiry(ctx, a, o)
	if errors.Is(err, archive.ErrHeadMoved) {
		// One move may be a dead leader's last put, landing late.
		v, cluster, err = awaitLeaseExpiry(ctx, a, o)
	}
	if err != nil {
		return nil, err
	}
	// By now any node that is running has noticed if the head is lost, and has said so.
	_, loss := a.CheckedHead(ctx)
	switch {
	case loss != nil && !head.IsLoss(loss):
		return nil, loss
	case loss == nil && len(v.Voters) == 0:
		return nil, ErrNotNeeded
	}
	p := &Plan{archive: a, cluster: cluster, head: v, loss: loss, roll: roll{head: &v.Head, sound: loss == nil, kept: v.Tip}}
	o.Logger.Info("looking for the logs that the nodes have saved")
	if err := p.roll.await(ctx, a, cluster); err != nil {
		return nil, err
	}
	if err := p.roll.checkRelease(v.Earlier, o.GiveUp); err != nil {
		return nil, err
	}
	if err := p.findHistory(ctx, o); err != nil {
		return nil, err
	}
	p.roll.kept = p.kept.Last()
	if err := checkUnmoved(ctx, a, v); err != nil {
		return nil, err
	}
	if err := p.checkNoBetterWay(); err != nil && !o.AcceptLoss {
		return nil, err
	}
	if err := p.roll.checkGivenUp(o.GiveUp); err != nil {
		return nil, err
	}
	if err := p.checkNoOtherLoss(); err != nil && !o.AcceptLoss {
		return nil, err
	}
	if err := p.checkImport(ctx, o); err != nil {
		return nil, err
	}
	if err := p.awaitOutageLease(ctx, o); err != nil {
		return nil, err
	}
	return p, nil
}

// findHistory goes on from the head if that is sound, and otherwise follows the checksum chain through the objects.
func (p *Plan) findHistory(ctx context.Context, o Options) error {
	if p.loss == nil {
		m, err := rebuild.WithBacklog(ctx, p.archive, &p.head.Head, p.roll.logs)
		if err != nil {
			return err
		}
		p.backed = p.head
		p.backed.Manifest = m
		tails, err := rebuild.Tails(ctx, p.archive, &p.backed.Head, p.roll.logs)
		p.choice = choose(&p.backed.Head, tails)
		for _, l := range p.roll.logs {
			reached := slices.ContainsFunc(tails, func(t rebuild.Tail) bool { return t.Holds(l.Last) })
			if !reached && l.Base.Index > m.Tip.Index && l.Last.Compare(p.kept.Last()) > 0 && l.Last.Compare(p.survivors.Lost.At) > 0 {
				p.survivors.Lost, p.survivors.Stranded = rebuild.Trace{Object: archive.SavedLogName(l), At: l.Last}, true
			}
		}
		if err == nil && p.survivors.Stranded {
			p.beyond, err = rebuild.PiecesBetween(ctx, p.archive, &p.head.Head, p.roll.logs, p.kept.Last(), p.survivors.Lost.At)
		}
		return err
	}
	s, err := rebuild.FindSurvivors(ctx, p.archive, p.cluster, p.head)
	if accepted := o.AcceptLoss && errors.Is(err, rebuild.ErrUnread); err != nil && !accepted {
		return fmt.Errorf("%w, and %w%s", p.loss, err, p.adviceAfter(err))
	}
	p.survivors, p.kept = *s, rebuild.Tail{After: s.Manifest.Tip, Entries: s.Tail, From: s.TailFrom}
	p.roll.logs, p.roll.objects, p.roll.epoch = s.Logs, s.Manifest.Tip, s.Last.Epoch
	p.roll.doubtRecords()
	return nil
}

// adviceAfter is for a failure to work out what remains. Nothing shows then that the bucket can do without the nodes.
func (p *Plan) adviceAfter(err error) (advice string) {
	if errors.As(err, new(*archive.DamageError)) {
		advice = "\nPut a sound copy of that object back, or else move it out of the prefix, and run this again."
	}
	if errors.Is(err, rebuild.ErrUnread) {
		advice = "\nAdd that key at the end of --encryption-key-file, and run this again. " +
			"If it is gone, give --accept-loss: the object holds no confirmed write that others lack, unless an older head has been put back."
	}
	if len(p.roll.records) == 0 || slices.ContainsFunc(p.roll.records, func(n head.Node) bool { return !n.Left }) {
		advice += "\nNodes that are running may have the only copy of the data. Do not stop them before `etcdctl snapshot save` has worked: see docs/operate/recovery.md"
	}
	return advice
}

// hasGap reports whether the bucket has a trace of entries to which nothing that survives leads.
func (p *Plan) hasGap() bool { return p.survivors.Lost.Object != "" }

// endIsProved reports whether some node shows that nothing was confirmed after what is kept.
func (p *Plan) endIsProved() bool {
	return slices.ContainsFunc(p.roll.logs, p.roll.isCurrent) ||
		slices.ContainsFunc(p.roll.records, func(n head.Node) bool { return n.Left && n.Seen.Tip == p.kept.Last() })
}

// checkNoOtherLoss fails if confirmed writes may be lost besides those of the nodes that are given up.
func (p *Plan) checkNoOtherLoss() error {
	if saving := p.roll.stillSaving(); len(saving) > 0 {
		return fmt.Errorf("%w: the nodes %v have started, and have yet to save their logs.\n"+
			"Run this again once each has logged `saved the log in the bucket`. If they never will, give --accept-loss", ErrLoss, saving)
	}
	var why string
	switch noneGivenUp := p.roll.lacksOnlyGuests(); {
	case p.survivors.Stranded || p.hasGap() && noneGivenUp:
		why = fmt.Sprintf("%v, but nothing that survives leads there", p.survivors.Lost)
		if len(p.beyond) > 0 {
			why += ". It would then skip the entries that are lost, and add the sound ones after them"
		}
	case noneGivenUp && !p.endIsProved():
		why = "no node has shown that the history ends there"
	default:
		return nil
	}
	return fmt.Errorf("%w. A recovery would end at revision %d: %s.\n"+
		"Put back any objects that were deleted, restart every node that you still have with its disk, so that it saves its log anew, and run this again. If that cannot be done, give --accept-loss",
		ErrLoss, p.kept.Last().Revision, why)
}

// checkNoBetterWay fails if there seems to be a way that loses less.
func (p *Plan) checkNoBetterWay() error {
	if p.loss == nil {
		return cmp.Or(p.roll.checkNeeded(), p.choice.check())
	}
	var halted []string
	for _, n := range p.roll.records {
		if n.Halted && !n.Left {
			halted = append(halted, n.Name)
		}
	}
	var holders string
	switch {
	case p.hasGap() && len(halted) > 0:
		holders = fmt.Sprint("the nodes ", halted)
	case len(p.roll.records) == 0: // whatever deleted the records may have deleted objects too
		holders = "any nodes that are running"
	default:
		return nil
	}
	return fmt.Errorf("%w: %v.\nThe bucket can be rebuilt only through revision %d, and a recovery would make %s start over from there.\n"+
		"Do not stop them. Run `etcdctl snapshot save` against one of them, and `cairn import` the file into an empty prefix: see docs/operate/recovery.md.\n"+
		"If none is running any more, give --accept-loss", ErrLastCopy, p.loss, p.kept.Last().Revision, holders)
}

// Apply carries out the plan, and returns the head from which nodes go on. If it
// is interrupted, either that head is in place or nothing has changed.
func (p *Plan) Apply(ctx context.Context) (head.Head, error) {
	if err := cmp.Or(checkUnmoved(ctx, p.archive, p.head), p.roll.checkUnchanged(ctx, p.archive, p.cluster)); err != nil {
		return head.Head{}, err
	}
	if p.loss != nil {
		defaults := protocol.DefaultConfig()
		return rebuild.Head(ctx, p.archive, &p.survivors, defaults.Bootstrap(p.cluster, 0))
	}
	over := p.backed
	over.Epoch = max(over.Epoch, p.epoch) // the recovery must outrank a log that was passed over too
	h, err := rebuild.Recover(ctx, p.archive, over, p.kept.Entries, p.beyond...)
	if errors.As(err, new(*archive.DamageError)) {
		err = fmt.Errorf("%w: %w.\n%s", ErrLastCopy, err, damageAdvice)
	}
	return h, err
}

const damageAdvice = "Do not stop any node. Put that object back, and try again. If that cannot be done, move the head out of the prefix, " +
	"so that the nodes halt, and run `etcdctl snapshot save` against one of them: see docs/operate/recovery.md"
