package inspect

import (
	"io"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestThePreludesSnapshotCanBeInspected(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	seed := store.Seed{Revision: 5}
	state, err := seed.State()
	check(err)
	a := archive.New(memory.New(time.Now), archive.Options{})
	_, err = bootstrap.Found(t.Context(), a, head.Head{Cluster: 1, Lease: time.Second, Replicas: 1, Quorum: 1}, state, entry.Body{})
	check(err)
	in, err := New(t.Context(), a, io.Discard, false)
	check(err)
	in.head.Prelude.Snapshot, in.head.Snapshots = in.head.Snapshots[0], nil
	check(in.Snapshot(t.Context(), objname.Snapshot(in.head.Prelude.Snapshot)))
}
