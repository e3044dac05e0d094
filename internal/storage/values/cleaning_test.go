package values

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

func TestValuesThatDieSoonShareNoSegmentWithThoseThatLast(t *testing.T) {
	t.Parallel()
	c := Open(Options{Dir: t.TempDir(), MemoryBytes: 1 << 30})
	defer c.close()
	value, revision := entry.ValueAt(0, make([]byte, 300)), int64(10*lifespanValuesMin)
	change := func(lasted int64) Change {
		revision++
		return Change{&entry.KeyValue{Value: value, ModRevision: revision}, &entry.KeyValue{ModRevision: revision - lasted}}
	}
	for range lifespanValuesMin {
		c.PutAll([]Change{change(1)})
	}
	var changes []Change
	for range 100 {
		changes = append(changes, change(10), change(lifespanValuesMin/2), change(2*lifespanValuesMin))
	}
	c.drain()
	c.sealWriters()
	c.PutAll(changes)
	c.drain()
	kinds := map[uint32]int{}
	for i, change := range changes {
		p, _ := c.index.find(c.keyOf(change.New.ValueID()))
		if kind, seen := kinds[p.segment]; seen && kind != i%3 {
			t.Fatalf("segment %d has values of two lifespans", p.segment)
		}
		kinds[p.segment] = i % 3
	}
}

func TestAYoungSegmentIsLeftToEmptyItself(t *testing.T) {
	c := Open(Options{Dir: t.TempDir()})
	c.clock.Store(1000 * segmentBytes)
	segments, live := make([]*segment, 20), map[uint32]int64{}
	for i := range segments {
		s := &segment{number: uint32(i)}
		s.diskBytes.Store(segmentBytes)
		if segments[i], live[s.number] = s, segmentBytes*6/10; i%2 == 1 {
			s.sealedAt.Store(c.clock.Load())
			live[s.number] = segmentBytes / 2
		}
	}
	chosen := c.worthCleaning(segments, live)
	for _, s := range chosen {
		if s.number%2 == 1 {
			t.Errorf("young segment %d is rewritten", s.number)
		}
	}
	if len(chosen) == 0 {
		t.Error("nothing is rewritten")
	}
}

func TestASweepKeepsPaceWithTheWrites(t *testing.T) {
	const heldBytes, total, step = 18 << 30, 2 << 30, segmentBytes
	for name, test := range map[string]struct {
		putPerSecond, roomBytes int64
		least, most             time.Duration
	}{
		"it ends before the next is due": {100 << 20, 1 << 40, 20 * time.Second, 24 * time.Second},
		"it is quicker among more":       {400 << 20, 1 << 40, 5 * time.Second, 6 * time.Second},
		"it ends on an idle node":        {0, 1 << 40, 55 * time.Second, 65 * time.Second},
		"it does not wait without room":  {0, roomBytesMin - 1, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := Open(Options{Dir: t.TempDir()})
				c.index.recordBytes.Store(heldBytes)
				c.roomBytes.Store(test.roomBytes)
				go func() {
					for tick := time.Tick(10 * time.Millisecond); t.Context().Err() == nil; c.putBytes.Add(test.putPerSecond / 100) {
						select {
						case <-tick:
						case <-t.Context().Done():
						}
					}
				}()
				p := pace{cache: c, total: total, began: time.Now(), resumedAt: time.Now()}
				for p.done < total {
					p.rest(t.Context(), step)
				}
				if took := time.Since(p.began); took < test.least || took > test.most {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}
