package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

const (
	// spillEpoch stands in a spilled chunk for the epoch of its writer. No leader has it, so a
	// spilled chunk never shares a name with one in the bucket.
	spillEpoch entry.Epoch = 0

	spillSuffix    = ".spill"
	spillDraftName = "draft" + spillSuffix
	// SpillHeadroomBytes is what a spill should leave free for the local log. It is less than the
	// caches leave, so they give up their space before the spill is refused any.
	SpillHeadroomBytes = diskHeadroomBytes / 2
)

// ErrSpillTrimmed says that a spilled chunk was deleted while it was being read, because the
// bucket now has its entries. Read them there.
var ErrSpillTrimmed = errors.New("the spilled chunk has been flushed and deleted")

// A Spill is a gapless run of chunks on the local disk, which holds committed entries that the
// bucket lacks. An Archive reads them like any other chunks, given the manifest from Spilled.
//
// Unlike the disk cache, a spill is durable, because the local log is trimmed of the entries that
// it holds. Damage to it is therefore damage to the log. It is safe for concurrent use.
type Spill struct {
	fs            wal.FS
	dir           string
	headroomBytes int64

	mu     sync.Mutex // is held while files are written or deleted, and guards packer
	packer packer
	chunks atomic.Pointer[[]head.Chunk] // never modified; each has a durable file
}

// NewSpill returns an empty spill in the local log's directory. It does no I/O.
func NewSpill(fs wal.FS, dir string, headroomBytes int64) *Spill {
	s := &Spill{fs: fs, dir: dir, headroomBytes: headroomBytes}
	s.set(nil)
	return s
}

// Chunks returns the spilled chunks, oldest first. The caller must not modify them.
func (s *Spill) Chunks() []head.Chunk { return *s.chunks.Load() }

func (s *Spill) set(chunks []head.Chunk) { s.chunks.Store(&chunks) }

// spillFile returns the name of the file that holds an object. Such names sort in the order of the log.
func spillFile(object string) string { return strings.ReplaceAll(object, "/", "_") + spillSuffix }

// Load finds the chunks that an earlier process spilled, and checks every byte of them. It is
// meant for wal.Options.Check. After an error the spill is empty.
func (s *Spill) Load() error {
	files, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	var chunks []head.Chunk
	for _, file := range files {
		if !strings.HasSuffix(file, spillSuffix) || file == spillDraftName {
			continue
		}
		c, err := s.check(file)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if n := len(chunks); n > 0 && chunks[n-1].Last != c.After {
			return fmt.Errorf("%w: %s does not follow %v", codec.ErrCorrupt, file, chunks[n-1].Last)
		}
		chunks = append(chunks, c)
	}
	s.set(chunks)
	return nil
}

func (s *Spill) check(file string) (head.Chunk, error) {
	data, err := s.fs.ReadFile(filepath.Join(s.dir, file))
	if err != nil {
		return head.Chunk{}, err
	}
	object := strings.ReplaceAll(strings.TrimSuffix(file, spillSuffix), "_", "/")
	sections, err := splitSections(object, 0, data[:max(0, len(data)-trailerBytes)])
	if err != nil {
		return head.Chunk{}, err
	}
	footer, err := decodeFooter(sections[len(sections)-1], int64(len(data)))
	if err != nil {
		return head.Chunk{}, err
	}
	return footer.chunks[0].Chunk, nil
}

// Resume keeps the loaded chunks that continue h's history, and returns them. It deletes the rest.
// h must have passed the check for a rollback.
func (s *Spill) Resume(h *head.Head) []head.Chunk {
	s.mu.Lock()
	defer s.mu.Unlock()
	chunks := endingAfter(s.Chunks(), h.Tip.Index)
	if len(chunks) > 0 {
		// A recovery may have discarded any entry of an earlier epoch.
		first := chunks[0]
		if first.Cluster != h.Cluster || first.Last.Epoch < h.Recovered || first.After.Index > h.Tip.Index {
			chunks = nil
		}
	}
	s.set(chunks)
	_ = s.removeUnlisted() // the next write tries again, and reports a failure
	return chunks
}

// Trim deletes the chunks of which the bucket has every entry. It does no I/O if there are none.
func (s *Spill) Trim(tip entry.Index) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	chunks := endingAfter(s.Chunks(), tip)
	if len(chunks) == len(s.Chunks()) {
		return nil
	}
	s.set(chunks)
	if len(chunks) == 0 {
		s.packer = packer{}
	}
	return s.removeUnlisted()
}

func endingAfter(chunks []head.Chunk, index entry.Index) []head.Chunk {
	for len(chunks) > 0 && chunks[0].Last.Index <= index {
		chunks = chunks[1:]
	}
	return chunks
}

// removeUnlisted deletes the files that hold none of the chunks. It goes from oldest to newest, and
// makes each deletion durable before the next, so that a crash leaves no gap.
func (s *Spill) removeUnlisted() error {
	files, err := s.fs.List(s.dir)
	if err != nil {
		return err
	}
	listed := make(map[string]bool)
	for _, c := range s.Chunks() {
		listed[spillFile(ChunkName(c))] = true
	}
	for _, file := range files {
		if !strings.HasSuffix(file, spillSuffix) || listed[file] {
			continue
		}
		if err := s.fs.SyncDir(s.dir); err != nil {
			return err
		}
		if err := s.fs.Remove(filepath.Join(s.dir, file)); err != nil {
			return err
		}
	}
	return nil
}

// write durably stores the object that s.packer holds.
func (s *Spill) write() error {
	if err := s.removeUnlisted(); err != nil {
		return err
	}
	if free, err := s.fs.FreeBytes(s.dir); err == nil && free < int64(len(s.packer.object))+s.headroomBytes {
		return fmt.Errorf("%w: %d bytes are free, and the local log needs %d", syscall.ENOSPC, free, s.headroomBytes)
	}
	draft := filepath.Join(s.dir, spillDraftName)
	f, err := s.fs.Open(draft, true)
	if err != nil {
		return err
	}
	if err := errors.Join(writeInPieces(f, s.packer.object), f.Close()); err != nil {
		return err
	}
	// The deletions above must be durable before the new file is.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	if err := s.fs.Rename(draft, filepath.Join(s.dir, spillFile(s.packer.name))); err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}

// writeInPieces syncs after each piece, so that a sync of the local log never waits behind much.
func writeInPieces(f wal.File, data []byte) error {
	var at int64
	for piece := range slices.Chunk(data, writeBackBytes) {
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

// read returns a range of a spilled chunk's object.
func (s *Spill) read(object string, offset, bytes int64) ([]byte, error) {
	data, err := s.fs.ReadRange(filepath.Join(s.dir, spillFile(object)), offset, bytes)
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(s.Chunks(), func(c head.Chunk) bool { return ChunkName(c) == object }) {
		return nil, ErrSpillTrimmed
	}
	return data, err
}

// isSpilled reports whether an object's name is that of a spilled chunk.
func isSpilled(object string) bool {
	name, ok := parseName(object)
	return ok && name.writer == spillEpoch
}

// Spilled returns a manifest of the spilled chunks, which is zero if there are none. Its floor is at or
// before the tip of the newest head that this node knows.
func (a *Archive) Spilled() head.Manifest {
	if a.opts.Spill == nil {
		return head.Manifest{}
	}
	chunks := a.opts.Spill.Chunks()
	if len(chunks) == 0 {
		return head.Manifest{}
	}
	return head.Manifest{Floor: chunks[0].After, Tip: chunks[len(chunks)-1].Last, Chunks: chunks}
}

// SpillChunk is like PutChunk, but adds the chunk to the spill, and returns once it is durable there.
// The records must be committed. They must follow the spill or else the flushed tip, and in that case
// the bucket must have all that was spilled before.
func (a *Archive) SpillChunk(cluster uint64, after entry.Position, records []entry.Record) (head.Chunk, error) {
	s := a.opts.Spill
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.Spilled().Tip != after {
		s.set(nil)
	}
	c := s.packer.packChunk(cluster, spillEpoch, after, records, a.opts.BlockBytes).chunks[0].Chunk
	if err := s.write(); err != nil {
		return head.Chunk{}, fmt.Errorf("spill to %s: %w", s.dir, err)
	}
	s.set(append(slices.Clip(s.Chunks()), c))
	return c, nil
}

// ReadChunk returns c's records after index.
func (a *Archive) ReadChunk(ctx context.Context, c head.Chunk, after entry.Index) ([]entry.Record, error) {
	blocks, err := a.DownloadChunk(ctx, c, nil)
	if err != nil {
		return nil, err
	}
	records, err := a.decodeChunk(c, blocks)
	return slices.DeleteFunc(records, func(r entry.Record) bool { return r.Index <= after }), err
}

// ReadSpilledValues is ReadValues for those of kvs that spilled entries wrote. It returns kvs with
// those elements set to nil. If the spill is trimmed meanwhile, it may yield a value twice.
func (a *Archive) ReadSpilledValues(ctx context.Context, kvs []*entry.KeyValue, yield func(i int, value []byte)) (rest []*entry.KeyValue, err error) {
	m := a.Spilled()
	if len(m.Chunks) == 0 {
		return kvs, nil
	}
	spilled, rest := make([]*entry.KeyValue, len(kvs)), slices.Clone(kvs)
	for i, kv := range kvs {
		if kv != nil && m.FirstRevision() <= kv.ModRevision && kv.ModRevision <= m.Tip.Revision {
			spilled[i], rest[i] = kv, nil
		}
	}
	err = a.ReadValues(ctx, m, spilled, yield)
	if errors.Is(err, ErrSpillTrimmed) {
		return a.ReadSpilledValues(ctx, kvs, yield)
	}
	return rest, err
}

// ReplaySpilled returns the state at the end of the spill, if the spill continues from state.
// Otherwise it returns state itself.
func (a *Archive) ReplaySpilled(ctx context.Context, state *store.State) (*store.State, error) {
	m, at := a.Spilled(), state.Position().Index
	if at < m.Floor.Index || at >= m.Tip.Index {
		return state, nil
	}
	r := restorer{archive: a, state: state}
	err := r.replay(ctx, m)
	return r.state, err
}

// saveSpilled uploads the spilled entries after the tip that seen records, as ordinary chunks. They
// lead from the chunks that the lost head named to the saved log, so Rebuild finds them all.
func (a *Archive) saveSpilled(ctx context.Context, seen head.Mark) error {
	for _, c := range endingAfter(a.Spilled().Chunks, seen.Tip.Index) {
		after := c.After
		if after.Index < seen.Tip.Index {
			after = seen.Tip
		}
		records, err := a.ReadChunk(ctx, c, after.Index)
		if err != nil {
			return err
		}
		if !records[0].Follows(after) {
			return nil // the spill is from before a recovery
		}
		err = a.retry(ctx, func() error {
			_, err := a.PutChunk(ctx, c.Cluster, max(seen.Epoch, c.Last.Epoch), after, records)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
