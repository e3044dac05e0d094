package emulator

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/cairn-kv/cairn/bucket"
)

// uploadsDir holds the bodies of puts that have not taken effect. No bucket can
// have this name.
const uploadsDir = "_uploads"

// A disk keeps each object's bytes in the file BUCKET/ESCAPED-KEY, and nothing
// else anywhere: no index, and no stored ETags, which are hashes of the content.
// An object changes by one rename or unlink, so at every instant the directory
// is a valid bucket. Nothing is synced: it survives the process, not the machine.
type disk struct {
	dir     string
	lock    *os.File // the directory itself, locked against other emulators
	trickle *trickle

	// mu makes a check and its rename one step, and keeps a listing from
	// overlapping a change. Gets need no lock: a file is never written again.
	mu sync.RWMutex
}

func openDisk(dir string) (*disk, error) {
	d := &disk{dir: dir}
	err := d.createBucket(Bucket)
	if err != nil {
		return nil, err
	}
	if d.lock, err = os.Open(dir); err != nil {
		return nil, err
	}
	d.trickle = startTrickle(unwrittenBytesMax)
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		d.close()
		return nil, fmt.Errorf("lock %s: is another emulator using it? %w", dir, err)
	}
	uploads := filepath.Join(dir, uploadsDir)
	if err := errors.Join(os.RemoveAll(uploads), os.Mkdir(uploads, 0o700)); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disk) close() {
	d.trickle.stop()
	d.lock.Close()
}

func (d *disk) createBucket(name string) error {
	return os.MkdirAll(filepath.Join(d.dir, name), 0o700)
}

func (d *disk) hasBucket(name string) bool {
	_, err := os.Stat(filepath.Join(d.dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *disk) path(bucketName, key string) string {
	file := url.PathEscape(key)
	if file[0] == '.' { // or else ".." would be a way out
		file = "%2E" + file[1:]
	}
	return filepath.Join(d.dir, bucketName, file)
}

func (d *disk) open(bucketName, key string) (*os.File, error) {
	file, err := os.Open(d.path(bucketName, key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoSuchKey
	}
	return file, err
}

// An upload is a put's body in a file of its own.
type upload struct {
	path  string // empty once committed
	etag  string
	bytes int64
}

func (u *upload) discard() {
	if u.path != "" {
		os.Remove(u.path)
	}
}

func (d *disk) receive(body io.Reader) (*upload, error) {
	file, err := os.CreateTemp(filepath.Join(d.dir, uploadsDir), "")
	if err != nil {
		return nil, err
	}
	u := &upload{path: file.Name()}
	u.etag, u.bytes, err = fingerprint(io.TeeReader(body, file))
	if err = errors.Join(err, file.Close()); err != nil {
		u.discard()
		return nil, err
	}
	return u, nil
}

func fingerprint(content io.Reader) (etag string, bytes int64, err error) {
	digest := xxhash.New()
	bytes, err = io.Copy(digest, content)
	return fmt.Sprintf("%016x", digest.Sum64()), bytes, err
}

// etagOf leaves the file's offset where it was.
func etagOf(file *os.File) (string, error) {
	etag, _, err := fingerprint(io.NewSectionReader(file, 0, math.MaxInt64))
	return etag, err
}

// check returns nil if cond holds now.
func (d *disk) check(bucketName, key string, cond bucket.Condition) error {
	if cond == (bucket.Condition{}) {
		return nil
	}
	file, err := d.open(bucketName, key)
	if err == errNoSuchKey && cond.ETag == "" {
		return nil
	}
	if err != nil {
		return err // S3 too answers If-Match on a missing key with 404
	}
	defer file.Close()
	etag, err := etagOf(file)
	if err == nil && !cond.Holds(etag) {
		return errPrecondition
	}
	return err
}

func (d *disk) commit(u *upload, bucketName, key string, cond bucket.Condition) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.check(bucketName, key, cond); err != nil {
		return err
	}
	if err := os.Rename(u.path, d.path(bucketName, key)); err != nil {
		return err
	}
	u.path = ""
	d.trickle.add(d.path(bucketName, key), u.bytes)
	return nil
}

func (d *disk) remove(bucketName, key string) error {
	// While the file is open, unlinking it is quick however large it is.
	if file, err := d.open(bucketName, key); err == nil {
		defer file.Close()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := os.Remove(d.path(bucketName, key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// list yields, in order, the objects with the prefix whose keys are greater than
// after. Nothing changes until the loop ends.
func (d *disk) list(bucketName, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		d.mu.RLock()
		defer d.mu.RUnlock()
		files, err := os.ReadDir(filepath.Join(d.dir, bucketName))
		if err != nil {
			yield(bucket.Object{}, err)
			return
		}
		var keys []string
		for _, file := range files {
			key, err := url.PathUnescape(file.Name())
			if err == nil && file.Name()[0] != '.' && strings.HasPrefix(key, prefix) && key > after {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			info, err := os.Stat(d.path(bucketName, key))
			if err != nil {
				yield(bucket.Object{}, err)
				return
			}
			if !yield(bucket.Object{Name: key, Bytes: info.Size(), Modified: info.ModTime()}, nil) {
				return
			}
		}
	}
}

// listedETagBytesMax is the largest object whose ETag a listing shows. Finding one means reading the object.
const listedETagBytesMax = 4 << 10

// listedETag returns the quoted ETag of an object that list has just yielded, or "" to leave it out.
func (d *disk) listedETag(bucketName string, o bucket.Object) string {
	if o.Bytes > listedETagBytesMax {
		return ""
	}
	file, err := os.Open(d.path(bucketName, o.Name))
	if err != nil {
		return ""
	}
	defer file.Close()
	etag, err := etagOf(file)
	if err != nil {
		return ""
	}
	return `"` + etag + `"`
}

func (d *disk) storedBytes() (total int64, err error) {
	buckets, err := os.ReadDir(d.dir)
	for _, b := range buckets {
		if !b.IsDir() || !bucketPattern.MatchString(b.Name()) {
			continue
		}
		for object, err := range d.list(b.Name(), "", "") {
			if err != nil {
				return 0, err
			}
			total += object.Bytes
		}
	}
	return total, err
}
