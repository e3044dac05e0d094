package wal

import (
	"errors"
	"io/fs"
	"syscall"
)

// Every other change to the log writes a new manifest before it deletes anything, which is
// impossible on a full disk. So the log can also be emptied without writing a byte, by
// renaming its manifest to emptiedName. Under that name the manifest still records the node,
// the cluster and the incarnations, but its list of segments is ignored.

// isFull reports whether err says that the disk is full.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// empty drops every entry, and deletes every segment. The caller holds manifestMu.
func (l *Log) empty() error {
	// An earlier call may have renamed it already.
	if err := l.fs.Rename(l.path(manifestName), l.path(emptiedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mu.Lock()
	l.segments = nil
	l.current = nil
	l.failed = syscall.ENOSPC
	l.mu.Unlock()
	l.closeFile() // an open file keeps its blocks
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	l.removeUnusedSegments()
	return nil
}

// removeEmptiedManifest removes the file that empty left. It must succeed after a new manifest
// has been written, and before any entry counts as durable. Otherwise, if the new manifest
// were lost, the log would look empty instead of damaged.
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
