package file

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// The lock is held for some microseconds, unless its holder has been stopped.
	lockPollMin, lockPollMax = 50 * time.Microsecond, 10 * time.Millisecond
	lockTimeout              = 15 * time.Second
	// draftAge is when a draft is taken for a dead process's. If that is wrong, its put fails.
	draftAge = time.Minute
)

var errLocked = errors.New("another process holds the directory's lock, and may have been stopped")

func (s *store) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	tag, err := s.put(ctx, name, data, cond)
	if err = s.settled(name, err); err != nil {
		return "", s.wrap("put", name, err)
	}
	return tag, nil
}

func (s *store) put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	// Most puts that will fail need not write anything first.
	if err := s.mayChange(ctx, name, cond); err != nil {
		return "", err
	}
	if err := s.prepare(); err != nil {
		return "", err
	}
	draft, err := os.CreateTemp(s.root, draftPrefix)
	if err != nil {
		return "", err
	}
	s.handOver(draft.Name())
	tag, err := s.fill(draft, name, data)
	if err = errors.Join(err, draft.Close()); err == nil {
		err = s.change(ctx, name, cond, func(target string) error {
			if err := s.makeDir(filepath.Dir(target)); err != nil {
				return err
			}
			if strings.Contains(name, "/") {
				return os.Rename(draft.Name(), target)
			}
			return s.place(draft.Name(), name)
		})
	}
	if err != nil {
		_ = os.Remove(draft.Name()) // or else a later process does
	}
	return tag, err
}

// A placement is where an object was put, and its file.
type placement struct{ root, file os.FileInfo }

// place renames a draft to a name at the top, and remembers where.
func (s *store) place(draft, name string) error {
	root, rootErr := os.Stat(s.root)
	file, err := os.Stat(draft)
	if err = errors.Join(rootErr, err); err == nil {
		err = os.Rename(draft, s.path(name))
	}
	if err == nil {
		s.placed.Store(name, placement{root, file})
	}
	return err
}

// fill makes draft the durable next version of an object, and returns its ETag.
func (s *store) fill(draft *os.File, name string, data []byte) (string, error) {
	if _, err := draft.Write(data); err != nil {
		return "", err
	}
	// The kernel's own time moves in steps of milliseconds, and any clock can go back.
	date := time.Now()
	if old, err := os.Stat(s.path(name)); err == nil && !date.After(old.ModTime()) {
		date = old.ModTime().Add(time.Microsecond)
	}
	if err := os.Chtimes(draft.Name(), date, date); err != nil {
		return "", err
	}
	info, err := draft.Stat()
	if err != nil {
		return "", err
	}
	return etag(info, data), s.syncFile(draft)
}

func (s *store) Delete(ctx context.Context, name string) error {
	err := s.mayChange(ctx, name, bucket.Condition{})
	if err != nil {
		return s.wrap("delete", name, err)
	}
	if info, err := os.Stat(s.path(name)); isMissing(err) || err == nil && info.IsDir() {
		return s.wrap("delete", name, s.settled(name, s.absence(nil)))
	}
	s.placed.Delete(name)
	err = s.change(ctx, name, bucket.Condition{}, s.remove)
	return s.wrap("delete", name, s.settled(name, err))
}

// remove also takes away the directories that it leaves empty.
func (s *store) remove(target string) error {
	if err := os.Remove(target); err != nil && !isMissing(err) {
		return err
	}
	for dir := filepath.Dir(target); dir != s.root && syscall.Rmdir(dir) == nil; {
		dir = filepath.Dir(dir)
	}
	return nil
}

// change calls do with the object's path if cond holds, and lets nobody else write meanwhile.
func (s *store) change(ctx context.Context, name string, cond bucket.Condition, do func(target string) error) error {
	s.writes.Store(true)
	unlock, err := s.lock(ctx, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer unlock()
	if err := s.mayChange(ctx, name, cond); err != nil {
		return err
	}
	return do(s.path(name))
}

func (s *store) mayChange(ctx context.Context, name string, cond bucket.Condition) error {
	if err := errors.Join(ctx.Err(), checkName(name), bucket.CheckGuard(ctx), s.checkLandmark(ctx)); err != nil || cond == (bucket.Condition{}) {
		return err
	}
	var current string
	if data, info, err := s.read(bucket.WithBuffer(ctx, nil), name, 0, -1); err == nil {
		current = etag(info, data)
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if !cond.Holds(current) {
		return bucket.ErrConditionFailed
	}
	return nil
}

// checkLandmark keeps a put from landing under a mount point, where it would be hidden once the disk is back.
// An old copy there has the landmark too, but is another directory, and lacks the version that this store put last.
// A disk that has come back as another device has that version.
func (s *store) checkLandmark(ctx context.Context) error {
	name := bucket.Landmark(ctx)
	if name == "" {
		return nil
	}
	file, err := os.Stat(s.path(name))
	if isMissing(err) {
		return fmt.Errorf("%w: %s is missing, so its disk may not be mounted", bucket.ErrNoBucket, s.path(name))
	}
	last, known := s.placed.Load(name)
	if err != nil || !known || file.ModTime().Equal(last.(placement).file.ModTime()) {
		return err
	}
	root, err := os.Stat(s.root)
	if err == nil && !os.SameFile(root, last.(placement).root) {
		return fmt.Errorf("%w: %s is not the directory in which %s was last put, so its disk may not be mounted", bucket.ErrNoBucket, s.root, name)
	}
	return err
}

// lock takes the lock in one of flock's modes. The kernel frees it if the process dies.
func (s *store) lock(ctx context.Context, mode int) (unlock func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, lockTimeout, errLocked)
	defer cancel()
	f, err := os.Open(s.root)
	if err != nil {
		return nil, err
	}
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		f.Close()
		return nil, context.Cause(ctx)
	}
	unlock = func() {
		_ = syscall.Flock(int(f.Fd()), syscall.LOCK_UN) // closing is not enough while a child that is being started shares the file
		f.Close()
		<-s.turn
	}
	for pause := lockPollMin; ; pause = min(2*pause, lockPollMax) {
		if err = syscall.Flock(int(f.Fd()), mode|syscall.LOCK_NB); err == nil {
			return unlock, nil
		}
		if err != syscall.EWOULDBLOCK || wait.Sleep(ctx, pause) != nil {
			err = errors.Join(context.Cause(ctx), fmt.Errorf("lock %s: %w", f.Name(), err))
			unlock()
			return nil, err
		}
	}
}

// prepare makes the directory, and once clears it of what dead processes have left.
func (s *store) prepare() error {
	if err := s.makeDir(s.root); err != nil {
		return s.absence(err)
	}
	s.tidied.Do(func() {
		files, _ := os.ReadDir(s.root) // what stays only takes space
		for _, file := range files {
			if info, err := file.Info(); err == nil && strings.HasPrefix(file.Name(), draftPrefix) && time.Since(info.ModTime()) > draftAge {
				_ = os.Remove(s.path(file.Name()))
			}
		}
	})
	return nil
}

// makeDir returns once dir is durable. Nothing is put in a directory before that, so one that
// holds anything is durable. An empty one may be the work of a process that died before it could sync.
func (s *store) makeDir(dir string) error {
	if f, err := os.Open(dir); err == nil {
		_, err = f.Readdirnames(1)
		if f.Close(); err != io.EOF {
			return err
		}
	}
	if dir != s.root {
		if err := s.makeDir(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	s.handOver(dir)
	return s.syncDir(filepath.Dir(dir))
}

// handOver gives what root has made to the bucket's owner, whose node could not read it otherwise.
func (s *store) handOver(path string) {
	if os.Geteuid() != 0 {
		return
	}
	if root, err := os.Stat(s.root); err == nil && path != s.root {
		owner := root.Sys().(*syscall.Stat_t)
		_ = os.Lchown(path, int(owner.Uid), int(owner.Gid)) // some file systems have no owners
	}
}
