package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// headPollInterval is how often the head is read while its lease runs out.
const headPollInterval = 500 * time.Millisecond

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
	o.Logger.Info("waiting to see that no leader renews the lease", "for", outlast(lease))
	return v, cluster, watchHead(ctx, a, v, outlast(lease))
}

// outlast returns how long to wait for a lease on another machine's clock, whose rate may differ.
func outlast(lease time.Duration) time.Duration { return lease + lease/10 }

// watchHead returns archive.ErrHeadMoved unless the head stays v for so long. It looks ever more seldom.
func watchHead(ctx context.Context, a *archive.Archive, v head.Version, d time.Duration) (err error) {
	began := time.Now()
	for end := began.Add(d); err == nil && time.Now().Before(end); {
		if err = wait.Sleep(ctx, min(max(headPollInterval, time.Since(began)/100), time.Until(end))); err == nil {
			err = checkUnmoved(ctx, a, v)
		}
	}
	return err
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
