package node

import (
	"log/slog"
	"os"
	"testing"
)

func TestShelvedBytesComeBackWholeOrNotAtAllAndLeaveNoFile(t *testing.T) {
	spare := int64(diskReserveBytes + 6)
	e := &env{deps: &deps{
		Config: Config{DataDir: t.TempDir()}, logger: slog.New(slog.DiscardHandler),
		diskSpareBytes: func() (int64, error) { return spare, nil },
	}}
	pieces := [][]byte{[]byte("one"), nil, []byte("two")}
	sound, rotten, short := e.Shelve(pieces), e.Shelve(pieces), e.Shelve(pieces)
	if files, _ := os.ReadDir(e.DataDir); len(files) > 0 {
		t.Errorf("the directory has %v", files)
	}
	_, _ = rotten.(*shelvedFile).file.WriteAt([]byte("x"), 4)
	_ = short.(*shelvedFile).file.Truncate(5)
	if got := sound.Take(); string(got) != "onetwo" || rotten.Take() != nil || short.Take() != nil {
		t.Errorf("got %q, or something of a damaged file", got)
	}
	if spare--; e.Shelve(pieces) != nil {
		t.Error("it took the disk's reserve")
	}
}
