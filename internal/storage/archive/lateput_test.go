package archive_test

import (
	"context"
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
