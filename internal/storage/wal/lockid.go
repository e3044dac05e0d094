package wal

import (
	"encoding/binary"
	"fmt"
	"io"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/internal/base/birth"
)

// LockID identifies the lock that the log holds on its directory. Both results are 0 if there is no telling.
//
// A copy of the directory's files has another file. A kernel grants the lock to one process at a time, and gives no
// other file its device and inode while it is open. So whoever gets the same held knows that this process is gone.
func (l *Log) LockID() (file, held uint64) {
	lock, ok := l.lock.(osLock)
	if !ok {
		return 0, 0
	}
	info, err := lock.Stat()
	if err != nil {
		return 0, 0
	}
	stat := info.Sys().(*syscall.Stat_t)
	// A copy that replaces a deleted file may get that file's inode, but not its time of creation.
	// The device is left out, because its number may change when the machine restarts.
	file = xxhash.Sum64(fmt.Append(nil, stat.Ino, birth.Nanos(lock.File)))
	if boot := bootID(); boot != "" {
		held = xxhash.Sum64(fmt.Append(nil, boot, stat.Dev, file))
	}
	return file, held
}

// Touch makes a stamp durable in the lock's file, which shows that this process still has the disk.
// On a full disk that stamp is 0. Touch may run beside any other call.
func (l *Log) Touch(stamp uint64) error {
	lock, ok := l.lock.(osLock)
	if !ok {
		return nil
	}
	err := writeStamp(lock, stamp)
	if lock.lost() { // an open file takes writes though its directory has been moved away
		return fmt.Errorf("%s: %w", lockName, ErrGone)
	}
	return err
}

type stampFile interface {
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

func writeStamp(f stampFile, stamp uint64) error {
	_, err := f.WriteAt(binary.LittleEndian.AppendUint64(nil, stamp), 0)
	if err == nil {
		err = f.Sync()
	}
	if !isFull(err) {
		return err
	}
	// The kernel knows that a disk is full without asking it. To empty the file takes no space, and leaves no
	// earlier process's stamp. It changes the file's times even if that is empty already, so the sync must reach the disk.
	if err := f.Truncate(0); err != nil {
		return err
	}
	return f.Sync()
}

// Stamp returns that of the last Touch of this directory, or 0.
func (l *Log) Stamp() uint64 {
	var stamp [8]byte
	if lock, ok := l.lock.(osLock); ok {
		_, _ = lock.ReadAt(stamp[:], 0)
	}
	return binary.LittleEndian.Uint64(stamp[:])
}
