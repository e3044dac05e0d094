package node

import (
	"context"
	"errors"
	"time"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// repairInterval is how often a node acts on the damage that it knows of.
const repairInterval = time.Second

// bucketLacks returns an error while the bucket is known to lack an object that the present state needs. The
// nodes then have the only copy, and it is not safe to restart one. The error names the object, and never a key.
func (m *member) bucketLacks() error {
	if h := m.head.Load(); h != nil {
		return m.archive.Lacks(h.Manifest)
	}
	return nil
}

// watchBucket looks for damage while this node leads, and puts back lost chunks. The maintainer
// repairs the rest. It runs apart from the maintainer, so that neither holds up the other.
func (m *member) watchBucket(ctx context.Context) {
	checker := archive.NewChecker(m.archive)
	every(ctx, repairInterval, func() {
		// A report may have been lost, and a node that has just started has had none.
		if damage, ok := errors.AsType[*archive.DamageError](m.bucketLacks()); ok {
			m.tellOfDamage(damage.Object)
		}
		s := m.Status()
		if !s.Leading || s.Turn != 0 {
			return
		}
		err := errors.Join(checker.Step(ctx, s.Head),
			m.archive.RewriteChunks(m.permit.guardData(ctx, s.Epoch), m.head.Load().Manifest, (*calls)(m).findChunk))
		if err != nil && ctx.Err() == nil && !errors.Is(err, archive.ErrGone) {
			m.logger.Warn("checking or repairing the bucket failed, and will be tried again", "error", err)
		}
	})
}
