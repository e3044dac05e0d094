package values

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cairn-kv/cairn/internal/background"
	"github.com/cairn-kv/cairn/internal/entry"
)

// An Engine is one of the candidates that journal/201 compares.
type Engine string

// The engines.
const (
	Segments     Engine = ""
	Unpaced      Engine = "unpaced"       // Segments, but the kernel decides when to write
	Pebble       Engine = "pebble"        // with values in blob files
	PebbleInline Engine = "pebble-inline" // with values in the tables
)

// A pebbleCache is built far enough to be measured. It does not heal a damaged or full disk.
// Pebble may stall a write and has no read that refuses to wait, so values queue in memory,
// and only those are at hand. The marks are in memory, so that Keep does no I/O.
type pebbleCache struct {
	cache  *Cache
	db     *pebble.DB // is set before Opened is closed
	shards [256]struct {
		sync.Mutex
		marks   map[entry.ValueID]uint8
		pending map[entry.ValueID][]byte
	}
	queued        chan entry.ValueID
	values, bytes atomic.Int64
	pendingBytes  atomic.Int64
}

func newPebbleCache(c *Cache) *pebbleCache {
	p := &pebbleCache{cache: c, queued: make(chan entry.ValueID, 1+c.options.MemoryBytes/entry.SmallValueBytesMax)}
	for i := range p.shards {
		p.shards[i].marks, p.shards[i].pending = map[entry.ValueID]uint8{}, map[entry.ValueID][]byte{}
	}
	return p
}

func pebbleKey(id entry.ValueID) []byte {
	b, _ := binary.Append(make([]byte, 0, 24), binary.BigEndian, []uint64{uint64(id.Revision), uint64(id.Ordinal)<<32 | uint64(id.Size), id.Sum})
	return b
}

func pebbleID(b []byte) entry.ValueID {
	e := binary.BigEndian
	return entry.ValueID{Revision: int64(e.Uint64(b)), Ordinal: e.Uint32(b[8:]), Size: e.Uint32(b[12:]), Sum: e.Uint64(b[16:])}
}

func (p *pebbleCache) open() (err error) {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		DisableWAL:                  true,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		CacheSize:                   384 << 20, // the memtables come out of this
		MaxOpenFiles:                16384,
		BytesPerSync:                pieceBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		EventListener:               &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: p.cache.options.Engine == Pebble, MinimumSize: entry.SmallValueBytesMax,
			MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.2,
		}
	}
	if p.db, err = pebble.Open(p.cache.options.Dir, o); err != nil {
		return err
	}
	keys, err := p.db.NewIter(nil)
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid(); keys.Next() {
		p.add(pebbleID(keys.Key()), nil)
	}
	p.cache.due.Store(p.values.Load() > 0)
	return keys.Close()
}

func (p *pebbleCache) run(ctx context.Context) {
	err := p.open()
	close(p.cache.opened)
	if err != nil {
		p.cache.diskFailed(err)
		return
	}
	for ctx.Err() == nil || len(p.queued) > 0 {
		if len(p.queued) == 0 {
			time.Sleep(3 * time.Millisecond)
			continue
		}
		batch := p.db.NewBatch()
		var ids []entry.ValueID
		for len(p.queued) > 0 && batch.Len() < pieceBytes {
			id := <-p.queued
			ids = append(ids, id)
			_ = batch.Set(pebbleKey(id), p.pending(id), nil)
		}
		_ = batch.Commit(pebble.NoSync)
		_ = batch.Close()
		for _, id := range ids {
			s := &p.shards[byte(id.Sum)]
			s.Lock()
			delete(s.pending, id)
			s.Unlock()
			p.pendingBytes.Add(-int64(id.Size))
		}
	}
	_ = p.db.Flush()
	_ = p.db.Close()
}

func (p *pebbleCache) add(id entry.ValueID, pending []byte) {
	s := &p.shards[byte(id.Sum)]
	s.Lock()
	defer s.Unlock()
	s.marks[id] = uint8(p.cache.index.markings.Load())
	if pending != nil {
		s.pending[id] = pending
	}
	p.values.Add(1)
	p.bytes.Add(int64(id.Size))
}

func (p *pebbleCache) pending(id entry.ValueID) []byte {
	s := &p.shards[byte(id.Sum)]
	s.Lock()
	defer s.Unlock()
	return s.pending[id]
}

func (p *pebbleCache) keep(id entry.ValueID) bool {
	s := &p.shards[byte(id.Sum)]
	s.Lock()
	defer s.Unlock()
	_, held := s.marks[id]
	if held {
		s.marks[id] = uint8(p.cache.index.markings.Load())
	}
	return held
}

func (p *pebbleCache) put(id entry.ValueID, value []byte) bool {
	if p.keep(id) {
		return true
	}
	if p.pendingBytes.Add(int64(id.Size)) > p.cache.options.MemoryBytes {
		p.pendingBytes.Add(-int64(id.Size))
		p.cache.due.Store(true)
		return false
	}
	p.add(id, bytes.Clone(value))
	p.queued <- id
	p.cache.putValues.Add(1)
	p.cache.putBytes.Add(int64(id.Size))
	return true
}

func (p *pebbleCache) fill(id entry.ValueID, value []byte) bool {
	for p.pendingBytes.Load() > p.cache.options.MemoryBytes/4 {
		time.Sleep(time.Millisecond)
	}
	return p.put(id, value)
}

func (p *pebbleCache) get(id entry.ValueID, mayWait bool) ([]byte, bool) {
	value := p.pending(id)
	if value == nil && mayWait {
		stored, closer, err := p.db.Get(pebbleKey(id))
		if err != nil {
			return nil, false
		}
		defer closer.Close()
		value = stored
	}
	if !id.Matches(value) {
		return nil, false
	}
	return bytes.Clone(value), true
}

func (p *pebbleCache) due() bool {
	c := p.cache
	return c.due.Load() || c.putBytes.Load() > max(dueBytesMin, p.bytes.Load()/dueDivisor) ||
		c.putValues.Load() > max(dueValuesMin, p.values.Load()/dueDivisor)
}

func (p *pebbleCache) sweep(mark uint8) {
	for i := range p.shards {
		s, batch := &p.shards[i], p.db.NewBatch()
		s.Lock()
		for id, at := range s.marks {
			if int8(at-mark) < 0 && s.pending[id] == nil {
				delete(s.marks, id)
				p.values.Add(-1)
				p.bytes.Add(-int64(id.Size))
				_ = batch.DeleteSized(pebbleKey(id), id.Size, nil)
			}
		}
		s.Unlock()
		_ = batch.Commit(pebble.NoSync)
		_ = batch.Close()
		background.Yield()
	}
}

func (p *pebbleCache) stats() Stats {
	return Stats{Values: p.values.Load(), MemoryBytes: p.pendingBytes.Load(), DiskBytes: int64(p.db.Metrics().DiskSpaceUsage())}
}
