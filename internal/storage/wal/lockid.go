package wal

import (
	"encoding/binary"
	"fmt"
	"syscall"

	"github.com/cespare/xxhash/v2"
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
	file = xxhash.Sum64(fmt.Append(nil, stat.Ino, createdNanos(lock.File)))
	if boot := bootID(); boot != "" {
		held = xxhash.Sum64(fmt.Append(nil, boot, stat.Dev, file))
	}
	return file, held
}

// Touch makes a stamp durable in the lock's file, which shows that this process still has the disk.
// A disk that says that it is full has shown that too. Touch may run beside any other call.
func (l *Log) Touch(stamp uint64) error {
	lock, ok := l.lock.(osLock)
	if !ok {
		return nil
	}
	_, err := lock.WriteAt(binary.LittleEndian.AppendUint64(nil, stamp), 0)
	if err == nil {
		err = lock.Sync()
	}
	if lock.lost() { // an open file takes writes though its directory has been moved away
		return fmt.Errorf("%s: %w", lockName, ErrGone)
	}
	if isFull(err) {
		return nil
	}
	return err
}

// Stamp returns that of the last Touch of this directory, or 0.
func (l *Log) Stamp() uint64 {
	var stamp [8]byte
	if lock, ok := l.lock.(osLock); ok {
		_, _ = lock.ReadAt(stamp[:], 0)
	}
	return binary.LittleEndian.Uint64(stamp[:])
}
