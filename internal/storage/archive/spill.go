package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

const (
	// SpillDir is the folder of the data directory that holds the spill.
	SpillDir       = "backlog"
	spillDraftName = "draft"
	// spillEpoch stands in a spilled chunk for the epoch of its writer. No leader has it, so a
	// spilled chunk never shares a name with one in the bucket.
	spillEpoch entry.Epoch = math.MaxInt64
	// spillSyncBytes are written at a time, so that a sync of the local log never waits behind more.
	spillSyncBytes = 512 << 10
)

// ErrSpillTrimmed says that a spilled chunk was deleted while it was being read, because the
// bucket now has its entries. Read them there.
var ErrSpillTrimmed = errors.New("the spilled chunk has been flushed and deleted")

var errDiskHangs = errors.New("the disk that has the backlog does not answer")

// A Spill is a gapless run of chunks on the local disk, which holds committed entries that the
// bucket lacks. An Archive reads them like any other chunks, given the manifest from Spilled.
//
// Unlike the disk cache, a spill is durable, because the local log is trimmed of the entries that
// it holds. mend.go deals with damage to it. It is safe for concurrent use.
type Spill struct {
	fs     wal.FS
	dir    string
	keys   *crypt.Ring
	chunks atomic.Pointer[[]head.Chunk] // elements are never modified; each has a durable file

	remains atomic.Pointer[[]piece] // see remains.go
	broken  []string                // the files that Load could not put in a row, until they join the remains

	damaged sync.Map // from each object that a reader has found so, to its failedMends
	waits   sync.Map // from such an object to what its upload was last logged to wait for

	// A disk may take reads while its writes hang.
	reads, deletes wait.Disk

	ioMu     sync.Mutex // is held while a file is written or deleted, and guards doubtful
	doubtful string     // the path of a chunk whose write failed, and which may exist

	mu      sync.Mutex // guards garbage and changes to chunks. It is taken after ioMu, and never held across I/O
	garbage []string   // the files to delete, oldest first
}

// NewSpill returns an empty spill in a data directory. It does no I/O.
func NewSpill(fs wal.FS, dataDir string, keys *crypt.Ring) *Spill {
	s := &Spill{fs: fs, keys: keys, dir: filepath.Join(dataDir, SpillDir)}
	s.set(nil)
	s.remains.Store(new([]piece))
	return s
}

// SetTimeout has reads and Trim fail if the disk takes longer. It must come before any of them.
func (s *Spill) SetTimeout(d time.Duration) { s.reads.Timeout, s.deletes.Timeout = d, d }

// Chunks returns the spilled chunks, oldest first. The caller must not modify them. s may be nil.
func (s *Spill) Chunks() []head.Chunk {
	if s == nil {
		return nil
	}
	return slices.Clip(*s.chunks.Load())
}

func (s *Spill) set(chunks []head.Chunk) { s.chunks.Store(&chunks) }

// spillFile returns the name of the file that holds an object. Such names sort in the order of the log.
func spillFile(object string) string { return strings.ReplaceAll(object, "/", "_") }

func spilledObject(file string) string { return strings.ReplaceAll(file, "_", "/") }

// isSpilled reports whether an object's name is that of a spilled chunk.
func isSpilled(object string) bool {
	name, ok := objname.Parse(object)
	return ok && name.Kind == objname.ChunksPrefix && name.Writer == spillEpoch
}

// Resume keeps the loaded chunks that continue h's history, and returns them. It deletes the rest.
// h must have passed the check for a rollback, and a spill that it may lack must have been moved away.
func (s *Spill) Resume(h *head.Head) []head.Chunk {
	through := h.Tip.Index
	if kept := endingAfter(s.Chunks(), through); len(kept) > 0 {
		// A recovery may have discarded any entry of an earlier epoch.
		if first := kept[0]; first.Cluster != h.Cluster || first.Last.Epoch < h.Recovered || first.After.Index > h.Tip.Index {
			through = kept[len(kept)-1].Last.Index
		}
	}
	_ = s.Trim(through) // the next write tries again, and reports a failure
	return s.Chunks()
}

// MoveTo gives the spill to another data directory, before any write. That needs no room, which a disk with a backlog may not have.
func (s *Spill) MoveTo(dataDir string) error {
	if err := s.fs.Rename(s.dir, filepath.Join(dataDir, SpillDir)); err != nil {
		return err
	}
	s.set(nil)
	return errors.Join(s.fs.SyncDir(dataDir), s.fs.SyncDir(filepath.Dir(s.dir)))
}

func endingAfter(chunks []head.Chunk, index entry.Index) []head.Chunk {
	return chunks[sort.Search(len(chunks), func(i int) bool { return chunks[i].Last.Index > index }):]
}

// Trim deletes the chunks of which the bucket has every entry. It does no I/O if there are none.
// They leave the spill at once, whatever becomes of their files.
func (s *Spill) Trim(tip entry.Index) (err error) {
	for more := true; more; { // a write may come between two deletions
		more, err = s.TrimOne(tip)
	}
	return err
}

// TrimOne is Trim, but deletes at most one file, since each takes a sync. It reports whether to call it again.
func (s *Spill) TrimOne(tip entry.Index) (more bool, _ error) {
	if s.forget(tip); s.oldestGarbage() == "" {
		return false, nil
	}
	var err error
	if !s.deletes.Try(func() {
		s.ioMu.Lock()
		defer s.ioMu.Unlock()
		err = s.removeOldest()
	}) {
		return false, errDiskHangs
	}
	return err == nil, err
}

// forget makes garbage of the chunks that end no later than an index.
func (s *Spill) forget(through entry.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := *s.chunks.Load()
	kept := endingAfter(all, through)
	for _, c := range all[:len(all)-len(kept)] {
		s.garbage = append(s.garbage, spillFile(objname.Chunk(c)))
	}
	if len(kept) == 0 {
		kept = nil
	}
	s.set(kept)
}

func (s *Spill) oldestGarbage() (file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.garbage) > 0 {
		file = s.garbage[0]
	}
	return file
}

// removeOldest deletes one file of the garbage. Each deletion is durable before the next, so that a crash leaves no gap.
// The caller holds ioMu.
func (s *Spill) removeOldest() error {
	file := s.oldestGarbage()
	if file == "" {
		return nil
	}
	if err := s.fs.Remove(filepath.Join(s.dir, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.fs.SyncDir(s.dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.garbage = s.garbage[1:]
	return nil
}

// add durably stores c's object. If that does not follow the spill, it begins a new one.
func (s *Spill) add(c head.Chunk, object []byte) error {
	s.ioMu.Lock()
	defer s.ioMu.Unlock()
	if chunks := s.Chunks(); len(chunks) == 0 || chunks[len(chunks)-1].Last != c.After {
		if err := s.begin(c.After.Index); err != nil {
			return err
		}
	} else if _, err := s.fs.ReadRange(filepath.Join(s.dir, spillFile(objname.Chunk(chunks[0]))), 0, 1); err != nil {
		// Somebody has made room. What came after the gap could never be uploaded from this disk.
		return fmt.Errorf("the start of the backlog is lost: %w", err)
	}
	if err := s.write(objname.Chunk(c), object); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.set(append(*s.chunks.Load(), c))
	return nil
}

// begin leaves an empty folder, since a file from an earlier spill would make a gap.
func (s *Spill) begin(flushed entry.Index) error {
	s.forget(flushed)
	err := s.fs.MakeDir(s.dir)
	for err == nil && s.oldestGarbage() != "" {
		err = s.removeOldest()
	}
	return err
}

// write durably stores an object.
func (s *Spill) write(name string, object []byte) error {
	if s.doubtful != "" {
		// It may end elsewhere than this one, and the two would not follow each other.
		if err := s.fs.Remove(s.doubtful); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := s.fs.SyncDir(s.dir); err != nil {
			return err
		}
	}
	s.doubtful = filepath.Join(s.dir, spillFile(name))
	if err := s.store(s.doubtful, object); err != nil {
		return err
	}
	s.doubtful = ""
	return nil
}

// replace stores c anew from its records, unless c has been trimmed. It may come out with other bytes, if an
// earlier release wrote it, and with another name, if they have other previous values loaded: see current.
func (s *Spill) replace(c head.Chunk, records []entry.Record, blockBytes int) error {
	var p packer
	mended := p.packChunk(s.keys, c.Cluster, spillEpoch, c.After, records, blockBytes).chunks[0].Chunk
	if mended.Last != c.Last {
		return errors.New("the records do not make that chunk")
	}
	s.ioMu.Lock()
	defer s.ioMu.Unlock()
	if !slices.Contains(s.Chunks(), c) {
		return nil
	}
	// Two files must never have the same entries. A crash before the rename leaves a damaged file, as before.
	from, to := spillFile(objname.Chunk(c)), spillFile(p.name)
	if err := s.store(filepath.Join(s.dir, from), p.object); err != nil {
		return err
	}
	if from != to {
		if err := s.fs.Rename(filepath.Join(s.dir, from), filepath.Join(s.dir, to)); err != nil {
			return err
		}
	}
	s.mu.Lock()
	chunks := slices.Clone(s.Chunks())
	if i := slices.Index(chunks, c); i >= 0 {
		chunks[i] = mended
		s.set(chunks)
	} else if i := slices.Index(s.garbage, from); i >= 0 { // it was trimmed meanwhile
		s.garbage[i] = to
	}
	s.mu.Unlock()
	return s.fs.SyncDir(s.dir)
}

// current returns the chunk that has replaced c, or else c. s may be nil.
func (s *Spill) current(c head.Chunk) head.Chunk {
	if rest := endingAfter(s.Chunks(), c.After.Index); c.Epoch == spillEpoch && len(rest) > 0 && rest[0].After == c.After && rest[0].Last == c.Last {
		return rest[0]
	}
	return c
}

// store makes a file, atomically and durably.
func (s *Spill) store(path string, data []byte) error {
	draft := filepath.Join(filepath.Dir(path), spillDraftName)
	f, err := s.fs.Open(draft, true)
	if err != nil {
		return err
	}
	if err := errors.Join(writeInPieces(f, data), f.Close()); err != nil {
		_ = s.fs.Remove(draft) // only to give the log its room back
		return err
	}
	if err := s.fs.Rename(draft, path); err != nil {
		return err
	}
	return s.fs.SyncDir(filepath.Dir(path))
}

func writeInPieces(f wal.File, data []byte) error {
	var at int64
	for piece := range slices.Chunk(data, spillSyncBytes) {
		if _, err := f.WriteAt(piece, at); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
		at += int64(len(piece))
	}
	return nil
}

// read returns a range of a spilled chunk's object, or as much of it as the file has.
func (s *Spill) read(object string, offset, bytes int64) ([]byte, error) {
	var data []byte
	var err error
	if !s.reads.Try(func() {
		data, err = s.fs.ReadRange(filepath.Join(s.dir, spillFile(object)), offset, bytes)
		if errors.Is(err, fs.ErrNotExist) && len(*s.remains.Load()) > 0 {
			data, err = s.fs.ReadRange(filepath.Join(s.remainsDir(), spillFile(object)), offset, bytes)
		}
	}) {
		return nil, errDiskHangs
	}
	if errors.Is(err, fs.ErrNotExist) {
		name, _ := objname.Parse(object)
		if chunks := s.Chunks(); len(chunks) == 0 || name.Last <= chunks[0].After.Index {
			return nil, ErrSpillTrimmed
		}
		return nil, nil // which its reader takes for damage
	}
	return data, err
}
