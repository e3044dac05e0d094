package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-kv/cairn/internal/kv/auth"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// keptForEver is more revisions than a cluster has behind it if its clients compact it.
const keptForEver = 1_000_000_000

// keepToBlocks keeps a leader's revisions out of other histories' blocks, until ctx ends.
func (m *member) keepToBlocks(ctx context.Context) {
	k := revisions.Keeper{Archive: m.archive, Jump: func(ctx context.Context, revision int64) error {
		if s := m.history.Current(); m.head.Load().Keep.Retention == 0 && s.Revision()-s.Compacted() > keptForEver {
			return errors.New("a jump would compact history that is kept for ever, so writes will be refused at the end of the block until you compact it")
		}
		result, err := m.Submit(ctx, store.Proposal{Command: store.Command{Kind: store.KindJump, Revision: revision}, Caller: auth.Node})
		return errors.Join(err, result.Err())
	}}
	warning := rate.Sometimes{Interval: time.Minute}
	every(ctx, keeperInterval, func() {
		if err := k.Step(ctx, m.history.Current().Revision()); err != nil && ctx.Err() == nil {
			warning.Do(func() { m.logger.Warn("cannot keep the cluster within its block of revisions", "error", err) })
		}
	})
}

// watchBlockEnd has the replica refuse writes rather than leave its block. Every member looks, since an heir may lead without the bucket.
func (m *member) watchBlockEnd(ctx context.Context) {
	var lookout revisions.Lookout
	warning := rate.Sometimes{Interval: time.Minute}
	every(ctx, keeperInterval, func() {
		state, before := m.history.Current(), lookout.Last()
		if state == nil {
			return
		}
		_, _ = lookout.Look(ctx, m.archive, state.Revision()) // the end that it knew holds, and the leader's keeper reports the error
		last := lookout.Last()
		if last != before {
			m.do(func() { m.replica.LastRevisions = last })
		}
		if last.Contains(state.Revision()) {
			warning.Do(func() {
				m.logger.Error("the cluster has used up its block of revisions, and refuses writes until its leader has taken another; see docs/operate/backup.md")
			})
		}
	})
}
