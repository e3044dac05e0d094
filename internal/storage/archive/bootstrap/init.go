package bootstrap

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// Init makes an empty cluster whose head is first, unless the bucket has a cluster, and returns
// the id of the one that is there afterwards. It refuses a prefix that has the remains of one.
func Init(ctx context.Context, a *archive.Archive, first head.Head) (cluster uint64, err error) {
	v, err := a.CheckedHead(ctx)
	if head.IsLoss(err) && !errors.Is(err, archive.ErrUnfinished) {
		return 0, fmt.Errorf("%w. %s. For a new cluster, use an empty prefix", err, head.Remedy)
	}
	if err != nil || v.Counter != 0 {
		return v.Cluster, err
	}
	if err := bucket.CheckRights(ctx, a.Bucket()); err != nil {
		return 0, err
	}
	if err := bucket.Probe(ctx, a.Bucket()); err != nil {
		return 0, err
	}
	if err := putFirstHead(ctx, a, first); !errors.Is(err, ErrClusterExists) {
		return first.Cluster, err
	}
	v, err = a.ExistingHead(ctx) // another call has won the race
	return v.Cluster, err
}

// putFirstHead makes the cluster exist, and then gives it its identity. If it is interrupted between the two, the first node does that.
func putFirstHead(ctx context.Context, a *archive.Archive, h head.Head) error {
	h.Encryption = a.Options().Keys.Needed()
	err := a.PutHeadWithRetries(ctx, h, "")
	if errors.Is(err, bucket.ErrConditionFailed) {
		// What stood in the way may be an earlier attempt whose reply was lost.
		var found head.Version
		if found, err = a.CurrentHead(ctx); err == nil && found.Cluster != h.Cluster {
			if found.Counter != 0 && h.Tip.Index > 0 {
				dropLeftovers(ctx, a, found.Cluster, h.Cluster)
			}
			return ErrClusterExists
		}
	}
	if err == nil && h.Tip.Index > 0 { // before the identity, so that a run which is interrupted here can be finished
		dropLeftovers(ctx, a, h.Cluster, h.Cluster)
	}
	if err == nil && a.Options().URL != "" {
		_, err = identity.Ensure(ctx, a, h.Cluster)
	}
	return err
}
