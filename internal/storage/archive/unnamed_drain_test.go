package archive_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

type secondForAListing struct{ bucket.Bucket }

func (b secondForAListing) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	time.Sleep(time.Second)
	return b.Bucket.List(ctx, prefix)
}

func TestTheUnnamedChunksOfADrainAreListedInFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, entries = 300, 2300
		l := NewLeader(t, Small, Policy{})
		l.Run(1, 1)
		h := l.Latest.Head
		c := head.Chunk{Cluster: h.Cluster, Epoch: h.Epoch, Foldered: true, Last: h.Tip}
		for range chunks {
			c.After, c.Last.Index = c.Last, c.Last.Index+entries
			Must(l.Bucket.Put(l.Ctx, objname.Chunk(c), []byte("chunk"), bucket.Condition{}))
		}
		began := time.Now()
		_, found, err := New(secondForAListing{l.Bucket}, Options{}).TraceTail(t.Context(), &h, c.Last.Index-entry.Index(entries+1))
		if took := time.Since(began); err != nil || len(found) != 2 || took > chunks/10*time.Second {
			t.Errorf("%d chunks reach beyond the log, after %v: %v", len(found), took, err)
		}
	})
}
