package node

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/replication/replica"
)

// shelfTimeout lets a slow disk take a gigabyte. A restore goes on without one that takes longer.
const shelfTimeout = 30 * time.Second

// A shelvedFile holds some of the writes that arrived during a restore. It has no name, and so cannot be left behind.
type shelvedFile struct {
	env      *env
	file     *os.File
	key      *crypt.Key
	lengths  []int // of the pieces in the file
	bytes    int
	checksum uint64
}

func (e *env) Shelve(pieces [][]byte) replica.Shelved {
	if e.DataDir == "" {
		return nil
	}
	f := &shelvedFile{env: e, key: e.keys.NewKey()}
	if !f.try(func() error { return f.write(pieces) }) {
		return nil
	}
	return f
}

func (f *shelvedFile) write(pieces [][]byte) (err error) {
	for _, piece := range pieces {
		n := len(piece) + f.key.Overhead()
		f.bytes, f.lengths = f.bytes+n, append(f.lengths, n)
	}
	if spare, err := f.env.diskSpareBytes(); err != nil || spare-diskReserveBytes < int64(f.bytes) {
		return errors.Join(errors.New("it has no room"), err)
	}
	if f.file, err = os.CreateTemp(f.env.DataDir, "restoring-"); err != nil {
		return err
	}
	sum := xxhash.New()
	for err = os.Remove(f.file.Name()); err == nil && len(pieces) > 0; pieces = pieces[1:] {
		_, err = io.MultiWriter(f.file, sum).Write(f.key.Encrypted(pieces[0], nil))
	}
	if f.checksum = sum.Sum64(); err != nil {
		f.Drop()
	}
	return err
}

func (f *shelvedFile) Take() []byte {
	defer f.Drop()
	data := make([]byte, f.bytes)
	if !f.try(func() error {
		_, err := f.file.ReadAt(data, 0)
		if err == nil && xxhash.Sum64(data) != f.checksum {
			return errors.New("it has changed them")
		}
		return err
	}) {
		return nil
	}
	joined := data[:0]
	for _, n := range f.lengths {
		piece, err := f.key.Decrypt(data[:n], nil)
		if err != nil {
			return nil
		}
		joined, data = append(joined, piece...), data[n:]
	}
	return joined
}

// Drop does not wait, since freeing a large file takes longer than a step may.
func (f *shelvedFile) Drop() { go f.file.Close() }

// try reports whether do has succeeded in time, and logs why not.
func (f *shelvedFile) try(do func() error) bool {
	result, err := make(chan error, 1), errors.New("it does not answer")
	if (&wait.Disk{Timeout: shelfTimeout}).Try(func() { result <- do() }) {
		err = <-result
	}
	if err != nil {
		f.env.logger.Warn("the local disk cannot keep the writes that arrive during the restore, which may have to be repeated", "error", err)
	}
	return err == nil
}
