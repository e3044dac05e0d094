package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A disk with a hole in its log or its spill vouches for nothing, so its node starts as if it were empty. But another
// disk may have a hole elsewhere. So the sound pieces stay as the *remains*: the spill's chunks, and runs of the log's
// entries. They are saved with the node's log for a recovery, and deleted once the bucket is shown to hold them.

// RemainsDir is the folder of the data directory that holds them.
const RemainsDir = "remains"

// A piece is a sound file of the remains: a spilled chunk, or else a run of entries, of whose After only the index is known.
type piece struct {
	head.Chunk
	file string
	data []byte // of a run for whose file there was no room
}

func (p piece) isChunk() bool { return isSpilled(spilledObject(p.file)) }

// OpenLog opens the log of the spill's data directory, and loads the spill. What is sound of a damaged one of
// either joins the remains. seen is the newest head that the directory knows of, if any.
func (s *Spill) OpenLog(o wal.Options, seen head.Mark) (*wal.Log, wal.Contents, error) {
	var unstored []piece
	opened := false
	o.Check, o.Forgotten = s.Load, s.keepBroken
	o.Salvage = func(cluster uint64, run []*entry.Entry) error {
		if run[len(run)-1].Index <= seen.Tip.Index {
			return nil
		}
		p, err := s.keepRun(cmp.Or(cluster, seen.Cluster), run)
		if err != nil && !opened {
			unstored = append(unstored, p)
		}
		return err
	}
	log, local, err := wal.Open(s.fs, filepath.Dir(s.dir), o)
	if opened = true; err != nil {
		return nil, local, err
	}
	if err := s.loadRemains(unstored); err != nil {
		return nil, local, errors.Join(err, log.Abandon())
	}
	return log, local, nil
}

func (s *Spill) remainsDir() string { return filepath.Join(filepath.Dir(s.dir), RemainsDir) }

// keepRun stores a description of the run, and then its entries.
func (s *Spill) keepRun(cluster uint64, run []*entry.Entry) (piece, error) {
	l := head.SavedLog{Seen: head.Mark{Cluster: cluster}, Base: entry.Position{Index: run[0].Index - 1}, Last: run[len(run)-1].Position, Partial: true}
	var p packer
	p.begin(s.keys, objname.Folder(objname.LogsPrefix, cluster)+objname.Range(run[0].Index, l.Last, l.Last.Epoch), 0)
	p.block = l.Encode()
	p.endBlock()
	p.packEntries(run, defaultBlockBytes)
	kept := piece{head.Chunk{Cluster: cluster, After: l.Base, Last: l.Last}, spillFile(p.name), p.object}
	if err := s.fs.MakeDir(s.remainsDir()); err != nil {
		return kept, err
	}
	return kept, s.store(filepath.Join(s.remainsDir(), kept.file), kept.data)
}

func (s *Spill) readRun(p piece) (l head.SavedLog, entries []*entry.Entry, err error) {
	data := p.data
	if data == nil {
		if data, err = s.fs.ReadFile(filepath.Join(s.remainsDir(), p.file)); err != nil {
			return l, nil, err
		}
	}
	sections, err := splitSections(s.keys, spilledObject(p.file), 0, data)
	if err != nil {
		return l, nil, err
	}
	if data, err = sections[0].unpack(nil); err != nil {
		return l, nil, err
	}
	if l, err = head.DecodeSavedLog(data); err != nil {
		return l, nil, err
	}
	entries, err = decodeSavedLog(l, sections[1:])
	return l, entries, err
}

// keepBroken moves the files of a spill that Load found damaged. Until the log has forgotten its
// incarnations they must stay where the next start finds the damage. It does no harm if they stay longer.
func (s *Spill) keepBroken() {
	if len(s.broken) == 0 || s.fs.MakeDir(s.remainsDir()) != nil {
		return
	}
	for len(s.broken) > 0 && s.fs.Rename(filepath.Join(s.dir, s.broken[0]), filepath.Join(s.remainsDir(), s.broken[0])) == nil {
		s.broken = s.broken[1:]
	}
	_ = errors.Join(s.fs.SyncDir(s.remainsDir()), s.fs.SyncDir(s.dir))
}

// loadRemains adds those on the disk to the pieces. A file that cannot be read is left for the operator.
func (s *Spill) loadRemains(pieces []piece) error {
	files, err := s.fs.List(s.remainsDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range s.broken {
		if c, err := s.check(s.dir, file); err == nil {
			pieces = append(pieces, piece{Chunk: c, file: file})
		}
	}
	for _, file := range files {
		p := piece{file: file}
		if p.isChunk() {
			p.Chunk, err = s.check(s.remainsDir(), file)
		} else {
			var l head.SavedLog
			l, _, err = s.readRun(p)
			p.Cluster, p.After, p.Last = l.Seen.Cluster, l.Base, l.Last
		}
		if err == nil {
			pieces = append(pieces, p)
		}
	}
	s.remains.Store(&pieces)
	return nil
}

// pieces returns those of a cluster, and those whose cluster the damage has hidden. s may be nil.
func (s *Spill) pieces(cluster uint64) []piece {
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*s.remains.Load()), func(p piece) bool { return p.Cluster != cluster && p.Cluster != 0 })
}

// Remains returns the last of a cluster's entries in the remains, or the zero position.
func (s *Spill) Remains(cluster uint64) (last entry.Position) {
	for _, p := range s.pieces(cluster) {
		if p.Last.Compare(last) > 0 {
			last = p.Last
		}
	}
	return last
}

// saveRemains uploads the pieces that may go on from the head under which l is saved.
func (a *Archive) saveRemains(ctx context.Context, l head.SavedLog) error {
	s, tip := a.opts.Spill, l.Seen.Tip
	pieces := slices.DeleteFunc(s.pieces(l.Seen.Cluster), func(p piece) bool { return p.Last.Index <= tip.Index || p.Last.Epoch < tip.Epoch })
	part := head.SavedLog{Node: l.Node, Seen: l.Seen, Process: l.Process, Sealed: l.Sealed, By: l.By, Partial: true}
	for _, p := range pieces {
		if p.isChunk() && p.Last.Compare(part.Last) > 0 {
			part.Base, part.Last = p.Last, p.Last
		}
	}
	// An empty log tells a recovery that chunks past a hole are committed, and no leader's last uploads.
	if part.Last.Index > 0 {
		if err := a.putLog(ctx, part, nil); err != nil {
			return err
		}
	}
	return pipeline(ctx, a, pieces, func(p piece) int64 { return 2 * cmp.Or(p.Bytes, int64(a.opts.PartBytes)) }, func(ctx context.Context, p piece) (_ struct{}, err error) {
		if p.isChunk() {
			return struct{}{}, a.saveChunk(ctx, l.Seen, p.Chunk)
		}
		_, entries, err := s.readRun(p)
		if wal.IsDamage(err) {
			return struct{}{}, nil
		} else if err != nil {
			return struct{}{}, err
		}
		part := part
		part.Base, part.Last = p.After, p.Last
		return struct{}{}, a.putLog(ctx, part, entries)
	}, func(struct{}) error { return nil })
}

// TrimRemains deletes the pieces that h's history is shown to hold, and returns the files of those that it has passed by.
// Those stay on the disk, and this process looks at them no more. It has one caller at a time.
func (a *Archive) TrimRemains(ctx context.Context, h *head.Head) (passedBy []string, err error) {
	s := a.opts.Spill
	due := slices.DeleteFunc(s.pieces(h.Cluster), func(p piece) bool { return p.Last.Index > h.Tip.Index })
	slices.SortFunc(due, func(x, y piece) int { return cmp.Compare(y.Last.Index, x.Last.Index) })
	held, judged := map[entry.Position]bool{}, map[string]bool{}
	defer func() {
		s.remains.Store(new(slices.DeleteFunc(slices.Clone(*s.remains.Load()), func(p piece) bool { return judged[p.file] })))
	}()
	for _, p := range due {
		kinship := OnHistory
		if !held[p.Last] { // a chunk that is held vouches for the one before
			if kinship, err = a.Kinship(ctx, h.Manifest, p.Last); err != nil {
				return passedBy, err
			}
		}
		if kinship != OnHistory {
			passedBy = append(passedBy, p.file)
		} else if err := s.fs.Remove(filepath.Join(s.remainsDir(), p.file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return passedBy, fmt.Errorf("%s: %w", RemainsDir, err)
		} else {
			held[p.After] = true
		}
		judged[p.file] = true
	}
	return passedBy, nil
}
