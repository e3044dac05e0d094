package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// The head may be the only object that has the entries of its inline chunks. The local log has them too, unless the
// node has restored them from that head, or a long backlog has pushed them out. If the head were then lost, nothing
// would lead to the rest of this disk, and a recovery could keep none of it. So those chunks get a file.

const inlineFile = "inline-chunks"

// inlineKeeper keeps that file. It is safe for concurrent use.
type inlineKeeper struct {
	mu     sync.Mutex
	newest *head.Head
	kept   []head.Chunk // what the file has, once newest is set
}

// readInline returns the chunks and their head's mark, or nothing if there is no sound file of that cluster.
func readInline(dataDir string, cluster uint64) head.SavedLog {
	data, _ := os.ReadFile(filepath.Join(dataDir, inlineFile))
	if saved, _ := head.DecodeSavedLog(data); saved.Seen.Cluster == cluster {
		return saved
	}
	return head.SavedLog{}
}

// note saves h's inline chunks if the log may lack them, and deletes the file once h carries none of those in it.
func (k *inlineKeeper) note(dataDir string, h *head.Head, mayLack bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.newest == nil {
		k.kept = readInline(dataDir, h.Cluster).Chunks
	} else if h.Counter < k.newest.Counter {
		h = k.newest
	}
	k.newest = h
	inline := slices.DeleteFunc(slices.Clone(h.Chunks), func(c head.Chunk) bool { return c.Inline == "" })
	path := filepath.Join(dataDir, inlineFile)
	switch {
	case slices.Equal(inline, k.kept):
	case mayLack && len(inline) > 0:
		saved := head.SavedLog{Seen: h.Mark(), Chunks: inline}
		if err := replaceFile(path, saved.Encode()); err != nil {
			return err
		}
		k.kept = inline
	case len(k.kept) > 0 && !slices.Contains(inline, k.kept[len(k.kept)-1]):
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		k.kept = nil
	}
	return nil
}

// replaceFile is atomic and durable.
func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), wal.OS.SyncDir(filepath.Dir(path)))
}

// keepInline does not wait for a disk that hangs. A later head makes up for what it skips.
func (m *member) keepInline(h *head.Head, mayLack bool) {
	m.inlineDisk.Try(func() {
		// A disk that is really failing is reported by the log's writes.
		if err := m.inline.note(m.DataDir, h, mayLack); err != nil {
			m.logger.Debug("cannot keep the head's inline chunks on the disk", "error", err)
		}
	})
}
