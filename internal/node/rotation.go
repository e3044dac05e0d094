package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// The leader changes the cluster's encryption key in two amendments of the head. Once every node's file begins with the same
// new key, the head names both, and the new one encrypts. Once the bucket and the nodes' disks no longer need the
// old one, it leaves the head. A node starts only with all the keys that the head names, and any leader goes on from there.

const (
	// keyInterval is how often a node reads its key file, and the leader takes a step.
	keyInterval = time.Second
	// keyAbsenceMax is how long a node that is away holds up a change, as for the cluster's settings.
	keyAbsenceMax = 10 * time.Minute
	// lateLandingMax is how long a put that was given up, or an earlier leader's, is given to land under the old key.
	// A shorter --delete-grace says that the bucket is quicker.
	lateLandingMax = 30 * time.Second
)

// watchKeyFile takes in new keys, and reports a file with which this node could not start again.
func (p *deps) watchKeyFile(ctx context.Context) {
	if p.keys != nil {
		defer p.noteReplacedKeys()
		every(ctx, keyInterval, func() {
			p.admin.ObserveKeyFile(p.keys.Reload())
			p.noteReplacedKeys()
		})
	}
}

// A keyReport is a node's answer to askKeys.
type keyReport struct {
	wanted crypt.ID // by its file
	// onDisk is zero if the disk may need several keys, or the file lacks its one. A file that has been put back may
	// leave the new key only in memory, and the bucket must not be rewritten under that.
	onDisk crypt.ID
}

func (m *member) keyReport() (r keyReport) {
	if m.keys == nil {
		return r
	}
	r.wanted = m.keys.Wanted()
	if id := m.log.Needs(); m.keys.FileHas(id) && len(m.spill.Chunks()) == 0 && archive.InlineIsUnder(id, readInline(m.DataDir, m.head.Load().Cluster).Chunks) {
		r.onDisk = id
	}
	return r
}

func (r keyReport) encode() []byte { return slices.Concat(r.wanted[:], r.onDisk[:]) }

// A rotation is one leader's part in changing the key.
type rotation struct {
	*holder
	goal     crypt.ID
	agreedAt time.Time // since when the nodes that are present have agreed on it
	usedAt   time.Time // when this leader first saw it encrypt
	logged   string    // what it last said that it waits for
}

func (h *holder) rotateKeys(ctx context.Context) {
	if h.m.keys == nil {
		return
	}
	r := rotation{holder: h}
	every(ctx, keyInterval, func() {
		if err := r.step(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, archive.ErrOldKeyInUse) && err.Error() != r.logged {
			r.logged = err.Error()
			h.m.logger.Info("the change of the encryption key is waiting", "key", r.goal, "reason", err)
		}
	})
}

func (r *rotation) step(ctx context.Context) error {
	named := r.Head().Encryption
	goal := named[0]
	if len(named) == 1 {
		goal = r.m.keys.Wanted()
	}
	if goal != r.goal {
		*r = rotation{holder: r.holder, goal: goal, agreedAt: time.Now()}
	}
	switch {
	case len(named) > 1:
		return r.retire(ctx, named)
	case goal == named[0] || goal == crypt.ID{}:
		return nil
	}
	agreed := func() error {
		return r.awaitNodes(ctx, "has not put it first in its key file, above the present one", func(k keyReport) crypt.ID { return k.wanted })
	}
	// In an outage an amendment waits for hours, by when the old files may be back. So an empty one does the waiting.
	if err := agreed(); err != nil {
		return err
	}
	r.m.logger.Info("every node has the new encryption key", "key", goal)
	if err := r.Amend(ctx, head.Amendment{}); err != nil {
		return err
	}
	if err := agreed(); err != nil {
		return err
	}
	r.m.logger.Info("changing the encryption key", "from", named[0], "to", goal)
	return r.Amend(ctx, head.Amendment{Encryption: []crypt.ID{goal, named[0]}})
}

// retire takes all but the first of the keys out of the head.
func (r *rotation) retire(ctx context.Context, named []crypt.ID) error {
	if r.usedAt.IsZero() {
		r.usedAt = time.Now()
	}
	patience := lateLandingMax
	if keep := r.Head().Keep; keep.Decided {
		patience = min(patience, keep.DeleteGrace)
	}
	if time.Since(r.usedAt) < patience {
		return nil
	}
	// A node whose disk is under the new key has stopped using the old one, also for a log that it saves.
	prepared := func() error {
		return r.awaitNodes(ctx, "no longer has it in its key file, or still needs an old key for its disk", func(k keyReport) crypt.ID { return k.onDisk })
	}
	if err := prepared(); err != nil {
		return err
	}
	// This head has any inline chunk that was packed before.
	if err := r.Amend(ctx, head.Amendment{}); err != nil {
		return err
	}
	if err := r.m.archive.Rekey(ctx, r.Head()); err != nil {
		return err
	}
	if err := prepared(); err != nil { // a file may have been put back meanwhile
		return err
	}
	if err := r.Amend(ctx, head.Amendment{Encryption: named[:1]}); err != nil {
		return err
	}
	r.m.logger.Info("the cluster no longer needs its old encryption keys", "key", r.goal, "old", fmt.Sprint(named[1:]))
	return nil
}

// awaitNodes returns nil if every node shows the goal, and otherwise says which does not.
func (r *rotation) awaitNodes(ctx context.Context, otherwise string, shown func(keyReport) crypt.ID) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	m, h, present := r.m, r.Head(), 0
	for _, name := range append([]string{m.Name}, (*calls)(m).Names()...) {
		report := m.keyReport()
		if name != m.Name {
			answer, err := m.transport.Call(ctx, name, []byte{askKeys})
			if err != nil || len(answer) != len(report.encode()) {
				return fmt.Errorf("node %s does not answer", name)
			}
			report = keyReport{crypt.IDOf(answer), crypt.IDOf(answer[crypt.IDBytes:])}
		}
		if present++; shown(report) != r.goal {
			if r.usedAt.IsZero() {
				r.agreedAt = time.Now()
			}
			return fmt.Errorf("node %s %s", name, otherwise)
		}
	}
	if all := max(h.Keep.Nodes, len(h.Voters)); present < all && time.Since(r.agreedAt) < keyAbsenceMax {
		return fmt.Errorf("only %d of %d nodes are running, which holds it up for %v", present, all, keyAbsenceMax)
	}
	return nil
}
