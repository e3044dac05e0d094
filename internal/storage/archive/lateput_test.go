package archive_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/test/known"
)

// A tardyStore holds back every put that has data, and fails it. It can land those later, and repeat the others before.
type tardyStore struct {
	bucket.Bucket
	landed, held []func()
}

func (s *tardyStore) Put(ctx context.Context, name string, data []byte, cond bucket.Condition) (string, error) {
	const dataBytesMin = 100
	data = slices.Clone(data)
	again := func() { _, _ = s.Bucket.Put(ctx, name, data, cond) } // nobody waits for the answer
	if len(data) < dataBytesMin {
		s.landed = append(s.landed, again)
		return s.Bucket.Put(ctx, name, data, cond)
	}
	s.held = append(s.held, again)
	return "", ErrFlaky
}

// Other blocks stand for another build's compressor.
func TestPutsOfOneChunkByDifferentBuildsLeaveItAsItIsNamed(t *testing.T) {
	for _, encrypted := range []bool{false, true} {
		for _, story := range []string{"the other lands late", "the other lands first", "the other is damaged"} {
			t.Run(fmt.Sprint(story, ", encrypted: ", encrypted), func(t *testing.T) {
				l := NewLeader(t, Small, archive.Policy{})
				if encrypted {
					l = newEncryptedLeader(t)
				}
				l.Flush()
				for range 20 {
					l.Put(fmt.Sprint(len(l.Records)), 100)
				}
				store, o := &tardyStore{Bucket: l.Bucket}, l.Opts
				o.BlockBytes = 1 << 20
				other := archive.New(store, o).BuildChunk(l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, l.Records[l.Latest.Tip.Index:])
				name := objname.Chunk(other.Chunk())
				if _, err := other.Put(l.Ctx); err == nil {
					t.Fatal("the put was not held back")
				}
				if story != "the other lands late" {
					store.held[0]()
				}
				if story == "the other is damaged" {
					l.FlipByte(name, 30)
				}
				l.Flush()
				store.held[0]()
				l.WantSound()
			})
		}
	}
}

func TestARetiredKeyReadsNoPutThatLandsLate(t *testing.T) {
	known.Bug(t, "known-N22", "is under the retired key")
	for name, repeats := range map[string]bool{"late": false, "late and repeated": true} {
		t.Run(name, func(t *testing.T) {
			l := newEncryptedLeader(t)
			store := &tardyStore{Bucket: l.Bucket}
			l.Put("secret", 1000)
			records := l.Records[len(l.Records)-1:]
			if _, err := archive.New(store, l.Opts).PutChunk(l.Ctx, l.Latest.Cluster, l.Latest.Epoch, l.Latest.Tip, records); err == nil {
				t.Fatal("the put was not held back")
			}
			l.TakeOver()
			nameKeys(l, "new", "old")
			l.Run(3, 8)
			Must(0, l.Archive.Rekey(l.Ctx, l.Latest.Head))
			nameKeys(l, "new")

			if !repeats {
				store.landed = nil
			}
			for _, land := range slices.Concat(store.landed, store.held) {
				land()
			}
			for _, o := range Must(l.Bucket.List(l.Ctx, objname.ChunksPrefix)) {
				if Must(l.Archive.IsUnderOtherKey(l.Ctx, o, &l.Latest.Head)) {
					t.Errorf("%s is under the retired key", o.Name)
				}
			}
		})
	}
}
