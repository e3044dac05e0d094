package node

import (
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

func TestTheCheckpointDoesNotGiveWayToRoomThatTheValueCacheWouldOnlyLike(t *testing.T) {
	dir := t.TempDir()
	if free, err := wal.OS.FreeBytes(dir); err != nil || free < 2*diskReserveBytes {
		t.Skip("the disk is nearly full")
	}
	m := &member{deps: &deps{
		Config: Config{DataDir: dir}, spill: archive.NewSpill(wal.OS, dir, nil),
		diskSpareBytes: func() (int64, error) { return -1, nil },
	}}
	if spare := (checkpointed{m}).SpareBytes(); spare <= 0 {
		t.Errorf("%d bytes are spare", spare)
	}
}
