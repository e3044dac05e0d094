// Package file is the bucket in a directory, for the processes of one machine.
//
// An object is a plain file with the object's name and bytes, so any tool can copy
// the directory to a real store. A put writes and syncs a draft, and then,
// holding a lock on the directory, tests its condition and renames the draft into place.
// So no crash leaves part of an object, and the lock is not held while bytes go to the disk.
//
// A rename can be seen before it is durable, and its process may die before it syncs the
// directory. So whoever reports what a directory holds syncs it first, and a power cut never takes back
// an answer. Only GetRange does not: its callers have learned of the object in some other way.
//
// journal/590-a-directory-as-a-bucket.md has the other designs.
package file

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/bucket"
)

// draftPrefix begins the names of the puts that are under way. No listing shows them.
const draftPrefix = ".cairn-put-"

// readerPasses is how often a directory is read without the lock. A name is missed only if it is replaced, and skipped, during each.
const readerPasses = 3

type store struct {
	root string
	// syncFile makes a file's bytes, or a directory's entries, durable.
	syncFile func(*os.File) error
	turn     chan struct{} // is full while a call holds the lock or polls it, so that the others queue
	writes   atomic.Bool   // it has taken the lock in order to write
	tidied   sync.Once
	placed   sync.Map // has a placement for each object at the top that this store has put, since any may be named as a landmark
}

// URL returns the URL of the bucket in a directory.
func URL(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return (&url.URL{Scheme: "file", Path: dir}).String(), err
}

// Open returns the bucket that a URL of the form file:///PATH names, and touches nothing.
// The first put makes the directory, but not its parent, without which there is no bucket.
func Open(_ context.Context, text string) (bucket.Bucket, error) {
	u, err := url.Parse(text)
	switch {
	case err != nil || u.Scheme != "file" || u.Host != "" || u.User != nil || !path.IsAbs(u.Path):
		return nil, errors.New("bucket URL: want file:///PATH, with three slashes and the directory's whole path")
	case u.RawQuery != "" || u.Fragment != "":
		return nil, errors.New("bucket URL: file:// takes no parameters: write ? as %3F and # as %23")
	}
	// The URL is part of the cluster's identity, so a directory should have few spellings.
	root := path.Clean(u.Path)
	if root != strings.TrimRight(u.Path, "/") {
		return nil, fmt.Errorf("bucket URL: want a directory below /, with no ., .. or // in its path, such as file://%s", path.Join(root, "cairn"))
	}
	return &store{root: root, syncFile: (*os.File).Sync, turn: make(chan struct{}, 1)}, nil
}

// etag never repeats for a name, since each put dates its file later than the last. The hash keeps
// different bytes apart even where times are coarse, or a file was changed by hand.
func etag(info fs.FileInfo, data []byte) string {
	return fmt.Sprintf("%x-%016x", info.ModTime().UnixNano(), xxhash.Sum64(data))
}

func (s *store) Get(ctx context.Context, name string) ([]byte, string, error) {
	data, info, err := s.read(ctx, name, 0, -1)
	if err = s.settled(name, err); err != nil {
		return nil, "", s.wrap("get", name, err)
	}
	return data, etag(info, data), nil
}

func (s *store) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if offset < 0 || length <= 0 {
		return nil, s.wrap("get", name, fmt.Errorf("bad range of %d bytes from %d", length, offset))
	}
	data, _, err := s.read(ctx, name, offset, length)
	return data, s.wrap("get", name, err)
}

// read takes a negative length for all that there is.
func (s *store) read(ctx context.Context, name string, offset, length int64) ([]byte, fs.FileInfo, error) {
	if err := errors.Join(ctx.Err(), checkName(name)); err != nil {
		return nil, nil, err
	}
	f, err := os.Open(s.path(name))
	if isMissing(err) {
		return nil, nil, s.absence(bucket.ErrNotFound)
	} else if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, nil, err
	}
	if info.IsDir() {
		return nil, nil, bucket.ErrNotFound
	}
	if rest := max(info.Size()-offset, 0); length < 0 || length > rest {
		length = rest
	}
	data, err := bucket.ReadBody(ctx, io.NewSectionReader(f, offset, length), length)
	return data, info, err
}

func (s *store) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	folder, _ := path.Split(prefix)
	if err := checkName(folder + "x"); err != nil {
		return nil, s.wrap("list", prefix, err)
	}
	list, err := s.walk(ctx, nil, folder, prefix)
	if err == nil && len(list) == 0 {
		err = s.absence(nil)
	}
	if err != nil {
		return nil, s.wrap("list", prefix, err)
	}
	slices.SortFunc(list, func(a, b bucket.Object) int { return strings.Compare(a.Name, b.Name) })
	return list, nil
}

// walk appends the objects in and below folder that have the prefix. It lists no ETags, which would take reading them.
func (s *store) walk(ctx context.Context, list []bucket.Object, folder, prefix string) ([]bucket.Object, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	files, err := s.readDir(ctx, folder)
	if err != nil && !isMissing(err) {
		return nil, err
	}
	for _, file := range files {
		name := folder + file.Name()
		if !strings.HasPrefix(name, prefix) || strings.HasPrefix(name, draftPrefix) || name == "lost+found" {
			continue
		}
		// A symbolic link counts as what it leads to, as it does for a get.
		switch info, err := os.Stat(s.path(name)); {
		case isMissing(err): // it has just been deleted
		case err != nil:
			return nil, err
		case info.IsDir():
			if list, err = s.walk(ctx, list, name+"/", prefix); err != nil {
				return nil, err
			}
		default:
			list = append(list, bucket.Object{Name: name, Bytes: info.Size(), Modified: info.ModTime()})
		}
	}
	return list, s.syncNearest(s.path(folder))
}

// readDir makes up for file systems that skip a name which is replaced while its directory is read. A process that writes
// keeps the other writers out. One that only reads must never hold them up, even if it is stopped, and reads several times instead.
func (s *store) readDir(ctx context.Context, folder string) (files []fs.DirEntry, _ error) {
	if s.writes.Load() {
		unlock, err := s.lock(ctx, syscall.LOCK_SH)
		if err != nil {
			return nil, err
		}
		defer unlock()
		return os.ReadDir(s.path(folder))
	}
	for range readerPasses {
		more, err := os.ReadDir(s.path(folder))
		if err != nil {
			return nil, err
		}
		files = append(files, more...)
	}
	slices.SortFunc(files, func(x, y fs.DirEntry) int { return strings.Compare(x.Name(), y.Name()) })
	return slices.CompactFunc(files, func(x, y fs.DirEntry) bool { return x.Name() == y.Name() }), nil
}

// absence returns answer, unless what is missing is the place for the bucket itself.
func (s *store) absence(answer error) error {
	if info, err := os.Stat(s.root); err == nil && !info.IsDir() {
		return fmt.Errorf("%w: %s is not a directory", bucket.ErrNoBucket, s.root)
	}
	if info, err := os.Stat(filepath.Dir(s.root)); isMissing(err) || err == nil && !info.IsDir() {
		return fmt.Errorf("%w: there is no directory %s", bucket.ErrNoBucket, filepath.Dir(s.root))
	}
	return answer
}

// settled returns outcome, once what that tells of an object is durable.
func (s *store) settled(name string, outcome error) error {
	if outcome == nil || errors.Is(outcome, bucket.ErrNotFound) || errors.Is(outcome, bucket.ErrConditionFailed) {
		if err := s.syncNearest(filepath.Dir(s.path(name))); err != nil {
			return err
		}
	}
	return outcome
}

// syncNearest syncs dir or, if that is gone, the nearest directory of the bucket above it.
func (s *store) syncNearest(dir string) error {
	for ; len(dir) >= len(s.root); dir = filepath.Dir(dir) {
		if err := s.syncDir(dir); !isMissing(err) {
			return err
		}
	}
	return nil
}

func (s *store) syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	// A file system that cannot be written, such as a backup's, may have no way to sync a directory.
	if err := s.syncFile(f); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

func checkName(name string) error {
	if !fs.ValidPath(name) || name == "." || strings.HasPrefix(name, draftPrefix) {
		return errors.New("a directory cannot hold an object of that name")
	}
	return nil
}

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

func (s *store) path(name string) string { return filepath.Join(s.root, name) }

func (s *store) wrap(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s file://%s/%s: %w", operation, s.root, name, err)
}
