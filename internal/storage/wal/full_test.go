package wal_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const diskBytes = 12 * segmentBytes

// filled returns a trial whose log has taken every block of its disk.
func filled(t *testing.T, seed uint64) *trial {
	tr := newTrial(t, seed)
	tr.fs.SetCapacity(diskBytes)
	var err error
	for err == nil {
		_ = tr.log.Prepare()
		err = tr.append(0)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	tr.fs.SetCapacity(tr.fs.UsedBytes())
	return tr
}

// restart kills the process, and needs the next to find the log as it was.
func (t *trial) restart() wal.Contents {
	t.Helper()
	t.fs.Kill()
	t.mustOpen()
	return t.found
}

// replaceFlushed is the Replace of a node whose whole log has reached the bucket.
func (t *trial) replaceFlushed() error {
	base := t.outcomes[len(t.outcomes)-1].last()
	entries := run(t.rand, base, 1)
	t.outcomes = append(t.outcomes, chain{t.outcomes[0][0]}, chain{base}.then(entries))
	err := t.settle(t.log.Replace(base, entries))
	if err == nil {
		t.trimmed = base.Index
		t.remember()
	}
	return err
}

func TestALogThatFilledItsDiskMendsOnceItsEntriesAreFlushed(t *testing.T) {
	for seed := range uint64(20) {
		tr := filled(t, seed)
		if seed%2 == 0 {
			tr.restart()
			must(t, tr.log.Bind(7))
		}
		must(t, tr.replaceFlushed())
		must(t, tr.append(0))
		tr.fs.Crash(tr.rand)
		if c := tr.restart(); c.Full != nil || seed%2 == 0 && (c.Cluster != 7 || len(c.Incarnations) != 3) {
			t.Fatalf("seed %d: cluster %d, incarnations %v, full: %v", seed, c.Cluster, c.Incarnations, c.Full)
		}
	}
}

func TestAFullDiskGivesUpNoEntryThatTheBucketLacks(t *testing.T) {
	for seed := range uint64(20) {
		tr := filled(t, seed)
		held := tr.outcomes[0]
		base := held[len(held)-2]
		if err := tr.log.Replace(base, run(tr.rand, base, 1)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("seed %d: got %v", seed, err)
		}
		tr.fs.Crash(tr.rand)
		if c := tr.restart(); !slices.Contains(chain{c.Base}.then(c.Entries), held.last()) {
			t.Fatalf("seed %d: entry %v is gone", seed, held.last())
		}
	}
}

func TestACrashWhileAFullLogIsEmptiedIsNoDamageAndForgetsNobody(t *testing.T) {
	for seed := range uint64(6) {
		for at, struck := 0, true; struck; at++ {
			tr := filled(t, seed)
			hasStruck := tr.failFrom(at, 1<<30, errPowerLost)
			_ = tr.replaceFlushed()
			struck = hasStruck()
			tr.fs.Inject(nil)
			if at%3 > 0 {
				tr.fs.Crash(rand.New(rand.NewPCG(seed, uint64(at))))
			}
			tr.restart()
			must(t, tr.replaceFlushed())
			must(t, tr.append(0))

			// Nothing of the emptying may be left that could hide a loss.
			damaged := tr.fs.Clone()
			must(t, damaged.Remove(filepath.Join(dir, "manifest")))
			if !tr.reopen(damaged) {
				t.Fatalf("seed %d, operation %d: a missing manifest went unnoticed", seed, at)
			}
		}
	}
}

func TestANewLogWaitsForRoomOnADiskThatOthersFilled(t *testing.T) {
	disk := memfs.New()
	disk.SetCapacity(diskBytes)
	disk.WriteFile("/other", make([]byte, diskBytes))
	log, c, err := wal.Open(disk, dir, wal.Options{Node: "a", Incarnation: 1, SegmentBytes: segmentBytes})
	must(t, errors.Join(err, log.Bind(7), log.Prepare()))
	entries := run(rand.New(rand.NewPCG(1, 1)), entry.Origin, 1)
	if c.Full == nil || log.Append(entries) == nil || log.Replace(entry.Origin, entries) == nil {
		t.Fatal("a full disk took an entry")
	}
	must(t, disk.Remove("/other"))
	must(t, errors.Join(log.Replace(entry.Origin, entries), log.Close()))
	_, c, err = wal.Open(disk, dir, wal.Options{Node: "a", Incarnation: 2, SegmentBytes: segmentBytes})
	if err != nil || c.Cluster != 7 || len(c.Entries) != 1 || len(c.Incarnations) != 2 {
		t.Fatalf("got %+v, %v", c, err)
	}
}

func TestPreparingSparesNeverFillsTheDisk(t *testing.T) {
	tr := newTrial(t, 1)
	tr.fs.SetCapacity(segmentBytes * 5 / 2)
	must(t, tr.log.Prepare())
	if free, _ := tr.fs.FreeBytes(dir); free < segmentBytes {
		t.Errorf("only %d bytes are left", free)
	}
}

func TestAFirstStartOnANearlyFullDiskLeavesNothingThatLooksDamaged(t *testing.T) {
	for seed := range uint64(40) {
		fs := memfs.New()
		fs.SetCapacity(int64(1+seed%4) * 4096)
		for incarnation := range entry.Incarnation(2) {
			_, found, err := wal.Open(fs, dir, wal.Options{Incarnation: incarnation + 1, SegmentBytes: segmentBytes})
			if must(t, errors.Join(err, found.Damage)); found.Incarnations[0] != 1 {
				t.Fatalf("seed %d: it remembers %v", seed, found.Incarnations)
			}
			fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		}
	}
}
