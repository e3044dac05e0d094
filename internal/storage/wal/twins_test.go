package wal_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

const blockBytes = 4096

// newTwinTrial returns a trial whose segments take many twins, and whose next small batch is written as such.
func newTwinTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{T: t, rand: rand.New(rand.NewPCG(seed, 0)), fs: memfs.New(), outcomes: []chain{{entry.Origin}}, segmentBytes: 384 << 10}
	tr.mustOpen()
	must(t, errors.Join(tr.log.Prepare(), tr.appendNoise(10), tr.appendNoise(10)))
	return tr
}

// appendNoise appends one entry with so many bytes that do not compress.
func (t *trial) appendNoise(n int) error {
	noise := make([]byte, n)
	for i := range noise {
		noise[i] = byte(t.rand.Uint32())
	}
	old := t.outcomes[0]
	entries := []*entry.Entry{entry.Next(old.last(), 1, entry.Stamp{}, entry.Body{Effects: noise})}
	t.outcomes = append(t.outcomes, old.then(entries))
	return t.settle(t.log.Append(entries))
}

// twinSteps makes random calls, most of which write twins, until one fails.
func (t *trial) twinSteps(n int) (err error) {
	for i := 0; i < n && err == nil; i++ {
		switch n := t.rand.IntN(20); {
		case n < 14:
			err = t.appendNoise([...]int{10, 10, 3000, 6000, 20_000, 40_000}[t.rand.IntN(6)])
		case n < 16:
			t.log.Witness()
		default:
			err = t.step()
		}
	}
	return err
}

// A block is a place on the disk.
type block struct {
	path string
	at   int
}

func (b block) fill(fs *memfs.FS, with []byte) {
	data, _ := fs.ReadFile(b.path)
	copy(data[b.at:b.at+blockBytes], with)
	fs.WriteFile(b.path, data)
}

// changed returns the blocks of the segments and witnesses that differ from before.
func (t *trial) changed(before *memfs.FS) (blocks []block) {
	for _, path := range files(t, t.fs) {
		old, _ := before.ReadFile(path)
		data, _ := t.fs.ReadFile(path)
		for at := 0; len(old) == len(data) && at+blockBytes <= len(data); at += blockBytes {
			if !bytes.Equal(old[at:at+blockBytes], data[at:at+blockBytes]) {
				blocks = append(blocks, block{path, at})
			}
		}
	}
	return blocks
}

func TestCrashesAmongTwinsAreNotDamageAndLoseNothingSynced(t *testing.T) {
	for seed := range uint64(10) {
		tr := newTwinTrial(t, seed)
		for range 30 {
			tr.failFrom(tr.rand.IntN(60), 1<<30, errPowerLost)
			_ = tr.twinSteps(30)
			tr.fs.Inject(nil)
			if tr.fs.Kill(); tr.rand.IntN(3) > 0 {
				tr.fs.Crash(tr.rand)
			}
			tr.mustOpen()
			must(t, tr.log.Prepare())
		}
	}
}

func TestTheLossOfAnyBlocksAmongTwinsIsNoticedUnlessItLosesNothing(t *testing.T) {
	for seed := range uint64(20) {
		tr := newTwinTrial(t, seed)
		must(t, tr.twinSteps(int(seed)))
		before := tr.fs.Clone()
		for range 1 + seed%3 {
			must(t, tr.appendNoise([...]int{10, 10, 6000, 40_000}[tr.rand.IntN(4)]))
		}
		tr.fs.Crash(tr.rand)
		suspects := tr.changed(before)
		for i := range 12 {
			damaged := tr.fs.Clone()
			for _, b := range suspects {
				if tr.rand.IntN(4) <= i%4 {
					b.fill(damaged, make([]byte, 1+tr.rand.IntN(2)*blockBytes))
				}
			}
			tr.reopen(damaged)
		}
	}
}

func TestDamageToOneTwinLosesNothingAndToBothIsNoticed(t *testing.T) {
	for _, size := range []int{10, 6000} {
		tr := newTwinTrial(t, 1)
		before := tr.fs.Clone()
		must(t, tr.appendNoise(size))
		blocks := tr.changed(before)[:2*(1+size/blockBytes)]
		for lost := range 1 << len(blocks) {
			damaged := tr.fs.Clone()
			for i, b := range blocks {
				if lost>>i&1 != 0 {
					b.fill(damaged, make([]byte, blockBytes))
				}
			}
			half := len(blocks) / 2
			if both := lost>>half != 0 && lost%(1<<half) != 0; tr.reopen(damaged) != both {
				t.Errorf("%d bytes, without the blocks %b: noticed is %v", size, lost, !both)
			}
		}
	}
}

// The disk writes the blocks in order, and spoils the one that it is at.
func TestAPowerLossThatSpoilsABlockBeingWrittenIsNotDamage(t *testing.T) {
	for _, size := range []int{10, 6000, 40_000} {
		tr := newTwinTrial(t, 1)
		must(t, tr.appendNoise(10))
		before, old := tr.fs.Clone(), tr.outcomes[0]
		must(t, tr.appendNoise(size))
		tr.outcomes = append(tr.outcomes, old)
		for _, b := range slices.DeleteFunc(tr.changed(before), func(b block) bool { return !strings.HasSuffix(b.path, ".log") }) {
			spoilt := before.Clone()
			if b.fill(spoilt, make([]byte, blockBytes)); tr.reopen(spoilt) {
				t.Errorf("%d bytes, spoilt at %v: taken for damage", size, b)
			}
			data, _ := tr.fs.ReadFile(b.path)
			b.fill(before, data[b.at:])
		}
	}
}

func TestASegmentThatHasGoneBackIsNoticedOnceItsTwinsHaveAWitness(t *testing.T) {
	tr := newTwinTrial(t, 1)
	before := tr.fs.Clone()
	must(t, tr.appendNoise(10))
	path := tr.changed(before)[0].path
	tr.log.Witness()
	tr.fs.Crash(tr.rand)
	old, _ := before.ReadFile(path)
	tr.fs.WriteFile(path, old)
	if _, found, err := wal.Open(tr.fs, dir, tr.options()); err != nil || found.Damage == nil {
		t.Fatalf("a synced entry is gone, and Open says %v", err)
	}
}
