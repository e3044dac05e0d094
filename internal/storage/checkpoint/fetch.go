package checkpoint

import (
	"context"
	"log/slog"
	"math"

	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A fetch restores from the bucket while a node without a checkpoint checks that bucket, which takes a dozen round trips.
// The head that it goes by has passed no check. So its state is only a candidate, like the disk's: it counts
// if the chunks of a head that has passed lead on from it.
type fetch struct {
	cancel context.CancelFunc
	result chan *store.State
}

// progressOnly passes on no warning or error, since those may be of a bucket that is about to be refused.
type progressOnly struct{ slog.Handler }

func (h progressOnly) Enabled(ctx context.Context, level slog.Level) bool {
	return level < slog.LevelWarn && h.Handler.Enabled(ctx, level)
}

// Fetch begins to restore from the bucket of node's archive, unless the disk has a state. It leaves no
// trace in that archive, and gives up at any damage, which Restore then meets and reports. stop ends it early.
func (k *Keeper) Fetch(node *archive.Archive) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &fetch{cancel, make(chan *store.State, 1)}
	k.fetch = f
	o := node.Options()
	a := archive.New(node.Bucket(), archive.Options{
		Keys: o.Keys, WithoutData: true, // or the keys would follow that head
		TransferBytes: o.TransferBytes, Sleep: o.Sleep, Logger: slog.New(progressOnly{o.Logger.Handler()}), Damaged: func(string) { cancel() },
	})
	go func() {
		defer close(f.result)
		_ = k.list() // as the restore will, which reports any error
		if _, found := newestBase(k.known(), math.MaxUint64); found {
			return
		}
		// The restore that follows meets any error again, and explains it.
		if v, err := a.ReadHead(ctx); err == nil && v.Counter != 0 {
			if state, err := a.Reach(ctx, v.Manifest, nil); err == nil && ctx.Err() == nil {
				f.result <- state
			}
		}
	}()
	return cancel
}

// fetched returns the state of the fetch, if there has been one, and keeps it no more.
func (k *Keeper) fetched(ctx context.Context) *store.State {
	f := k.fetch
	if k.fetch = nil; f == nil {
		return nil
	}
	defer f.cancel()
	select {
	case state := <-f.result:
		return state
	case <-ctx.Done():
		return nil
	}
}
