package values

import (
	"os"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/crypt/crypttest"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

func samples(from, to int) (changes []Change) {
	for n := from; n < to; n++ {
		id, value := sample(n)
		changes = append(changes, Change{New: &entry.KeyValue{Value: entry.ValueAt(int(id.Ordinal), value), ModRevision: id.Revision}})
	}
	return changes
}

func TestManyValuesGoStraightToTheFiles(t *testing.T) {
	t.Parallel()
	for _, o := range []Options{{Dir: t.TempDir()}, {Dir: t.TempDir(), Key: crypttest.Ring(t, "a").NewKey()}} {
		c := Open(o)
		if !c.PutAll(samples(1, 101)) || c.Stats().MemoryBytes > directBytesMin {
			t.Errorf("they are not in the files: %+v", c.Stats())
		}
		wantHits(t, c, 1, 101, 100)
		c.drain()
		c.close()
		c, _ = start(t, o)
		wantHits(t, c, 1, 101, 100)
	}
}

func TestManyValuesWaitInMemoryForADiskThatHangsOrFails(t *testing.T) {
	t.Parallel()
	c := Open(Options{Dir: t.TempDir(), MemoryBytes: 1 << 30, DiskTimeout: time.Millisecond})
	c.writing.Lock()
	if !c.PutAll(samples(1, 101)) {
		t.Error("they are refused")
	}
	wantHits(t, c, 1, 101, 100)
	c.writing.Unlock()
	await(t, "the late write", func() bool { return c.directDisk.Try(func() {}) })
	wantHits(t, c, 1, 101, 100)
	if c.drain(); c.Stats().MemoryBytes != 0 || c.Stats().Values != 100 {
		t.Errorf("after the late write: %+v", c.Stats())
	}
	c.close()

	c = Open(Options{Dir: os.DevNull + "/values", MemoryBytes: 1 << 30})
	if !c.PutAll(samples(1, 101)) {
		t.Error("they are refused")
	}
	wantHits(t, c, 1, 101, 100)
}
