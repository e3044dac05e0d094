package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// Load finds the chunks that an earlier process spilled, and checks every byte of them. OpenLog calls it.
//
// A damaged file keeps its place if its footer or its neighbours show where it starts and ends. The node is then as it
// would be had the file gone bad just after the start: see mend.go. Otherwise Load fails, and the spill is empty.
func (s *Spill) Load() error {
	files, err := s.fs.List(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.broken = slices.DeleteFunc(files, func(file string) bool { return !isSpilled(spilledObject(file)) })
	if len(s.broken) == 0 {
		return nil
	}
	chunks, damage := make([]head.Chunk, len(s.broken)), make([]error, len(s.broken))
	for i, file := range s.broken {
		if chunks[i], damage[i] = s.check(s.dir, file); damage[i] != nil && !wal.IsDamage(damage[i]) {
			return fmt.Errorf("%s: %w", filepath.Join(SpillDir, file), damage[i])
		}
	}
	for i, file := range s.broken {
		if chunks[i] == (head.Chunk{}) && 0 < i && i < len(chunks)-1 {
			chunks[i] = standIn(file, chunks[i-1], chunks[i+1])
		}
		if spillFile(objname.Chunk(chunks[i])) != file {
			return fmt.Errorf("%s: %w", filepath.Join(SpillDir, file), errors.Join(damage[i], errNoPlace))
		}
		if i > 0 && chunks[i-1].Last != chunks[i].After {
			return fmt.Errorf("%s: %w: it does not follow %v", filepath.Join(SpillDir, file), codec.ErrCorrupt, chunks[i-1].Last)
		}
	}
	// A process that was killed may have left the last name in the page cache only.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return err
	}
	for i, file := range s.broken {
		if damage[i] != nil {
			s.damaged.Store(spilledObject(file), failedMends{})
		}
	}
	s.broken = nil
	s.set(chunks)
	return nil
}

var errNoPlace = fmt.Errorf("%w: nothing shows where it starts and ends", codec.ErrCorrupt)

// standIn describes a file that has lost its footer, by the chunks on either side. No read of it succeeds.
func standIn(file string, before, next head.Chunk) head.Chunk {
	name, _ := objname.Parse(spilledObject(file))
	c := gap(before.Cluster, before.Last, next.After, before.Wall)
	c.Epoch, c.Omitted = spillEpoch, name.Serial
	return c
}

func (s *Spill) check(dir, file string) (head.Chunk, error) {
	data, err := s.fs.ReadFile(filepath.Join(dir, file))
	if err != nil {
		return head.Chunk{}, err
	}
	return describeObject(s.keys, spilledObject(file), data)
}

// describeObject checks all of a chunk's object, and returns what its footer says. It does so even if the rest is damaged.
func describeObject(keys *crypt.Ring, name string, data []byte) (head.Chunk, error) {
	end := max(0, len(data)-trailerBytes)
	sections, damage := splitSections(keys, name, 0, data[:end])
	if errors.Is(damage, codec.ErrCorrupt) && end > 0 {
		offset := min(binary.LittleEndian.Uint64(data[end:]), uint64(end))
		sections, _ = splitSections(keys, name, int64(offset), data[offset:end])
	}
	footer, err := decodeFooter(sections[max(0, len(sections)-footerSections):], int64(len(data)))
	if err != nil {
		return head.Chunk{}, cmp.Or(damage, err)
	}
	return footer.chunks[0].Chunk, damage
}
