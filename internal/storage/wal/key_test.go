package wal_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

func TestALogOpensOnlyWithItsKeyWhichCanChangeAndIsOtherwiseLeftAsItIs(t *testing.T) {
	var fs *memfs.FS
	open := func(keys *crypt.Ring) (*wal.Log, wal.Contents, error) {
		return wal.Open(fs, dir, wal.Options{Node: "a", Incarnation: entry.Incarnation(rand.Uint64()), SegmentBytes: 1 << 16, Keys: keys})
	}
	everything := func() (all []byte) {
		for _, path := range files(t, fs) {
			data, _ := fs.ReadFile(path)
			all = append(append(all, path...), data...)
		}
		return all
	}
	requireRefusal := func(want error, names ...string) {
		t.Helper()
		before := everything()
		if _, _, err := open(crypttest.Ring(t, names...)); !errors.Is(err, want) || !bytes.Equal(everything(), before) {
			t.Fatalf("keys %v gave %v, or changed the directory", names, err)
		}
	}
	secret := []byte("a secret")
	e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Effects: secret})
	begin := func(keys *crypt.Ring) *wal.Log {
		fs = memfs.New()
		log, _, err := open(crypttest.Ring(t, "mistaken")) // by a node that the bucket then turned away
		must(t, errors.Join(err, log.Abandon()))
		log, _, err = open(keys)
		must(t, err)
		must(t, errors.Join(log.Bind(7), log.Append([]*entry.Entry{e})))
		if bytes.Contains(everything(), secret) != (keys == nil) {
			t.Fatal("the entry must show in just the log that is not encrypted")
		}
		return log
	}

	must(t, begin(nil).Close())
	requireRefusal(crypt.ErrNotEncrypted, "old")

	keys, newOnly := crypttest.Ring(t, "old", "new"), crypttest.Ring(t, "new")
	log := begin(keys)
	keys.Assume(newOnly.Current())
	if must(t, log.Prepare()); log.Needs() != newOnly.Current() {
		t.Fatal("the log still needs the old key")
	}
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	requireRefusal(crypt.ErrNoKey)
	requireRefusal(crypt.ErrWrongKey, "old")
	if _, found, err := open(newOnly); err != nil || len(found.Entries) != 1 || found.Entries[0].Position != e.Position {
		t.Fatalf("got %+v, %v", found, err)
	}
}

// 13136ef0 puts only the manifest under a new key. As it opens a log, it deletes the numbered files that the manifest does not name.
func TestAnEarlierReleaseLeavesNoFileUnderAKeyThatItRetires(t *testing.T) {
	fs, keys := memfs.New(), crypttest.Ring(t, "old")
	log, _, err := wal.Open(fs, dir, wal.Options{Node: "a", Incarnation: 1, SegmentBytes: 1 << 16, Keys: keys})
	must(t, err)
	must(t, errors.Join(log.Bind(7), log.Close()))
	id, dealtWith := keys.Current(), regexp.MustCompile(`^(manifest|[0-9a-f]{16}\.witness)$`)
	var wrapping int
	for _, path := range files(t, fs) {
		if data, _ := fs.ReadFile(path); bytes.Contains(data, id[:]) {
			if wrapping++; !dealtWith.MatchString(filepath.Base(path)) {
				t.Error(path, "would stay under the old key")
			}
		}
	}
	if wrapping != 2 {
		t.Error(wrapping, "files have the key, and not the manifest and its spare")
	}
}
