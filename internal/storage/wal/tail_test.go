package wal_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/wal"
	"github.com/cairn-kv/cairn/internal/storage/wal/memfs"
)

// These tests leave the same bytes in a segment before and after an append has returned, and ask for
// opposite verdicts. No log that acknowledges after one sync can pass both. See journal/610-why-two-syncs-stay.md.

const blockBytes = 4096

// A spoiler changes a block that an append has written, given what it held before.
type spoiler func(r *rand.Rand, block, old []byte)

var spoilers = map[string]spoiler{
	"zeros":     func(_ *rand.Rand, block, _ []byte) { clear(block) },
	"noise":     func(r *rand.Rand, block, _ []byte) { copy(block, noise(r, len(block))) },
	"as it was": func(_ *rand.Rand, block, old []byte) { copy(block, old) },
}

func noise(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// appendNoise appends one entry with so many bytes that do not compress.
func (t *trial) appendNoise(n int) error {
	old := t.outcomes[0]
	entries := []*entry.Entry{entry.Next(old.last(), 1, entry.Stamp{}, entry.Body{Effects: noise(t.rand, n)})}
	t.outcomes = append(t.outcomes, old.then(entries))
	return t.settle(t.log.Append(entries))
}

// forEachTail calls try with logs that are well into a prepared segment, and the size of their next entry.
func forEachTail(t *testing.T, try func(tr *trial, size int, spoil spoiler)) {
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{10, 6000, 40_000} {
				tr := &trial{T: t, rand: rand.New(rand.NewPCG(1, 0)), fs: memfs.New(), outcomes: []chain{{entry.Origin}}, segmentBytes: 384 << 10}
				tr.mustOpen()
				must(t, errors.Join(tr.log.Prepare(), tr.appendNoise(10), tr.appendNoise(10), tr.appendNoise(10)))
				try(tr, size, spoil)
			}
		})
	}
}

// spoilt returns a copy of the disk, with every block of a segment spoilt that differs from before.
func (t *trial) spoilt(before *memfs.FS, spoil spoiler) *memfs.FS {
	disk, blocks := t.fs.Clone(), 0
	for _, path := range files(t, disk) {
		old, _ := before.ReadFile(path)
		data, _ := disk.ReadFile(path)
		for at := 0; strings.HasSuffix(path, ".log") && at < len(data); at += blockBytes {
			if block, was := data[at:at+blockBytes], old[at:at+blockBytes]; !bytes.Equal(block, was) {
				spoil(t.rand, block, was)
				blocks++
			}
		}
		disk.WriteFile(path, data)
	}
	if blocks == 0 {
		t.Fatal("nothing was written")
	}
	return disk
}

// One power loss may do this to every node, so it must cost none its log.
func TestAPowerLossThatSpoilsAllThatWasBeingWrittenIsNotDamage(t *testing.T) {
	forEachTail(t, func(tr *trial, size int, spoil spoiler) {
		before := tr.fs.Clone()
		tr.fs.Inject(func(op, _ string) error {
			if op == "Sync" {
				return errPowerLost
			}
			return nil
		})
		if tr.appendNoise(size) == nil {
			tr.Fatal("an append succeeded without a sync")
		}
		tr.fs.Inject(nil)
		tr.fs = tr.spoilt(before, spoil)
		tr.mustOpen()
	})
}

func TestALastBatchThatIsSpoiltOrDroppedIsNoticedAsSoonAsItIsAcknowledged(t *testing.T) {
	forEachTail(t, func(tr *trial, size int, spoil spoiler) {
		before := tr.fs.Clone()
		must(tr, tr.appendNoise(size))
		tr.fs.Crash(tr.rand)
		if _, found, err := wal.Open(tr.spoilt(before, spoil), dir, tr.options()); err != nil || found.Damage == nil {
			tr.Errorf("an acknowledged entry of %d bytes is gone, and Open finds %d entries, no damage, and the error %v", size, len(found.Entries), err)
		}
	})
}
