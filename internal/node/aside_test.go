package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/replication/protocol"
	"github.com/cairn-kv/cairn/internal/storage/archive/rebuild"
)

func TestALogThatCannotBeSetAsideOnTheDiskIsSavedInTheBucket(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	if err := os.WriteFile(filepath.Join(m.DataDir, asideDir), nil, 0o600); err != nil { // so that nothing can be put there
		t.Fatal(err)
	}
	v, err := m.archive.CurrentHead(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	unflushed := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})
	v.Epoch = 2
	// The disk has no mark, which is never synced.
	if err := m.guardLog(t.Context(), m.log, protocol.Start{Head: v, Base: entry.Origin, Entries: []*entry.Entry{unflushed}}, head.Mark{}); err != nil {
		t.Fatal(err)
	}
	logs, err := m.archive.SavedLogs(t.Context(), v.Cluster)
	if err != nil {
		t.Fatal(err)
	}
	v.Tip = entry.Origin
	tails, err := rebuild.Tails(t.Context(), m.archive, &v.Head, logs)
	if err != nil || len(tails) != 1 || tails[0].Last() != unflushed.Position {
		t.Errorf("a recovery would find %v, %v", tails, err)
	}
}
