package etcdsnap

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

func gzipped(data []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	must(w.Write(data))
	must(0, w.Close())
	return b.Bytes()
}

func zstded(data []byte) []byte { return must(zstd.NewWriter(nil)).EncodeAll(data, nil) }

// widened returns what `zstd --long=31` makes of a pipe.
func widened(data []byte) []byte {
	frame := must(zstd.NewWriter(nil, zstd.WithSingleSegment(false))).EncodeAll(data, nil)
	frame[5] = (31 - 10) << 3 // the size of its window
	return frame
}

// encryptedZip has the flag that `zip --encrypt` sets.
func encryptedZip() []byte {
	var b bytes.Buffer
	w := zip.NewWriter(&b)
	must(must(w.CreateRaw(&zip.FileHeader{Name: "db", Method: zip.Deflate, Flags: 1})).Write([]byte("ciphertext")))
	must(0, w.Close())
	return b.Bytes()
}

type archiver interface {
	AddFS(fs.FS) error
	io.Closer
}

func archived[W archiver](newWriter func(io.Writer) W, members ...[]byte) []byte {
	var b bytes.Buffer
	w, files := newWriter(&b), fstest.MapFS{}
	for i, data := range members {
		files[fmt.Sprint("backup/", i)] = &fstest.MapFile{Data: data}
	}
	must(0, errors.Join(w.AddFS(files), w.Close()))
	return b.Bytes()
}

func TestAPackedSnapshotIsReadUnlessItIsCutShortOrDamaged(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	state := sample(100, 100)
	file, other := save(t, state), []byte(`{"desiredState": {}}`)
	// Without its hash, only the packing can tell of a wrong byte.
	for _, file := range [][]byte{file, file[:len(file)-sha256.Size]} {
		for name, packed := range map[string][]byte{
			"gz":                 gzipped(file),
			"zst":                zstded(file),
			"zst --long":         widened(file),
			"zip":                archived(zip.NewWriter, file),
			"zip with others":    archived(zip.NewWriter, other, file, nil),
			"tar.gz with others": gzipped(archived(tar.NewWriter, file, other)),
			"tar.zst of a zip":   zstded(archived(tar.NewWriter, archived(zip.NewWriter, file))),
		} {
			if got, err := load(t, packed, true); err != nil || !reflect.DeepEqual(contents(got), contents(state)) {
				t.Errorf("%s came back different: %v", name, err)
			}
			damaged := slices.Clone(packed)
			damaged[len(packed)/2]++
			for i, bad := range [][]byte{damaged, packed[:len(packed)/2], packed[:len(packed)-1]} {
				if _, err := load(t, bad, true); !strings.Contains(fmt.Sprint(err), "cannot be unpacked") {
					t.Errorf("%s, with harm %d: %v", name, i, err)
				}
			}
		}
	}
}

func TestAWrongFileIsNamedForWhatItIs(t *testing.T) {
	file := save(t, sample(1, 1))
	for want, wrong := range map[string][]byte{
		"it is empty":                 nil,
		"text/plain":                  []byte("key\nvalue\n"),
		"text/xml":                    []byte(`<?xml version="1.0"?><Error><Code>AccessDenied</Code></Error>`),
		"xz":                          []byte("\xfd7zXZ\x00\x00"),
		"its content is an SQLite":    gzipped([]byte("SQLite format 3\x00\x10")),
		`"backup/0" is of the type`:   archived(zip.NewWriter, []byte("notes")),
		`and "backup/1" are database`: archived(tar.NewWriter, file, file),
		"has a password":              encryptedZip(),
		"too many times":              gzipped(gzipped(gzipped(gzipped(gzipped(file))))),
	} {
		for _, allowNoHash := range []bool{false, true} {
			if _, err := load(t, wrong, allowNoHash); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, and not %q", err, want)
			}
		}
	}
}

// edited returns the database in a snapshot, without a hash, after each of the changes.
func edited(t *testing.T, file []byte, changes ...func(*bbolt.Tx) error) []byte {
	path := filepath.Join(t.TempDir(), "db")
	must(0, os.WriteFile(path, file[:len(file)-sha256.Size], 0o600))
	db := must(bbolt.Open(path, 0, &bbolt.Options{NoSync: true, NoFreelistSync: true})) // as etcd has it
	defer db.Close()
	for _, change := range changes {
		must(0, db.Update(change))
	}
	tx := must(db.Begin(false))
	defer tx.Rollback()
	return must(os.ReadFile(path))[:tx.Size()]
}

func TestADatabaseThatIsCutShortIsRefusedThoughItNeedsNoHash(t *testing.T) {
	// Later transactions use early pages again, and leave the large value at the file's end.
	touch := func(tx *bbolt.Tx) error { return tx.Bucket(metaBucket).Put([]byte("term"), nil) }
	database := edited(t, save(t, sample(1, 30_000)), touch, touch, touch)
	must(load(t, database, true))
	for size := len(database) - 1; size > sniffBytes; size -= 509 {
		for _, size := range []int{size, size &^ (sectorBytes - 1)} {
			if _, err := load(t, database[:size], true); !strings.Contains(fmt.Sprint(err), "cut short") {
				t.Fatalf("its first %d bytes of %d: %v", size, len(database), err)
			}
		}
	}
}

func TestADatabaseThatDisagreesWithItselfIsRefusedThoughItNeedsNoHash(t *testing.T) {
	file := save(t, sample(100, 100))
	with := func(bucket, key, value []byte) []byte {
		return edited(t, file, func(tx *bbolt.Tx) error { return tx.Bucket(bucket).Put(key, value) })
	}
	version := func(kv *mvccpb.KeyValue) []byte { return with(keyBucket, revisionKey(950, 0), must(proto.Marshal(kv))) }
	sound := version(&mvccpb.KeyValue{Key: []byte("k"), CreateRevision: 950, ModRevision: 950, Version: 1})
	must(load(t, sound, true))
	flipped := func(at int) []byte {
		damaged := slices.Clone(sound)
		damaged[at]++
		return damaged
	}
	_, lease := encodeLease(slices.Collect(sample(0, 0).Leases())[0])
	for name, damaged := range map[string][]byte{
		"the first header":         flipped(64),
		"the second header":        flipped(os.Getpagesize() + 64),
		"a key's revision":         version(&mvccpb.KeyValue{Key: []byte("k"), CreateRevision: 950, ModRevision: 951, Version: 1}),
		"a value without a key":    version(&mvccpb.KeyValue{Value: []byte("v")}),
		"the order of revisions":   bytes.ReplaceAll(sound, revisionKey(900, 1), revisionKey(900, 99)),
		"a lease's id":             with(leaseBucket, []byte("12345678"), lease),
		"the switch for passwords": with(authBucket, authEnabledKey, []byte{3}),
		"a user's name":            with(usersBucket, []byte("root"), nil),
	} {
		if _, err := load(t, damaged, true); err == nil {
			t.Errorf("damage to %s was accepted", name)
		}
	}
}

func TestNoWrongBitInTheStructureOfAPageChangesWhatIsRead(t *testing.T) {
	t.Parallel()
	state := sample(150, 40)
	file := save(t, state)
	database := file[:len(file)-sha256.Size]
	for page := 0; page < len(database); page += os.Getpagesize() {
		for at := page; at < page+pageHeaderBytes+2*elementBytes; at++ {
			for _, bit := range []byte{1, 4} {
				database[at] ^= bit
				if got, err := load(t, database, true); err == nil && !reflect.DeepEqual(contents(got), contents(state)) {
					t.Errorf("with a wrong bit at %d, it came back different, with %d keys", at, got.Keys())
				}
				database[at] ^= bit
			}
		}
	}
}

func TestADatabaseWhoseEndIsZerosIsRefusedThoughItNeedsNoHash(t *testing.T) {
	const kubernetesEnd = "\x1a\x00\x22\x00"
	kv := &entry.KeyValue{Key: []byte("k"), Value: entry.ValueOf([]byte(strings.Repeat("v", 30_000) + kubernetesEnd)), CreateRevision: 9, ModRevision: 9, Version: 1}
	seed := store.Seed{Revision: 9, Keys: []*entry.KeyValue{kv}}
	// This transaction leaves the value in the last pages that are used, and the later ones use early pages again.
	rewrite := func(tx *bbolt.Tx) error {
		jump, _ := tx.Bucket(keyBucket).Cursor().Last()
		return tx.Bucket(keyBucket).Delete(jump)
	}
	touch := func(tx *bbolt.Tx) error { return tx.Bucket(metaBucket).Put([]byte("term"), make([]byte, 8)) }
	database := edited(t, save(t, must(seed.State())), rewrite, touch, touch, touch)
	want := contents(must(load(t, database, true)))
	end := bytes.LastIndex(database, []byte(kubernetesEnd)) + len(kubernetesEnd)
	clear(database[end:]) // which no header leads to
	must(load(t, database, true))
	for size := end - endZerosMax - 1; size > sniffBytes; size -= 211 {
		clear(database[size:])
		if got, err := load(t, database, true); err == nil && !reflect.DeepEqual(contents(got), want) {
			t.Fatalf("with zeros from %d of %d, it came back different", size, len(database))
		}
	}
}

// A spy looks at this process's temporary files, once all of its own bytes have been read.
type spy struct {
	io.Reader
	dir  string
	seen []byte
}

func (s *spy) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	for _, fd := range must(filepath.Glob("/proc/self/fd/*")) {
		if name, _ := os.Readlink(fd); err != nil && strings.HasPrefix(name, s.dir) {
			s.seen = append(s.seen, must(os.ReadFile(fd))...)
		}
	}
	return n, err
}

func TestWithAKeyNoTemporaryFileShowsASecret(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it finds nameless files in /proc")
	}
	state, dir := sample(3000, 1000), t.TempDir()
	file := save(t, state)
	t.Setenv("TMPDIR", dir)
	key := regexp.MustCompile(`key-\d{3}`) // four bytes alone would turn up in random ones
	for _, keys := range []*crypt.Ring{nil, crypttest.Ring(t, "a")} {
		o, live := ReadOptions{Keys: keys, Logger: slog.New(slog.DiscardHandler)}, &spy{Reader: bytes.NewReader(file), dir: dir}
		must(ReadPolicy(t.Context(), live, o))
		u, packed := unpacker{ctx: t.Context(), keys: keys}, &spy{Reader: bytes.NewReader(gzipped(archived(zip.NewWriter, file))), dir: dir}
		must(0, u.visit("it", packed, 0))
		_, _ = packed.Read(make([]byte, 1))
		if !bytes.Equal(must(io.ReadAll(u.database)), file) {
			t.Error("the database came back different")
		}
		u.close()
		for _, s := range []*spy{live, packed} {
			if shows := key.Match(s.seen); len(s.seen) == 0 || shows != (keys == nil) {
				t.Errorf("with the key %v, keys show in %d bytes: %v", keys.Current(), len(s.seen), shows)
			}
		}
	}
}
