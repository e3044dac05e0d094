package identity

import (
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/base/birth"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// pathOf returns that of an anchor's file, or "" if a is no directory.
func pathOf(a *archive.Archive, anchor string) string {
	if dir, isLocal := strings.CutPrefix(location(a), "file://"); isLocal && anchor != "" {
		return path.Join(dir, anchor)
	}
	return ""
}

// createdOf returns the Unix time in milliseconds at which an anchor's file was created, or 0 if there is no telling.
func createdOf(a *archive.Archive, anchor string) int64 {
	f, err := os.Open(pathOf(a, anchor))
	if err != nil {
		return 0
	}
	defer f.Close()
	return time.Unix(0, birth.Nanos(f)).UnixMilli()
}

// checkCreated returns ErrCopy if the anchor is shown to be another file than s's, as in a copy that has kept the times of modification.
func (s *storedIdentity) checkCreated(a *archive.Archive) error {
	if created := createdOf(a, s.Anchor); created != 0 && s.Created != 0 && !sameTime(created, s.Created) {
		return fmt.Errorf("%w: %s was created at %s, but this file at %s", ErrCopy, s.Anchor,
			time.UnixMilli(s.Created).UTC().Format(time.RFC3339Nano), time.UnixMilli(created).UTC().Format(time.RFC3339Nano))
	}
	return nil
}

// fileOf returns what tells an anchor in a directory from every copy of it, or "" if a is no directory. Renaming or mounting a directory
// above it changes none of these. A copy may keep its time of modification, or be given its inode once it is deleted, but no tool sets the time of a change.
func fileOf(a *archive.Archive, anchor string) string {
	var stat unix.Stat_t
	if unix.Stat(pathOf(a, anchor), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%x-%x-%x", stat.Dev, stat.Ino, stat.Ctim.Nano())
}

// isSameDirectory reports whether a is the very directory in which s was written, whatever its path is now.
func (s *storedIdentity) isSameDirectory(a *archive.Archive) bool {
	return s.File != "" && s.File == fileOf(a, s.Anchor)
}
