package values

import (
	"runtime"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A value that waits in memory is copied twice, and looked up in the index four times. So many that
// come together go straight to the files, unless the disk is slow. See journal/1141-the-cost-beside-the-step.md.
const (
	// Fewer bytes are not worth writes of their own.
	directBytesMin = pieceBytes / 8
	directBytesMax = 4 * pieceBytes
	// directTimeout is how long PutAll waits for those, before it turns to the memory.
	directTimeout = 100 * time.Millisecond
)

// PutAll is Put for the new values of some changes, which it may keep. It is quicker, but may wait
// briefly for the disk. It reports whether there was room for all.
func (c *Cache) PutAll(changes []Change) (held bool) {
	for held = true; len(changes) > 0; {
		n, bytes := 0, 0
		for ; n < len(changes) && bytes < directBytesMax; n++ {
			bytes += len(changes[n].New.Value.Stored())
		}
		some, written := changes[:n], new(bool)
		diskKeepsUp := !c.diskUnusable.Load() && c.index.memoryBytes.Load() < 2*pieceBytes
		if bytes < directBytesMin || !diskKeepsUp || !c.directDisk.Try(func() { *written = c.writeDirectly(some) }) || !*written {
			held = c.putInMemory(some) && held
		}
		changes = changes[n:]
	}
	return held
}

func (c *Cache) putInMemory(changes []Change) bool {
	held, values := true, c.index.values.Load()
	for some := range slices.Chunk(changes, touchedKeys) {
		keys := make([]key, 0, touchedKeys)
		for _, change := range some {
			keys = append(keys, c.keyOf(change.New.ValueID()))
		}
		c.index.touch(keys)
		for i, change := range some {
			held = c.put(keys[i], change.New.ValueID(), change.New.Value.Stored(), change.lifespan(values)) && held
		}
	}
	return held
}

// writeDirectly reports whether all are in the files.
func (c *Cache) writeDirectly(changes []Change) (written bool) {
	buffer := takeBuffer(0)
	defer releaseBuffer(buffer)
	c.writing.Lock()
	defer c.writing.Unlock()
	values, bytes := c.index.values.Load(), 0
	written = true
	for some := range slices.Chunk(changes, touchedKeys) {
		warm(some)
		for _, change := range some {
			id := change.New.ValueID()
			record := recordOf(id, change.New.Value.Stored(), buffer)
			written, bytes = written && c.writers[change.lifespan(values)].add(c.keyOf(id), nowhere, record), bytes+len(record)
		}
	}
	for i := range c.writers {
		written = c.writers[i].flush() && written
	}
	if written {
		c.countPuts(len(changes), int64(bytes))
	}
	return written
}

// warm has the waits for some changes' memory overlap.
func warm(changes []Change) {
	var sum byte
	for _, change := range changes {
		if change.Replaced != nil {
			sum += byte(change.Replaced.ModRevision)
		}
		sum += entry.WarmBytes(change.New.Value.Stored())
	}
	runtime.KeepAlive(sum)
}
