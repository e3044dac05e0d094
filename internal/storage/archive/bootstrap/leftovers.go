package bootstrap

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// dropLeftovers deletes what other attempts at a restore or an import have put. No node would, since each attempt has an id of its own.
// The head is the winner's, so none of them can become a cluster any more. A failure must not cost the winner's work, so it only warns.
func dropLeftovers(ctx context.Context, a *archive.Archive, winner, own uint64) {
	clusters, err := a.Clusters(ctx)
	if err != nil {
		a.Options().Logger.Warn("the prefix could not be searched for what an interrupted run has left", "error", err)
	}
	for _, cluster := range clusters {
		if cluster == winner {
			continue
		}
		if err := dropUnfinished(ctx, a, cluster, cluster == own); err != nil {
			a.Options().Logger.Warn("another run has left a copy of its data: delete the folders of its id once you do not need them", "id", fmt.Sprintf("%016x", cluster), "because", err)
		}
	}
}

// dropUnfinished refuses a cluster that has ever had the head, since its objects may be the last copy of its source.
func dropUnfinished(ctx context.Context, a *archive.Archive, cluster uint64, own bool) error {
	evidence, err := a.GatherEvidence(ctx, cluster)
	if err != nil {
		return err
	}
	objects, err := a.ListData(ctx, cluster)
	if err != nil {
		return err
	}
	identity, err := a.List(ctx, objname.Folder(objname.IdentityPrefix, cluster))
	if err != nil {
		return err
	}
	if len(identity) > 0 || !own && !evidence.NeverRan(objects) { // the winner may have deleted some of its own already
		return errFinished
	}
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(a.Options().Parallelism)
	for _, o := range objects {
		deletes.Go(func() error { return a.Retry(ctx, func() error { return a.Bucket().Delete(ctx, o.Object.Name) }) })
	}
	return deletes.Wait()
}

var errFinished = errors.New("that run was finished")
