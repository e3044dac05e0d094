package wal

import (
	"errors"
	"io/fs"
	"syscall"
)

// Every other change to the log writes a new manifest before it deletes anything,
// which a full disk does not allow. So the log can also be emptied without writing
// a byte: its manifest is renamed. Under that name it still says whose directory
// this is and which incarnations ran on it, but its segments no longer count.

// isFull reports whether err is for want of space.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// empty gives up every entry, and frees every segment. The caller holds layout.
func (l *Log) empty() error {
	// An earlier call may have renamed it already.
	if err := l.fs.Rename(l.path(manifestName), l.path(emptiedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mu.Lock()
	l.segments, l.current, l.failed = nil, nil, syscall.ENOSPC
	l.mu.Unlock()
	closeFile(&l.file) // an open file keeps its blocks
	closeFile(&l.witnessFile)
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	l.removeUnusedSegments()
	return nil
}

// beginEmptied makes a directory without a manifest an emptied log. So one free block is enough to
// remember the incarnation, and a segment whose manifest is yet to come does not pass for damage.
func (l *Log) beginEmptied() error { return l.store(l.manifest, emptiedName) }

// removeEmptiedManifest must succeed, once there is a manifest again, before any entry
// counts as durable. Otherwise the loss of that manifest would pass for an empty log.
func (l *Log) removeEmptiedManifest() error {
	err := l.fs.Remove(l.path(emptiedName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return l.fs.SyncDir(l.dir)
}
