package wal_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

func TestALogThatIsStoppingFillsNoMoreOfASpare(t *testing.T) {
	disk, syncs := memfs.New(), 0
	log, _, err := wal.Open(disk, "data", wal.Options{Incarnation: 1})
	must(t, err)
	disk.Inject(func(op, path string) error {
		if op == "Sync" && strings.HasSuffix(path, "spare.tmp") {
			syncs++
			log.StopPreparing()
		}
		return nil
	})
	if err := log.Prepare(); !errors.Is(err, wal.ErrClosed) || syncs != 1 {
		t.Errorf("after %d syncs: %v", syncs, err)
	}
	disk.Inject(nil)
	must(t, log.Close())
	log, _, err = wal.Open(disk, "data", wal.Options{Incarnation: 2})
	must(t, err)
	must(t, errors.Join(log.Prepare(), log.Close()))
}
