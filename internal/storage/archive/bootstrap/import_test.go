package bootstrap_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestAnImportOfHistoryThatLacksItsHeadCanBeRunAgainUnlessANodeHasWritten(t *testing.T) {
	ctx, a := t.Context(), archive.New(memory.New(time.Now), Small)
	state := Must((&store.Seed{Revision: 1, Source: 5}).State())
	next := func(epoch entry.Epoch, after entry.Position) entry.Record {
		return entry.Record{Entry: entry.Next(after, epoch, entry.Stamp{}, entry.Body{})}
	}
	h := Must(bootstrap.ImportHistory(ctx, a, head.Head{Cluster: 7}, state, func(yield func(entry.Record) error) (err error) {
		for at := state.Position(); at.Index < 200 && err == nil; {
			r := next(at.Epoch, at)
			at, err = r.Position, yield(r)
		}
		return err
	}))
	Must(0, a.Bucket().Delete(ctx, objname.Head)) // which is written last
	if err := bootstrap.CheckNoCluster(ctx, a); err != nil {
		t.Errorf("after an interrupted import: %v", err)
	}
	h.Epoch++
	Must(0, a.Extend(ctx, &h, []entry.Record{next(h.Epoch, h.Tip)}))
	if err := bootstrap.CheckNoCluster(ctx, a); !errors.Is(err, bootstrap.ErrClusterExists) {
		t.Errorf("after a leader's chunk: %v", err)
	}
}
