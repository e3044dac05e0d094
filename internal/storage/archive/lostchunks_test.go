package archive_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/cairn-kv/cairn/internal/storage/archive"
	. "github.com/cairn-kv/cairn/internal/storage/archive/archivetest"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

func TestLostChunksAreNotTriedOneByOneForTheirAge(t *testing.T) {
	for _, snapshotChunks := range []int{1 << 20, 500} { // the loss is after the newest snapshot, or before it
		l := NewLeader(t, Options{}, Policy{SnapshotChunks: snapshotChunks, RestorePeriod: time.Hour})
		for range 520 {
			l.Put("k", 1)
			l.Run(1, 0)
		}
		for _, name := range l.Names(objname.ChunksPrefix)[:490] {
			l.Replace(name, nil)
		}
		var gets atomic.Int64
		l.Bucket.Intercept(func(verb, name string) error {
			if verb != "put" && strings.Count(name, "/") > 2 && strings.HasPrefix(name, objname.ChunksPrefix) {
				gets.Add(1)
			}
			return nil
		})
		l.Policy.Retention = time.Minute
		l.TakeOver()
		if l.Run(1, 0); gets.Load() > 80 {
			t.Errorf("one step made %d requests for chunks", gets.Load())
		}
		l.Run(10, 0)
		l.WantRestorable(nil)
		if snapshotChunks == 500 && l.State().Compacted() > l.State().Revision()-50 {
			t.Errorf("it has compacted to %d of %d", l.State().Compacted(), l.State().Revision())
		}
	}
}

func TestTheLiveValuesAreReadThoughAnIndexAndAnOldChunkAreLost(t *testing.T) {
	l := NewLeader(t, Small, Policy{SnapshotChunks: 10, IndexChunks: 3, RestorePeriod: time.Hour})
	for i := range 18 {
		l.Put(fmt.Sprint(i), 300)
		l.Run(1, 0)
	}
	if m := l.Latest.Manifest; len(m.Snapshots) != 1 || m.Index.Last.Index <= m.Snapshots[0].At.Index {
		t.Fatalf("the fixture lacks something: %+v", m)
	}
	l.Replace(objname.Index(l.Latest.Index), nil)
	l.Replace(l.Names(objname.ChunksPrefix)[2], nil)
	if _, err := l.ReadValues(l.Reader(), l.Latest.Manifest, AllKeys(l.State())); err != nil {
		t.Error(err)
	}
}
