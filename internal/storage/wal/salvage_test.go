package wal_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// writtenOneByOne returns a killed log in which each entry has a batch of its own.
func writtenOneByOne(t *testing.T, keys *crypt.Ring) (*memfs.FS, wal.Options, []*entry.Entry) {
	fs, o := memfs.New(), wal.Options{Cluster: 7, Incarnation: 1, SegmentBytes: segmentBytes, Keys: keys}
	log, _, err := wal.Open(fs, dir, o)
	must(t, err)
	entries := run(rand.New(rand.NewPCG(1, 1)), entry.Origin, 12)
	for i := range entries {
		must(t, log.Append(entries[i:i+1]))
	}
	fs.Kill()
	return fs, o, entries
}

func TestABadBlockCostsTheLogOneBatchAtMost(t *testing.T) {
	for _, keys := range []*crypt.Ring{nil, crypttest.Ring(t, "a")} {
		fs, o, entries := writtenOneByOne(t, keys)
		var noticed int
		check := func(damaged *memfs.FS, what string) {
			lost := slices.Clone(entries)
			o.Salvage = func(_ uint64, run []*entry.Entry) error {
				for _, e := range run {
					lost = slices.DeleteFunc(lost, func(other *entry.Entry) bool { return other.Position == e.Position })
				}
				return nil
			}
			_, found, err := wal.Open(damaged, dir, o)
			if must(t, err); found.Damage == nil {
				return
			}
			if noticed++; len(lost) > 1 || len(found.Incarnations) != 1 {
				t.Fatalf("%s cost %d entries, and left the incarnations %v", what, len(lost), found.Incarnations)
			}
		}
		for _, path := range files(t, fs) {
			data, _ := fs.ReadFile(path)
			for block := 0; block < len(data); block += 4096 {
				damaged, flipped := fs.Clone(), slices.Clone(data)
				flipped[min(block+100, len(data)-1)] ^= 1
				damaged.WriteFile(path, flipped)
				check(damaged, "a flipped bit in "+path)
			}
			if strings.HasSuffix(path, ".log") {
				unreadable, failures := fs.Clone(), 3 // two reads of the whole file, and one of its first block
				unreadable.Inject(func(op, p string) error {
					if op == "ReadFile" && p == path && failures > 0 {
						failures--
						return syscall.EIO
					}
					return nil
				})
				check(unreadable, "a bad sector in "+path)
			}
		}
		if noticed < len(entries) {
			t.Errorf("only %d faults hit anything", noticed)
		}
	}
}

func TestADamagedLogIsNotEmptiedUntilWhatIsSoundHasBeenKept(t *testing.T) {
	fs, o, entries := writtenOneByOne(t, nil)
	o.Check = func() error { return syscall.EIO }
	requireUntouched := func() {
		t.Helper()
		sound := o
		sound.Check = nil
		if _, found, err := wal.Open(fs.Clone(), dir, sound); err != nil || len(found.Entries) != len(entries) {
			t.Fatalf("found %d entries, and %v", len(found.Entries), err)
		}
	}
	o.Salvage = func(uint64, []*entry.Entry) error { return syscall.EACCES }
	if _, _, err := wal.Open(fs, dir, o); !errors.Is(err, wal.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	requireUntouched()
	o.Salvage = func(uint64, []*entry.Entry) error { return syscall.ENOSPC }
	start := func() *wal.Log {
		t.Helper()
		fs.Kill()
		log, found, err := wal.Open(fs, dir, o)
		if err != nil || found.Damage == nil || found.Full == nil || len(found.Incarnations) != 1 {
			t.Fatalf("got %+v, %v", found, err)
		}
		return log
	}
	if log := start(); log.Append(entries[:1]) == nil || log.Replace(entry.Origin, nil) == nil {
		t.Fatal("the log takes writes")
	}
	requireUntouched()
	var kept []*entry.Entry
	full := error(syscall.ENOSPC)
	o.Salvage = func(_ uint64, run []*entry.Entry) error {
		kept = run
		return full
	}
	log := start()
	kept, full = nil, nil
	if must(t, errors.Join(log.Replace(entry.Origin, nil), log.Append(entries[:1]))); len(kept) != len(entries) {
		t.Errorf("%d entries were kept once there was room", len(kept))
	}
	fs.Kill()
	o.Check = nil
	if _, found, err := wal.Open(fs, dir, o); err != nil || found.Damage != nil || len(found.Entries) != 1 {
		t.Errorf("afterwards: %+v, %v", found, err)
	}
}

// requireAllKept spoils the manifest, which has no entry itself.
func requireAllKept(t *testing.T, keys *crypt.Ring, spoil func(manifest []byte)) {
	fs, o, entries := writtenOneByOne(t, keys)
	manifest, _ := fs.ReadFile(dir + "/manifest")
	spoil(manifest)
	fs.WriteFile(dir+"/manifest", manifest)
	var kept int
	o.Salvage = func(_ uint64, run []*entry.Entry) error {
		kept += len(run)
		return nil
	}
	if _, _, err := wal.Open(fs, dir, o); err != nil || kept != len(entries) {
		t.Errorf("%d of %d entries were kept: %v", kept, len(entries), err)
	}
}

func TestABadBitInTheKeyOfAnEncryptedLogCostsNoEntry(t *testing.T) {
	requireAllKept(t, crypttest.Ring(t, "a"), func(manifest []byte) { manifest[40] ^= 1 })
}

func TestTheLossOfTheManifestCostsAPlainLogNoEntry(t *testing.T) {
	requireAllKept(t, nil, func(manifest []byte) { clear(manifest) })
}

func TestTheLossOfTheManifestCostsAnEncryptedLogNoEntry(t *testing.T) {
	requireAllKept(t, crypttest.Ring(t, "a"), func(manifest []byte) { clear(manifest) })
}

func TestAStartWithTheWrongKeysLeavesALogThatHasLostItsManifest(t *testing.T) {
	for _, wrong := range []*crypt.Ring{nil, crypttest.Ring(t, "b")} {
		fs, o, entries := writtenOneByOne(t, crypttest.Ring(t, "a"))
		fs.WriteFile(dir+"/manifest", nil)
		var kept int
		o.Salvage = func(_ uint64, run []*entry.Entry) error {
			kept += len(run)
			return nil
		}
		mistaken := o
		mistaken.Keys = wrong
		if _, _, err := wal.Open(fs, dir, mistaken); !errors.As(err, new(crypt.Mismatch)) {
			t.Fatalf("got %v", err)
		}
		if _, _, err := wal.Open(fs, dir, o); err != nil || kept != len(entries) {
			t.Errorf("%d of %d entries were kept: %v", kept, len(entries), err)
		}
	}
}
