package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// ErrGone says that the log's files were deleted or replaced while it was open.
var ErrGone = errors.New("deleted or replaced while this node was using it")

// Check returns ErrGone if no later process could find the log. An open file that has
// lost its name goes on taking writes, so Append cannot tell. Call it now and then.
// Once it has failed, the log writes nothing more: the directory may be somebody else's.
func (l *Log) Check() error {
	l.worker.StepAside()
	if !l.manifestMu.TryLock() { // appends must not wait for Prepare's syncs
		return nil
	}
	defer l.manifestMu.Unlock()
	if l.failed == ErrClosed {
		return nil
	}
	if errors.Is(l.failed, ErrGone) {
		return l.failed
	}
	if name := l.missing(); name != "" {
		return l.fail(l.describe(fmt.Errorf("%s: %w", name, ErrGone)))
	}
	return nil
}

// missing names a file that the log needs and the directory has lost, if there is one.
func (l *Log) missing() string {
	if lock, ok := l.lock.(osLock); ok && lock.lost() {
		return lockName
	}
	if l.failed != nil { // Replace will start afresh
		return ""
	}
	names, err := l.fs.List(l.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	for _, name := range [...]string{manifestName, witnessName(l.witnesses)} {
		if !slices.Contains(names, name) {
			return name
		}
	}
	for _, s := range l.segments {
		if !slices.Contains(names, s.name()) {
			return s.name()
		}
	}
	return ""
}
