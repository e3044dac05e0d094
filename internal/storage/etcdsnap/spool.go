package etcdsnap

import (
	"errors"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/base/writeback"
	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// headroomBytes are left free. That is more than the caches leave for the log, so that they need not shrink.
const headroomBytes = 256 << 20

var (
	errDiskHangs = errors.New("this node's disk does not answer")
	errNoRoom    = errors.New("this node's disk has no more room")
	errRotten    = errors.New("this node's disk has damaged the file")
)

// A Scratch is where files can wait to be sent.
type Scratch struct {
	Dir string
	// SpareBytes returns how much more may be written there.
	SpareBytes func() (int64, error)
	Disk       wait.Disk
	Key        *crypt.Key // may be nil
}

func (s *Scratch) try(do func() error) error {
	result := make(chan error, 1)
	if !s.Disk.Try(func() { result <- do() }) {
		return errDiskHangs
	}
	return <-result
}

func (s *Scratch) checkRoom(bytes int64) error {
	spare, err := s.SpareBytes()
	if err == nil && spare < bytes+headroomBytes {
		return errNoRoom
	}
	return err
}

// A Spool keeps pieces in a file that has no name, and so can be neither deleted nor left behind.
// After an error it must only be closed.
type Spool struct {
	scratch *Scratch
	file    *os.File
	bytes   int64
	pieces  []spooledPiece
}

type spooledPiece struct {
	bytes int
	sum   uint64
}

// NewSpool returns nil if s, which may be nil, cannot take so many bytes.
func (s *Scratch) NewSpool(bytes int64) *Spool {
	spool := &Spool{scratch: s}
	if s == nil || s.try(func() (err error) {
		if err = s.checkRoom(bytes); err != nil {
			return err
		}
		if spool.file, err = os.CreateTemp(s.Dir, "snapshot-"); err != nil {
			return err
		}
		return os.Remove(spool.file.Name())
	}) != nil {
		return nil // the collector closes any file
	}
	return spool
}

// Add appends a piece. If it fails, it may still be reading that.
func (s *Spool) Add(piece []byte) error {
	offset := s.bytes
	piece = s.scratch.Key.Encrypted(piece, nil)
	s.bytes, s.pieces = offset+int64(len(piece)), append(s.pieces, spooledPiece{len(piece), xxhash.Sum64(piece)})
	return s.scratch.try(func() error {
		if err := s.scratch.checkRoom(int64(len(piece))); err != nil {
			return err
		}
		if _, err := s.file.Write(piece); err != nil {
			return err
		}
		return writeback.Start(s.file, offset, int64(len(piece))) // or the log's syncs would wait behind gigabytes
	})
}

// Each passes do the pieces in order. Each is valid until that returns.
func (s *Spool) Each(do func(piece []byte) error) error {
	var piece []byte
	var offset int64
	for _, p := range s.pieces {
		piece = slices.Grow(piece[:0], p.bytes)[:p.bytes]
		if err := s.scratch.try(func() error {
			_, err := s.file.ReadAt(piece, offset)
			return err
		}); err != nil {
			return err
		}
		if xxhash.Sum64(piece) != p.sum {
			return errRotten
		}
		plain, err := s.scratch.Key.Decrypt(piece, nil)
		if err != nil {
			return errRotten
		}
		if err := do(plain); err != nil {
			return err
		}
		offset += int64(p.bytes)
	}
	return nil
}

// Close gives the disk's room back.
func (s *Spool) Close() { _ = s.scratch.try(s.file.Close) }
