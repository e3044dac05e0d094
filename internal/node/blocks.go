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
			return errors.New("a jump would compact history that is kept for ever, so the cluster will use the same revisions as its restores")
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
