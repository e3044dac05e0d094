package inspect_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/bucket/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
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
	_, err = a.Bootstrap(t.Context(), head.Head{Cluster: 1, Lease: time.Second, Settings: head.Settings{Replicas: 1}}, state, entry.Body{})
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

// newHistory returns a bucket with three chunks, the last of them inline, and two snapshots.
func newHistory(t *testing.T) *archivetest.Leader {
	l := archivetest.NewLeader(t, memory.New(time.Now), 1)
	l.Put("k", "secret-2")
	l.Put("k2", "secret-3")
	l.Flush()
	l.Snapshot()
	l.Put("k", "secret-4")
	l.Flush()
	l.Snapshot()
	l.Delete("k")
	l.FlushInline()
	return l
}

// A command is one of an Inspector's methods that take an argument.
type command func(*inspect.Inspector, context.Context, string) error

var (
	key      command = (*inspect.Inspector).Key
	chunk    command = (*inspect.Inspector).Chunk
	snapshot command = (*inspect.Inspector).Snapshot
	objects  command = func(in *inspect.Inspector, ctx context.Context, _ string) error { return in.Objects(ctx) }
	headJSON command = func(in *inspect.Inspector, _ context.Context, _ string) error { return in.Head() }
)

// output returns what the command prints, or its error.
func (c command) output(t *testing.T, l *archivetest.Leader, argument string, values bool) string {
	var out strings.Builder
	in, err := inspect.New(t.Context(), l.Archive, &out, values)
	if err == nil {
		err = c(in, t.Context(), argument)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	return out.String()
}

func TestKeyPrintsEveryChangeOfThatKeyAlone(t *testing.T) {
	const want = `"k" has 3 changes in the retained history, revisions 1 to 5
2 1970-01-01T00:00:01.000Z "k" version 1, created 2, modified 2, 8 bytes: "secret-2"
4 1970-01-01T00:00:03.000Z "k" version 2, created 2, modified 4, 8 bytes: "secret-4"
5 1970-01-01T00:00:04.000Z "k" deleted
`
	if got := key.output(t, newHistory(t), "k", true); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestChunksAndSnapshotsAreSelectedByNameOrByRevision(t *testing.T) {
	l := newHistory(t)
	firstChunk, secondChunk := archive.ChunkName(l.Head.Chunks[0]), archive.ChunkName(l.Head.Chunks[1])
	older, newer := archive.SnapshotName(l.Head.Snapshots[0]), archive.SnapshotName(l.Head.Snapshots[1])
	for _, c := range []struct {
		command        command
		argument, want string
	}{
		{chunk, secondChunk, secondChunk},
		{chunk, "3", firstChunk},
		{chunk, "4", secondChunk},
		{chunk, "1", "error: no live chunk"},
		{chunk, "6", "error: no live chunk"},
		{snapshot, older, older},
		{snapshot, strings.TrimSuffix(older, "/"), older},
		{snapshot, "3", older},
		{snapshot, "5", newer},
		{snapshot, "2", "error: no live snapshot"},
	} {
		if got := c.command.output(t, l, c.argument, false); !strings.HasPrefix(got, c.want) {
			t.Errorf("for %s it printed %q, want %q first", c.argument, got, c.want)
		}
	}
}

func TestObjectsListsOnlyWhatTheHeadNames(t *testing.T) {
	l := newHistory(t)
	l.Put("k", "in a chunk that no head names")
	l.Upload()
	lines := slices.Collect(strings.Lines(objects.output(t, l, "", false)))
	want := []string{"revision 3,", "revision 4,", "after revision 1 through 3,", "after revision 3 through 4,", "bytes, inside the head"}
	if !slices.EqualFunc(lines, want, strings.Contains) {
		t.Errorf("got %q, want lines that contain %q", lines, want)
	}
}

func TestValuesArePrintedOnlyIfAskedFor(t *testing.T) {
	l := newHistory(t)
	for _, c := range []struct {
		command         command
		argument, value string
	}{{key, "k", "secret-2"}, {chunk, "3", "secret-3"}, {snapshot, "4", "secret-4"}, {headJSON, "", `"inline"`}} {
		for _, values := range []bool{false, true} {
			if got := c.command.output(t, l, c.argument, values); strings.Contains(got, c.value) != values {
				t.Errorf("with values=%t it printed %s", values, got)
			}
		}
	}
}

func TestAnEmptyBucketIsAnError(t *testing.T) {
	a := archive.New(memory.New(time.Now), archive.Options{})
	if _, err := inspect.New(t.Context(), a, io.Discard, false); !errors.Is(err, archive.ErrNoCluster) {
		t.Errorf("got %v, want %v", err, archive.ErrNoCluster)
	}
}
