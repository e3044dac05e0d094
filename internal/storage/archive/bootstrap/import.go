package bootstrap

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// errImporting refuses to restore a state that has no key leases, though its keys name them.
var errImporting = errors.New("the cluster was still following etcd at that point: choose one after the switch")

// ImportHistory is Import for a cluster that is to go on with its source's own revisions. Its history
// is state, the records that history yields, which are of state's epoch, and an entry that opens the head's.
func ImportHistory(ctx context.Context, a *archive.Archive, h head.Head, state *store.State, history func(yield func(entry.Record) error) error) (head.Head, error) {
	h, err := putBase(ctx, a, h, state, alreadyLoaded)
	if err != nil {
		return head.Head{}, err
	}
	uploads, uploading := errgroup.WithContext(ctx)
	uploads.SetLimit(archive.PartsInFlight)
	var (
		runs    []*head.Head // each names the chunks of one upload
		records []entry.Record
		bytes   int64
	)
	after, last := h.Tip, h.Tip
	upload := func() {
		run, own := &head.Head{Cluster: h.Cluster, Epoch: h.Epoch, Manifest: head.Manifest{Tip: after}}, records
		runs, after, records, bytes = append(runs, run), records[len(records)-1].Position, nil, 0
		uploads.Go(func() error { return a.Extend(uploading, run, own) })
	}
	err = history(func(r entry.Record) error {
		last = r.Position
		if records, bytes = append(records, r), bytes+r.Size(); bytes >= int64(a.Options().PartBytes) {
			upload()
		}
		return uploading.Err()
	})
	if err == nil {
		records = append(records, entry.Record{Entry: entry.Next(last, h.Epoch, entry.Stamp{Wall: h.Written}, entry.Body{})})
		upload()
	}
	if err := errors.Join(uploads.Wait(), err); err != nil {
		return head.Head{}, err
	}
	for _, run := range runs {
		h.Manifest = h.Extend(run.Chunks)
	}
	return h, putFirstHead(ctx, a, h)
}
