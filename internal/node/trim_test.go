package node

import (
	"context"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
)

func TestNeitherReadinessNorAStopWaitsUntilAFlushedBacklogIsDeleted(t *testing.T) {
	m := joinAlone(t)
	defer m.log.Close()
	l, disk := archivetest.NewSpillingLeader(t)
	m.spill, m.stepping = l.Archive.Options().Spill, true
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if m.tendSpill(ctx); m.room.Load().UsedBytes == 0 {
		t.Fatal("there is no backlog")
	}
	l.Flush()
	m.head.Store(&l.Latest.Head)
	removals := 0
	disk.Inject(func(op, _ string) error {
		if op != "Remove" {
			return nil
		}
		if removals++; removals == 2 {
			if stop(); m.room.Load().UsedBytes != 0 {
				t.Error("writes that the bucket has are said to wait for it")
			}
		}
		return nil
	})
	m.tendSpill(ctx)
	if left := archivetest.Must(disk.List("data/" + archive.SpillDir)); len(left) != 1 {
		t.Errorf("a node that was stopped at the second of three files has left %v", left)
	}
}
