package identity

import (
	"fmt"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// fileOf returns what tells an anchor in a directory from every copy of it, or "" if a is no directory. Renaming or mounting a directory
// above it changes none of these. A copy may keep its time of modification, or be given its inode once it is deleted, but no tool sets the time of a change.
func fileOf(a *archive.Archive, anchor string) string {
	var stat unix.Stat_t
	if dir, isLocal := strings.CutPrefix(location(a), "file://"); !isLocal || anchor == "" || unix.Stat(path.Join(dir, anchor), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%x-%x-%x", stat.Dev, stat.Ino, stat.Ctim.Nano())
}

// isSameDirectory reports whether a is the very directory in which s was written, whatever its path is now.
func (s *storedIdentity) isSameDirectory(a *archive.Archive) bool {
	return s.File != "" && s.File == fileOf(a, s.Anchor)
}
