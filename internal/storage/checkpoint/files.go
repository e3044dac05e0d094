package checkpoint

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// A kind is the extension of a file's name.
type kind string

const (
	keysFile  kind = "keys"  // some of a base's keys
	metaFile  kind = "meta"  // the rest of a base, which it completes
	trailFile kind = "trail" // the summaries of some entries

	draftName = "draft"
	// markName is an empty folder of the data directory. It says that a keeper has run there, though it may have had no room for files.
	markName = "full-node"
)

// ownName matches what any release's keeper writes. The folder may have been somebody's before it was a node's.
var ownName = regexp.MustCompile(`^(` + draftName + `|(\d+-){4}\d+\..+)$`)

var errHangs = errors.New("the disk does not answer")

// A file is what the name of one says. Files never change.
type file struct {
	kind kind
	line uint64
	// at is a base's index, or that of the entry which a trail's first follows.
	at entry.Index
	// count is a trail's entries, the number of a file of keys, or how many of those a base has.
	count uint64
	// work is about how many changes could be replayed in the time that it takes to replay or to write the file.
	work  int64
	bytes int64
}

// fileWork is the work that a file takes whatever is in it. It keeps a slow trickle of writes from leaving thousands.
const fileWork = 1000

func (f file) name() string {
	return fmt.Sprintf("%d-%d-%d-%d-%d.%s", f.line, f.at, f.count, f.work, f.bytes, f.kind)
}

func parseName(name string) (f file, ok bool) {
	numbers, extension, _ := strings.Cut(name, ".")
	f.kind = kind(extension)
	_, err := fmt.Sscanf(numbers, "%d-%d-%d-%d-%d", &f.line, &f.at, &f.count, &f.work, &f.bytes)
	return f, err == nil && f.name() == name && slices.Contains([]kind{keysFile, metaFile, trailFile}, f.kind)
}

// label is what the file's checksums bind it to. A file of keys is also bound to its base's checksum, which is 0 for the others.
func (f file) label(base entry.Checksum) string {
	return fmt.Sprintf("%s/%d-%d-%d-%d.%s", Dir, f.line, f.at, f.count, base, f.kind)
}

// end returns the last entry that the file accounts for.
func (f file) end() entry.Index {
	if f.kind == trailFile {
		return f.at + entry.Index(f.count)
	}
	return f.at
}

// isOf reports whether f is one of a base's files.
func (f file) isOf(base file) bool {
	return f.kind != trailFile && f.line == base.line && f.at == base.at
}

// follows reports whether f is a trail that may lead on from a base.
func (f file) follows(base file) bool {
	return f.kind == trailFile && f.line >= base.line && f.end() > base.at
}

func compareFiles(a, b file) int {
	return cmp.Or(cmp.Compare(a.line, b.line), cmp.Compare(a.at, b.at), cmp.Compare(a.kind, b.kind), cmp.Compare(a.count, b.count))
}

// newestBase returns the meta of the last base that is not past an entry.
func newestBase(files []file, limit entry.Index) (file, bool) {
	for _, f := range slices.Backward(files) {
		if f.kind == metaFile && f.at <= limit {
			return f, true
		}
	}
	return file{}, false
}

func filter(files []file, keep func(file) bool) []file {
	return slices.DeleteFunc(slices.Clone(files), func(f file) bool { return !keep(f) })
}

func totalBytes(files []file) (bytes int64) {
	for _, f := range files {
		bytes += f.bytes
	}
	return bytes
}

func totalWork(files []file) (work int64) {
	for _, f := range files {
		work += f.work
	}
	return work
}

// A folder is where the files are. Its reads give up on a disk that hangs, and its writes wait.
type folder struct {
	fs      wal.FS
	path    string
	key     *crypt.Key
	reads   *wait.Disk
	uncache func(path string) // or nil
}

// list returns the files, in order.
func (d folder) list() (files []file, _ error) {
	var names []string
	var err error
	if !d.reads.Try(func() { names, err = d.fs.List(d.path) }) {
		return nil, errHangs
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if f, ok := parseName(name); ok {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, compareFiles)
	return files, nil
}

// read returns a file's sections, decrypted.
func (d folder) read(f file) ([]byte, error) {
	var data []byte
	var err error
	if path := filepath.Join(d.path, f.name()); !d.reads.Try(func() {
		if d.uncache != nil {
			d.uncache(path)
		}
		data, err = d.fs.ReadFile(path)
	}) {
		return nil, errHangs
	}
	if err != nil {
		return nil, err
	}
	if int64(len(data)) != f.bytes {
		return nil, fmt.Errorf("%w: it has %d bytes", codec.ErrCorrupt, len(data))
	}
	return d.key.Decrypt(data, nil)
}

// write makes a file, atomically and durably, and returns it with its size.
func (d folder) write(f file, sections []byte) (file, error) {
	data := d.key.Encrypt(sections, 0, nil)
	f.bytes = int64(len(data))
	if err := d.fs.MakeDir(d.path); err != nil {
		return f, err
	}
	draft := filepath.Join(d.path, draftName)
	out, err := d.fs.Open(draft, true)
	if err != nil {
		return f, err
	}
	if err = out.WriteBehind(data, 0); err == nil {
		err = out.Sync()
	}
	if err = errors.Join(err, out.Close()); err == nil {
		err = d.fs.Rename(draft, filepath.Join(d.path, f.name()))
	}
	if err != nil {
		_ = d.fs.Remove(draft) // only to give the log its room back
		return f, err
	}
	return f, d.fs.SyncDir(d.path)
}

// keepOnly deletes the keeper's other files, and returns those of the files that are there.
func (d folder) keepOnly(files []file) []file {
	names, _ := d.fs.List(d.path)
	present := map[string]bool{}
	for _, name := range names {
		present[name] = true
	}
	files = filter(files, func(f file) bool { return present[f.name()] })
	for _, f := range files {
		delete(present, f.name())
	}
	for _, name := range names {
		if present[name] && ownName.MatchString(name) {
			_ = d.fs.Remove(filepath.Join(d.path, name)) // or else the next call does
		}
	}
	return files
}

// WasKept reports whether a data directory has a keeper's mark or a base, or cannot be shown to lack them.
func WasKept(disk wal.FS, dataDir string) bool {
	names, err := disk.List(dataDir)
	files, listErr := folder{fs: disk, path: filepath.Join(dataDir, Dir), reads: new(wait.Disk)}.list()
	_, hasBase := newestBase(files, math.MaxUint64)
	return err != nil || listErr != nil || hasBase || slices.Contains(names, markName)
}
