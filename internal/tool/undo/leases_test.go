package undo

import (
	"crypto/rand"
	"errors"
	"testing"

	"github.com/cairn-kv/cairn/bucket/stores"
	"github.com/cairn-kv/cairn/embed"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestALeaseIsUnknownIfTheHistoryCannotShowItsEnd(t *testing.T) {
	ctx, url := t.Context(), "file://"+t.TempDir()
	Must(0, embed.Init(ctx, url))
	n := Must(embed.Start(ctx, embed.Config{DataDir: t.TempDir(), Bucket: url, Replicas: 1}))
	Must(0, n.WaitReady(ctx))
	c, value := Must(n.Client()), make([]byte, 200_000) // too large to stay inside the head
	rand.Read(value)
	Must(c.Put(ctx, "later", string(value)))
	Must(0, errors.Join(c.Close(), n.Close()))
	b := Must(stores.Open(ctx, url))
	want := func(history string, past *store.State, fate leaseFate) {
		p := &Plan{past: past, source: Source{Archive: archive.New(b, archive.Options{URL: url})}, leases: map[int64]leaseFate{77: leaseLasts}}
		if err := p.followLeases(ctx); err != nil || p.leases[77] != fate {
			t.Errorf("with %s history its fate is %d: %v", history, p.leases[77], err)
		}
	}
	want("whole", store.Empty(), leaseLasts)
	want("imported", Must((&store.Seed{Revision: 10, Source: 1}).State()), leaseUnknown)
	Must(0, b.Delete(ctx, Must(b.List(ctx, objname.ChunksPrefix))[0].Name))
	want("damaged", store.Empty(), leaseUnknown)
}
