package node

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// maintenanceInterval is how often a leader checks whether a snapshot, an index, a compaction or a
// deletion is due.
const maintenanceInterval = time.Second

// A maintainer is the goroutine that runs an archive.Maintainer for one epoch.
type maintainer struct {
	epoch entry.Epoch // 0 while none runs
	stop  context.CancelFunc
}

// updateMaintainer starts a maintainer when this node begins to lead, and stops it when that epoch ends.
func (m *member) updateMaintainer() {
	var epoch entry.Epoch
	if s := m.Status(); s.Leading {
		epoch = s.Epoch
	}
	if epoch == m.maintainer.epoch {
		return
	}
	if m.maintainer.epoch != 0 {
		m.maintainer.stop()
	}
	m.maintainer.epoch = epoch
	if epoch == 0 {
		return
	}
	var ctx context.Context
	ctx, m.maintainer.stop = context.WithCancel(m.fence.data.guard(m.running, epoch))
	k := archive.NewMaintainer(m.archive, &holder{m, epoch, m.head.Load()}, m.Policy)
	m.tasks.Go(func() {
		defer k.Close()
		every(ctx, maintenanceInterval, func() {
			if err := k.Step(ctx); err != nil && ctx.Err() == nil {
				m.Logger.Warn("maintenance of the bucket failed, and will be tried again", "error", err)
			}
		})
	})
}

// holder implements archive.Holder.
type holder struct {
	m     *member
	epoch entry.Epoch
	last  *head.Head
}

// Head returns the newest head of this epoch. It never returns a successor's head, because this epoch's
// maintainer must not act on that.
func (h *holder) Head() head.Head {
	if newest := h.m.head.Load(); newest.Epoch == h.epoch {
		h.last = newest
	}
	return *h.last
}

func (h *holder) State() *store.State { return h.m.history.Current() }

func (h *holder) Retain(state *store.State) (load archive.Loader, release func(keys int)) {
	return h.m.history.LoadInto, h.m.history.PinState(state)
}

func (h *holder) Amend(ctx context.Context, a head.Amendment) error {
	landed := make(chan error, 1)
	h.m.do(func() { h.m.replica.Amend(h.epoch, a, func(err error) { landed <- err }) })
	select {
	case err := <-landed:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *holder) Compact(ctx context.Context, revision int64) error {
	result, err := h.m.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindCompact, Revision: revision}, Caller: auth.Node})
	if result.Refusal == store.Compacted {
		return nil // a client got there first
	}
	return errors.Join(err, result.Err())
}
