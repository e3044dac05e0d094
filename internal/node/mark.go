package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// The data directory remembers the newest head that the node has seen, so that the
// next process can tell if the bucket has gone back. The log alone cannot: entries
// beyond the head's tip look the same whether or not a later head confirmed them.
//
// The file is never synced, so that it does not compete with the log for the disk.
// An old or torn one only makes a rollback harder to notice, and a takeover keeps
// the log's entries even then.

const (
	markFile = "last-head"
	// markFileBytes has room for the longest names. The file stays within its one block, so
	// it can be overwritten in place, even on a full disk.
	markFileBytes = 4096
)

// readMark returns the zero Mark if there is no sound one.
func readMark(dataDir string) head.Mark {
	data, _ := os.ReadFile(filepath.Join(dataDir, markFile))
	mark, _ := head.DecodeMark(data)
	return mark
}

func writeMark(dataDir string, mark head.Mark) error {
	file, err := os.OpenFile(filepath.Join(dataDir, markFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-*s", markFileBytes, mark.Encode())
	return err
}

// writeMarks writes the mark of each new head, until ctx ends.
func (m *member) writeMarks(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-m.headChanged:
		}
		h := m.head.Load()
		// A disk that is really failing is reported by the log's writes.
		if err := writeMark(m.DataDir, h.Mark()); err != nil {
			m.logger.Debug("cannot note the newest head on the disk", "error", err)
		}
		m.keepInline(h, len(h.Voters) > 0) // only voters have a backlog
	}
}
