package etcdsnap

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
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
	hashStepBytes = 32 << 20
	// lockTimeout is how long to wait for a database that etcd still has open.
	lockTimeout = time.Second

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
	database, err := u.find(f)
	if err != nil {
		return nil, err
	}
	if err := r.view(ctx, database, func(tx *bbolt.Tx) error {
		return errors.Join(r.readCompaction(tx.Bucket(metaBucket)), r.readLeases(tx.Bucket(leaseBucket)), r.readPolicy(tx), r.readKeys(ctx, tx.Bucket(keyBucket), math.MaxInt64))
	}); err != nil {
		return nil, err
	}
	return r.seed.State()
}

// checkHash returns the hash of the database in the file.
func (r *reader) checkHash(ctx context.Context, f *os.File) ([]byte, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	size, hashed := info.Size(), info.Size()%sectorBytes == sha256.Size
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
	if !hashed {
		if err := checkPages(ctx, f, header); err != nil {
			return nil, err
		}
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	hash := sha256.New()
	for done := int64(0); done < size; done += hashStepBytes {
		r.progress.Do(func() { r.Logger.Info("checking the file", "bytes", done, "of", size) })
		if _, err := io.CopyN(hash, f, min(hashStepBytes, size-done)); err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
	stored, err := io.ReadAll(f)
	if err == nil && hashed && !bytes.Equal(stored, hash.Sum(nil)) {
		err = fmt.Errorf("%w: the file does not match its hash", codec.ErrCorrupt)
	}
	return hash.Sum(nil), err
}

// view checks a database, starts the seed, and calls look.
func (r *reader) view(ctx context.Context, f *os.File, look func(*bbolt.Tx) error) (err error) {
	if r.fileHash, err = r.checkHash(ctx, f); err != nil {
		return err
	}
	// Objects are named after the chain's checksum, so no two files share names.
	r.seed = store.Seed{Checksum: entry.Checksum(binary.BigEndian.Uint64(r.fileHash)), Wall: time.Now().UnixMilli(), Revision: entry.Origin.Revision}
	// bbolt trusts its file, and meets damage with a panic or a bad address.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", codec.ErrCorrupt, cause)
		}
	}()
	open := func(string, int, os.FileMode) (*os.File, error) { return f, nil }
	db, err := bbolt.Open(f.Name(), 0, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout, OpenFile: open})
	if err != nil {
		return fmt.Errorf("it is in use, or is not etcd's database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		if tx.Bucket(keyBucket) == nil || tx.Bucket(leaseBucket) == nil || tx.Bucket(metaBucket) == nil {
			return errors.New("it is not etcd's database")
		}
		return look(tx)
	})
}

// readCompaction finds the revision of a store whose last changes were compacted away.
func (r *reader) readCompaction(meta *bbolt.Bucket) error {
	for _, mark := range compactionMarks {
		if value := meta.Get(mark); value != nil {
			revision, _, err := parseRevisionKey(value)
			if err != nil {
				return err
			}
			r.seed.Revision = max(r.seed.Revision, revision)
		}
	}
	return nil
}

func (r *reader) readLeases(leases *bbolt.Bucket) error {
	return leases.ForEach(func(id, value []byte) error {
		l, err := decodeLease(value)
		if own, _ := encodeLease(l); err == nil && !bytes.Equal(id, own) {
			err = fmt.Errorf("%w: lease %x is stored under another id", codec.ErrCorrupt, l.ID)
		}
		r.seed.Leases = append(r.seed.Leases, l)
		return err
	})
}

// readKeys finds the keys that are live at a revision. It goes from the newest version back, so the first of each key decides.
func (r *reader) readKeys(ctx context.Context, keys *bbolt.Bucket, revision int64) error {
	seen := map[string]bool{}
	cursor := keys.Cursor()
	var later []byte
	for at, value := cursor.Last(); at != nil && ctx.Err() == nil; at, value = cursor.Prev() {
		kv, err := readVersion(at, value)
		if err != nil {
			return err
		}
		if later != nil && bytes.Compare(at, later) >= 0 {
			return fmt.Errorf("%w: revision %d is out of order", codec.ErrCorrupt, kv.ModRevision)
		}
		if later = at; kv.ModRevision > revision {
			continue
		}
		r.progress.Do(func() { r.Logger.Info("reading keys", "live", len(r.seed.Keys), "back_to_revision", kv.ModRevision) })
		r.seed.Revision = max(r.seed.Revision, kv.ModRevision)
		if !kv.Deleted() && !seen[string(kv.Key)] {
			r.seed.Keys = append(r.seed.Keys, kv)
		}
		seen[string(kv.Key)] = true
	}
	return ctx.Err()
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
