package inspect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/bootstrap"
	"github.com/cairn-kv/cairn/internal/tool/inspect"
)

func TestASnapshotsLargeValuesArePrintedOnlyIfAskedFor(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	large := strings.Repeat("secret", entry.SmallValueBytesMax)
	seed := store.Seed{Revision: 5, Keys: []*entry.KeyValue{
		{Key: []byte("k"), Value: entry.ValueOf([]byte(large)), CreateRevision: 2, ModRevision: 2, Version: 1},
	}}
	state, err := seed.State()
	check(err)
	a := archive.New(memory.New(time.Now), archive.Options{})
	_, err = bootstrap.Found(t.Context(), a, head.Head{Cluster: 1, Lease: time.Second, Replicas: 1, Quorum: 1}, state, entry.Body{})
	check(err)

	for _, values := range []bool{false, true} {
		var out strings.Builder
		in, err := inspect.New(t.Context(), a, &out, values)
		check(err)
		check(in.Snapshot(t.Context(), "5"))
		if !strings.Contains(out.String(), "1536 bytes") || strings.Contains(out.String(), large) != values {
			t.Errorf("with values %t, it printed %s", values, &out)
		}
	}
}
