package etcdsnap

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

const (
	// A database is a whole number of sectors, which is how a hash after it shows.
	sectorBytes = 512
	// hashStepBytes are read between looks at the context.
	hashStepBytes = 1 << 20

	progressInterval = 2 * time.Second
)

// ErrNoHash says that a file lacks the hash that `etcdctl snapshot save` appends.
var ErrNoHash = errors.New("it does not end in a hash: it is cut short, or was copied from a data directory, which takes --allow-no-hash")

// ReadOptions configure Read.
type ReadOptions struct {
	// AllowNoHash accepts a database that was copied from etcd's data directory.
	AllowNoHash bool
	// Keys are those of the cluster that is being made. They also open a snapshot that a node has encrypted.
	Keys *crypt.Ring
	// Logger gets progress.
	Logger *slog.Logger
}

type reader struct {
	ReadOptions
	progress rate.Sometimes
	fileHash []byte
	seed     store.Seed
}

func newReader(o ReadOptions) *reader {
	return &reader{ReadOptions: o, progress: rate.Sometimes{Interval: progressInterval}}
}

// Read returns the state that the snapshot at path holds. It may be compressed, or in an archive.
func Read(ctx context.Context, path string, o ReadOptions) (*store.State, error) {
	r := newReader(o)
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	u := unpacker{ctx: ctx, keys: o.Keys}
	defer u.close()
	file, err := u.find(f)
	if err != nil {
		return nil, err
	}
	if err := r.view(ctx, file, func(d *database) error {
		return errors.Join(r.readCompaction(d), r.readLeases(d), r.readPolicy(d), r.readKeys(d, math.MaxInt64))
	}); err != nil {
		return nil, err
	}
	return r.seed.State()
}

// hash returns the hash of f's first bytes, and where the zeros begin in which those end.
func (r *reader) hash(ctx context.Context, f io.ReaderAt, size int64) (sum []byte, zerosFrom int64, _ error) {
	hash, buffer := sha256.New(), make([]byte, min(hashStepBytes, size))
	for done := int64(0); done < size; done += hashStepBytes {
		r.progress.Do(func() { r.Logger.Info("checking the file", "bytes", done, "of", size) })
		step := buffer[:min(hashStepBytes, size-done)]
		if _, err := f.ReadAt(step, done); err != nil || ctx.Err() != nil {
			return nil, 0, errors.Join(err, ctx.Err())
		}
		hash.Write(step)
		if n := len(bytes.TrimRight(step, "\x00")); n > 0 {
			zerosFrom = done + int64(n)
		}
	}
	return hash.Sum(nil), zerosFrom, nil
}

// open checks a file against its hash or, without one, against itself.
func (r *reader) open(ctx context.Context, f *io.SectionReader) (*database, error) {
	size, hashed := f.Size(), f.Size()%sectorBytes == sha256.Size
	if hashed {
		size -= sha256.Size
	}
	header, err := readHeader(f, size)
	if err != nil {
		return nil, err
	}
	if !hashed && !r.AllowNoHash {
		return nil, ErrNoHash
	}
	var zerosFrom int64
	if r.fileHash, zerosFrom, err = r.hash(ctx, f, size); err != nil {
		return nil, err
	}
	if hashed {
		stored := make([]byte, sha256.Size)
		if _, err := f.ReadAt(stored, size); err != nil || !bytes.Equal(stored, r.fileHash) {
			return nil, cmp.Or(err, fmt.Errorf("%w: the file does not match its hash", codec.ErrCorrupt))
		}
	}
	d, err := openDatabase(ctx, f, header)
	if err == nil && !hashed {
		err = d.check(zerosFrom)
	}
	return d, err
}

// view checks a database, starts the seed, and calls look.
func (r *reader) view(ctx context.Context, f *io.SectionReader, look func(*database) error) error {
	d, err := r.open(ctx, f)
	if err != nil {
		return err
	}
	if !d.has(keyBucket) || !d.has(leaseBucket) || !d.has(metaBucket) {
		return errors.New("it is not etcd's database")
	}
	// Objects are named after the chain's checksum, so no two files share names.
	r.seed = store.Seed{Checksum: entry.Checksum(binary.BigEndian.Uint64(r.fileHash)), Wall: time.Now().UnixMilli(), Revision: entry.Origin.Revision}
	return look(d)
}

// readCompaction finds the revision of a store whose last changes were compacted away.
func (r *reader) readCompaction(d *database) error {
	meta, err := d.items(metaBucket)
	if err != nil {
		return err
	}
	for _, mark := range compactionMarks {
		if value := meta[string(mark)]; value != nil {
			revision, _, err := parseRevisionKey(value)
			if err != nil {
				return err
			}
			r.seed.Revision = max(r.seed.Revision, revision)
		}
	}
	return nil
}

func (r *reader) readLeases(d *database) error {
	return d.each(leaseBucket, oldestFirst, func(id, value []byte) error {
		l, err := decodeLease(value)
		if own, _ := encodeLease(l); err == nil && !bytes.Equal(id, own) {
			err = fmt.Errorf("%w: lease %x is stored under another id", codec.ErrCorrupt, l.ID)
		}
		r.seed.Leases = append(r.seed.Leases, l)
		return err
	})
}

// readKeys finds the keys that are live at a revision. It goes from the newest version back, so the first of each key decides.
func (r *reader) readKeys(d *database, revision int64) error {
	seen := map[string]bool{}
	var later []byte
	return d.each(keyBucket, newestFirst, func(at, value []byte) error {
		kv, err := readVersion(at, value)
		if err != nil {
			return err
		}
		if later != nil && bytes.Compare(at, later) >= 0 {
			return fmt.Errorf("%w: revision %d is out of order", codec.ErrCorrupt, kv.ModRevision)
		}
		if later = at; kv.ModRevision > revision {
			return nil
		}
		r.progress.Do(func() { r.Logger.Info("reading keys", "live", len(r.seed.Keys), "back_to_revision", kv.ModRevision) })
		r.seed.Revision = max(r.seed.Revision, kv.ModRevision)
		if !kv.Deleted() && !seen[string(kv.Key)] {
			r.seed.Keys = append(r.seed.Keys, kv)
		}
		seen[string(kv.Key)] = true
		return nil
	})
}

// readVersion decodes an item of the bucket of keys. One that only bumps the revision is the deletion of an empty key.
func readVersion(at, value []byte) (*entry.KeyValue, error) {
	revision, deletion, err := parseRevisionKey(at)
	if err != nil {
		return nil, err
	}
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(value, &kv); err != nil {
		return nil, fmt.Errorf("%w: revision %d: %w", codec.ErrCorrupt, revision, err)
	}
	if err := checkVersion(&kv, revision, deletion); err != nil || deletion {
		return &entry.KeyValue{Key: kv.Key, ModRevision: revision}, err
	}
	return &entry.KeyValue{Key: kv.Key, Value: entry.ValueOf(kv.Value), CreateRevision: kv.CreateRevision, ModRevision: revision, Version: kv.Version, Lease: kv.Lease}, nil
}
