package node

import (
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// keeperInterval is how often a leader looks for housekeeping that is due.
const keeperInterval = time.Second

// maintainer is the goroutine that keeps house in the bucket, for one epoch.
type maintainer struct {
	epoch entry.Epoch // 0 while none runs
	stop  context.CancelFunc
}

// updateMaintainer has a keeper run for as long as this node leads and serves.
func (m *member) updateMaintainer() {
	var epoch entry.Epoch
	s := m.Status()
	if s.Leading && s.Turn == 0 {
		epoch = s.Epoch
	}
	if epoch == m.keeper.epoch {
		return
	}
	if m.keeper.epoch != 0 {
		m.keeper.stop()
	}
	if m.keeper.epoch = epoch; epoch == 0 {
		return
	}
	var ctx context.Context
	ctx, m.keeper.stop = context.WithCancel(m.permit.guardData(m.running, epoch))
	policy := m.Policy
	policy.FlushInterval = m.Protocol.FlushInterval
	k := archive.NewMaintainer(m.archive, &holder{m, epoch, m.head.Load()}, policy)
	if m.Protocol.Lock.HasBucket {
		k.FitIn(m.ownRoom)
	}
	m.tasks.Go(func() { m.keepToBlocks(ctx) })
	rotator := &holder{m, epoch, m.head.Load()}
	m.tasks.Go(func() { rotator.rotateKeys(ctx) })
	m.tasks.Go(func() {
		defer k.Close()
		every(ctx, keeperInterval, func() {
			k.Obey(m.head.Load().Keep)
			err := k.Step(ctx)
			// An outage is logged as trouble, and may last for hours.
			if err != nil && ctx.Err() == nil && m.Status().LeaseLeft > 0 {
				m.logger.Warn("housekeeping in the bucket failed, and will be tried again", "error", err)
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

// Head never returns a successor's head, on which this epoch's keeper must not act.
func (h *holder) Head() head.Head {
	if newest := h.m.head.Load(); newest.Epoch == h.epoch {
		h.last = newest
	}
	return *h.last
}

func (h *holder) State() *store.State { return h.m.history.Current() }

func (h *holder) Retain(state *store.State) (load archive.Loader, release func(keys int)) {
	return h.m.history.LoadStored, h.m.history.Pin(state)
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

func (h *holder) Submit(ctx context.Context, p store.Proposal) (store.Result, error) {
	p.Caller = auth.Node
	return h.m.Submit(ctx, p)
}
