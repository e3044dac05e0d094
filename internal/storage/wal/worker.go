package wal

import (
	"github.com/cairn-kv/cairn/internal/base/loop"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// briefBytesMax of entries are encoded in about the time that it takes to step aside.
const briefBytesMax = 256 << 10

// UseWorker says that from now on the log's one caller is w's work, until it is called with nil.
// An ordinary append then blocks no thread. Whatever else may wait for the disk steps aside first.
func (l *Log) UseWorker(w *loop.Worker) { l.worker = w }

func isLong(entries []*entry.Entry) bool {
	bytes := 0
	for _, e := range entries {
		bytes += entry.OverheadBytes + len(e.Bytes())
	}
	return bytes > briefBytesMax
}

// appendSynced is writeAndSync for a batch or its witness.
func (l *Log) appendSynced(file File, b []byte, at int) error {
	if f, direct := file.(*directFile); direct && l.worker != nil && l.current.preallocated && len(b) <= directBytesMax {
		if tried, err := l.worker.WriteSynced(f.File, f.align(b), int64(at)); tried {
			return err
		}
	}
	l.worker.StepAside()
	return writeAndSync(file, b, at)
}
