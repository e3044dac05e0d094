package wal_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// files returns the paths of the manifest and the segments.
func files(t testing.TB, fs wal.FS) (paths []string) {
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}

// used returns a trial whose log has several segments, recycled ones among
// them, and ends with two batches that no manifest knows of.
func used(t *testing.T, seed uint64) *trial {
	tr := newTrial(t, seed)
	must(t, tr.steps(30))
	for range 6 {
		must(t, tr.log.Prepare())
		must(t, tr.append(0))
	}
	must(t, tr.append(0))
	return tr
}

// reopen opens a damaged copy of the disk. The log must come back as it was,
// or else be empty with its incarnations forgotten, and stay so.
func (t *trial) reopen(damaged *memfs.FS) (noticed bool) {
	t.Helper()
	o := t.options()
	log, c, err := wal.Open(damaged, dir, o)
	must(t.T, err)
	if c.Damage == nil {
		copied := *t
		copied.check(c)
		return false
	}
	must(t.T, log.Append(run(t.rand, entry.Origin, 1)))
	damaged.Crash(t.rand)
	_, again, err := wal.Open(damaged, dir, t.options())
	must(t.T, err)
	if c.Base != entry.Origin || len(c.Entries) > 0 || !slices.Equal(c.Incarnations, []entry.Incarnation{o.Incarnation}) ||
		again.Damage != nil || len(again.Entries) != 1 || len(again.Incarnations) != 2 {
		t.Fatalf("after damage: %+v, and then %+v", c, again)
	}
	return true
}

func TestAnyMissingTruncatedOrUnreadableFileIsDamage(t *testing.T) {
	for seed := range uint64(10) {
		tr := used(t, seed)
		for _, path := range files(t, tr.fs) {
			missing, truncated, unreadable := tr.fs.Clone(), tr.fs.Clone(), tr.fs.Clone()
			must(t, missing.Remove(path))
			data, _ := truncated.ReadFile(path)
			truncated.WriteFile(path, data[:tr.rand.IntN(len(data))])
			fault := error(syscall.EIO)
			unreadable.Inject(func(op, p string) (err error) {
				if op == "ReadFile" && p == path {
					err, fault = fault, nil
				}
				return err
			})
			if !tr.reopen(missing) || !tr.reopen(truncated) || !tr.reopen(unreadable) {
				t.Fatalf("seed %d: damage to %s went unnoticed", seed, path)
			}
		}
	}
}

func TestCorruptionIsNoticedUnlessItLosesNothing(t *testing.T) {
	for seed := range uint64(6) {
		tr := used(t, seed)
		if seed%2 == 0 {
			must(t, tr.log.Close())
		} else {
			must(t, tr.append(0))
		}
		noticed := 0
		for _, path := range files(t, tr.fs) {
			data, _ := tr.fs.ReadFile(path)
			for block := 0; block < len(data); block += 4096 {
				damaged, flipped := tr.fs.Clone(), slices.Clone(data)
				flipped[block+tr.rand.IntN(64)] ^= 1 << tr.rand.IntN(8)
				damaged.WriteFile(path, flipped)
				if tr.reopen(damaged) {
					noticed++
				}
			}
		}
		if noticed < 6 {
			t.Fatalf("seed %d: only %d flips hit anything", seed, noticed)
		}
	}
}

func TestOpenRefusesADirectoryThatIsNotItsToUse(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "data")
	open := func(node string, cluster uint64, want error) *wal.Log {
		t.Helper()
		log, c, err := wal.Open(wal.OS, dir, wal.Options{Node: node, Cluster: cluster, Incarnation: 1})
		if !errors.Is(err, want) || c.Damage != nil {
			t.Fatalf("Open(%s, %d) = %v with damage %v, want %v", node, cluster, err, c.Damage, want)
		}
		return log
	}
	log := open("a", 0, nil)
	open("a", 0, wal.ErrInUse)
	must(t, log.Bind(7))
	if err := log.Bind(8); !errors.Is(err, wal.ErrForeign) {
		t.Fatalf("bound to a second cluster: %v", err)
	}
	must(t, log.Close())
	open("b", 7, wal.ErrForeign)
	must(t, open("a", 0, nil).Close())
	open("a", 8, wal.ErrForeign)
	must(t, open("a", 7, nil).Close())
}

func TestALogWhoseFilesAreGoneWritesNothingMore(t *testing.T) {
	for _, pattern := range []string{".", "lock", "manifest", "*.log", "*.witness"} {
		dir := filepath.Join(t.TempDir(), "data")
		log, _, err := wal.Open(wal.OS, dir, wal.Options{Incarnation: 1, SegmentBytes: segmentBytes})
		must(t, err)
		must(t, errors.Join(log.Prepare(), log.Check()))
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		must(t, os.RemoveAll(paths[0]))
		must(t, os.MkdirAll(dir, 0o700)) // as the caches do
		if pattern == "lock" {
			must(t, os.WriteFile(paths[0], nil, 0o600))
		}
		before, _ := wal.OS.List(dir)
		entries := []*entry.Entry{entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{})}
		for _, err := range []error{log.Check(), log.Append(entries), log.Replace(entry.Origin, entries)} {
			if !errors.Is(err, wal.ErrGone) {
				t.Errorf("without %q: got %v", pattern, err)
			}
		}
		must(t, errors.Join(log.Prepare(), log.Close()))
		if after, _ := wal.OS.List(dir); !slices.Equal(before, after) {
			t.Errorf("without %q: %v became %v", pattern, before, after)
		}
	}
}

func TestATouchFailsOnceTheDirectoryIsGone(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	log, _, err := wal.Open(wal.OS, dir, wal.Options{Incarnation: 1, SegmentBytes: segmentBytes})
	must(t, err)
	defer log.Close()
	must(t, errors.Join(log.Touch(1), os.RemoveAll(dir)))
	if err := log.Touch(1); !errors.Is(err, wal.ErrGone) {
		t.Errorf("got %v", err)
	}
}

// A node may be killed at each of any number of starts, before or after it has read the head.
func TestTheVoterAndOnlyTheLatestOtherIncarnationsAreKept(t *testing.T) {
	const voter, starts = 1, 1030
	fs := memfs.New()
	for i := entry.Incarnation(1); i <= 2*starts; i++ {
		log, c, err := wal.Open(fs, dir, wal.Options{Incarnation: i, SegmentBytes: 1})
		must(t, err)
		want := []entry.Incarnation{}
		for earlier := entry.Incarnation(1); earlier < min(i, starts+1); earlier++ {
			if earlier == voter || earlier+1023 >= min(i, starts+1) {
				want = append(want, earlier)
			}
		}
		if !slices.Equal(c.Incarnations, append(want, i)) {
			t.Fatalf("start %d remembers %v", i, c.Incarnations)
		}
		if i <= starts {
			must(t, log.Join(voter))
		}
		fs.Kill()
	}
}

// Open keeps in memory all that follows the stored base, and one segment may hold a thousand times its size.
func TestAKilledLogGivesBackLittleOfWhatWasTrimmedHoweverWellThatCompressed(t *testing.T) {
	const segmentBytes, valueBytes = 1 << 20, 256 << 10
	for _, prepared := range []bool{true, false} {
		fs, o := memfs.New(), wal.Options{Incarnation: 1, SegmentBytes: segmentBytes}
		log, _, err := wal.Open(fs, dir, o)
		must(t, errors.Join(err, log.Prepare()))
		last := entry.Origin
		for range 100 {
			e := entry.Next(last, 1, entry.Stamp{}, entry.Body{Effects: make([]byte, valueBytes)})
			must(t, errors.Join(log.Append([]*entry.Entry{e}), log.Trim(last.Index)))
			if last = e.Position; prepared {
				must(t, log.Prepare())
			}
		}
		fs.Kill()
		_, c, err := wal.Open(fs, dir, o)
		must(t, err)
		if n := len(c.Entries); n == 0 || c.Entries[n-1].Position != last || n*valueBytes > 5*segmentBytes {
			t.Errorf("prepared %v: found %d entries after %v, where all but the last of %v were trimmed", prepared, n, c.Base, last)
		}
	}
}

func TestAppendRefusesWhatDoesNotFollow(t *testing.T) {
	tr := newTrial(t, 1)
	entries, other := run(tr.rand, entry.Origin, 5), run(tr.rand, entry.Origin, 5)
	must(t, tr.log.Append(entries[:3]))
	must(t, tr.log.Trim(1))
	for name, bad := range map[string][]*entry.Entry{"gap": entries[4:], "fork": other[3:], "trimmed": other, "mixed": {entries[3], other[4]}} {
		if tr.log.Append(bad) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	must(t, tr.log.Append(entries[3:]))
}

func TestAPreparedLogAppendsOnlyABatchAndItsWitnessInBoundedSpace(t *testing.T) {
	tr := newTrial(t, 1)
	last := entry.Origin
	for range 500 {
		must(t, tr.log.Prepare())
		var ops []string
		tr.fs.Inject(func(op, _ string) error { ops = append(ops, op); return nil })
		e := entry.Next(last, 1, entry.Stamp{}, entry.Body{})
		must(t, tr.log.Append([]*entry.Entry{e}))
		must(t, tr.log.Trim(last.Index))
		last = e.Position
		if got := strings.TrimPrefix(strings.Join(ops, " "), "Open "); got != "WriteAt Sync WriteAt Sync" {
			t.Fatalf("appending %v took %v", last, ops)
		}
	}
	if paths := files(t, tr.fs); len(paths) > 6 {
		t.Fatalf("a log of one entry has the files %v", paths)
	}
}

func TestARealDiskKeepsEntriesWhilePrepareRunsBeside(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	cached := filepath.Join(dir, "cache", "0000000000000001.log")
	must(t, os.Mkdir(filepath.Dir(cached), 0o700))
	must(t, os.WriteFile(cached, nil, 0o600))
	o := wal.Options{Incarnation: 1, SegmentBytes: 4 * segmentBytes}
	log, _, err := wal.Open(wal.OS, dir, o)
	must(t, err)
	var preparer sync.WaitGroup
	var done atomic.Bool
	preparer.Go(func() {
		for !done.Load() {
			if err := log.Prepare(); err != nil {
				t.Error(err)
			}
		}
	})
	entries := run(r, entry.Origin, 1200)
	for i := range 200 {
		if i%50 == 49 {
			err = errors.Join(err, log.Replace(entries[i-1].Position, nil))
		}
		err = errors.Join(err, log.Append(entries[i:i+1]), log.Trim(entry.Index(max(0, i-10))))
	}
	err = errors.Join(err, log.Append(entries[200:]), log.Close()) // more than one batch holds
	done.Store(true)
	preparer.Wait()
	must(t, err)

	log, c, err := wal.Open(wal.OS, dir, o)
	must(t, errors.Join(err, c.Damage))
	defer log.Close()
	if !slices.Equal(chain{c.Base}.then(c.Entries), chain{}.then(entries[198:])) {
		t.Fatalf("found %d entries after %v", len(c.Entries), c.Base)
	}
	_, err = os.Stat(cached)
	must(t, err)
}

// A log that passes for whole lets its node vouch, after a crash of all, that a confirmed write never was.
func TestDamageToTheLastBatchIsNoticedAfterAKill(t *testing.T) {
	damageLastBatch(t, (*memfs.FS).Kill)
}

func TestDamageToTheLastBatchIsNoticedAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		damageLastBatch(t, func(fs *memfs.FS) { fs.Crash(rand.New(rand.NewPCG(seed, 0))) })
	}
}

// What is left is, byte for byte, a batch whose write was cut short.
func TestDamageToTheLastBatchIsNoticedThoughItsWitnessIsGoneToo(t *testing.T) {
	damageLastBatch(t, func(fs *memfs.FS) {
		fs.Crash(rand.New(rand.NewPCG(1, 0)))
		for _, path := range files(t, fs) {
			if data, _ := fs.ReadFile(path); len(data) > 4096 {
				fs.WriteFile(path, append(slices.Clone(data[:len(data)-4096]), make([]byte, 4096)...))
			}
		}
	})
}

func damageLastBatch(t *testing.T, stop func(*memfs.FS)) {
	tr := newTrial(t, 1)
	value := []byte("a value that was confirmed")
	e := entry.Next(entry.Origin, 1, entry.Stamp{}, entry.Body{Changes: []entry.KeyValue{{Key: []byte("a"), Value: entry.ValueOf(value), Version: 1}}})
	must(t, tr.log.Append([]*entry.Entry{e}))
	stop(tr.fs)
	for _, path := range files(t, tr.fs) {
		data, _ := tr.fs.ReadFile(path)
		if at := bytes.Index(data, value); at >= 0 {
			data = slices.Clone(data)
			data[at] ^= 1
			tr.fs.WriteFile(path, data)
		}
	}
	log, found, err := wal.Open(tr.fs, dir, tr.options())
	must(t, err)
	defer log.Close()
	if found.Damage == nil {
		t.Fatal("a synced entry is gone, and the log passes for whole")
	}
}

// The power fails at each step of the next append, which may harm any block that it covers.
func TestTheLossOfAnyOneBlockAfterAPowerLossIsNoticedUnlessItLosesNothing(t *testing.T) {
	for seed := range uint64(60) {
		tr := newTrial(t, seed)
		must(t, tr.steps(8))
		must(t, tr.append(0))
		tr.failFrom(int(seed%5), 1<<30, errPowerLost)
		_ = tr.append(0)
		tr.fs.Inject(nil)
		tr.fs.Crash(tr.rand)
		for _, path := range files(t, tr.fs) {
			data, _ := tr.fs.ReadFile(path)
			for block := 0; block < len(data); block += 4096 {
				damaged, zeroed := tr.fs.Clone(), slices.Clone(data)
				clear(zeroed[block:min(block+4096, len(data))])
				if !bytes.Equal(zeroed, data) {
					damaged.WriteFile(path, zeroed)
					tr.reopen(damaged)
				}
			}
		}
	}
}

// The power fails again and again while the first witness after a start is being written, and spoils its whole block.
func TestPowerLossesThatSpoilTheWitnessBeingWrittenAreNotDamage(t *testing.T) {
	for seed := range uint64(2) {
		tr := newTrial(t, seed)
		last := entry.Origin
		for range 6 {
			e := entry.Next(last, 1, entry.Stamp{}, entry.Body{})
			path := witnessPath(t, tr.fs)
			before, _ := tr.fs.ReadFile(path)
			before = slices.Clone(before)
			must(t, tr.log.Append([]*entry.Entry{e}))
			tr.fs.Crash(tr.rand)
			after, _ := tr.fs.ReadFile(path)
			after = slices.Clone(after)
			for at := 0; at < len(after); at += 4096 {
				if !bytes.Equal(before[at:at+4096], after[at:at+4096]) {
					clear(after[at : at+4096])
				}
			}
			tr.fs.WriteFile(path, after)
			log, found, err := wal.Open(tr.fs, dir, tr.options())
			must(t, errors.Join(err, found.Damage))
			if tr.log, last = log, e.Position; len(found.Entries) != int(last.Index-entry.Origin.Index) {
				t.Fatalf("found %d entries up to %v", len(found.Entries), last)
			}
		}
	}
}

func witnessPath(t *testing.T, fs *memfs.FS) string {
	paths := files(t, fs)
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".witness") })]
}

func TestTheLossOfAnyBlocksAfterAPowerLossIsNoticedUnlessItLosesNothing(t *testing.T) {
	type block struct {
		path string
		at   int
	}
	for seed := range uint64(10) {
		tr := newTrial(t, seed)
		must(t, tr.steps(int(seed)))
		must(t, errors.Join(tr.append(0), tr.append(0)))
		tr.fs.Crash(tr.rand)
		var suspects []block // the last three that each file uses
		for _, path := range files(t, tr.fs) {
			data, _ := tr.fs.ReadFile(path)
			last := (len(bytes.TrimRight(data, "\x00")) - 1) / 4096
			for n := max(0, last-2); n <= last && len(data) > 4096; n++ {
				suspects = append(suspects, block{path, n * 4096})
			}
		}
		for range 100 {
			damaged := tr.fs.Clone()
			for _, b := range suspects {
				if data, _ := damaged.ReadFile(b.path); tr.rand.IntN(2) == 0 {
					data = slices.Clone(data)
					clear(data[b.at:min(b.at+4096, len(data))])
					damaged.WriteFile(b.path, data)
				}
			}
			tr.reopen(damaged)
		}
	}
}
