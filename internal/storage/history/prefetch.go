package history

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cairn-kv/cairn/internal/format/entry"
)

// A list goes through the keys in order, but the bucket has their old versions in
// the chunks that replaced them. So every page of a list of the past needs a round
// of requests to the same chunks, and the same records of those. To read those only a few times, a list that
// has to go to the bucket also fetches the versions of the keys that come next, and
// leaves them in memory for its later pages. Their large values go to the cache, if that has room, so that far more fit.
//
// That only saves time. A version that is not prefetched, for any reason, is fetched
// when it is needed.

const (
	// A list prefetches up to prefetchGrowth versions for each that it has read since
	// it last did, so a reader that stops early wastes a bounded multiple of its own
	// work. One that has read fewer than prefetchAfterKeys prefetches nothing.
	prefetchGrowth    = 8
	prefetchAfterKeys = 128
	// The page that prefetches waits for it, so that is held to about a second's work
	// for S3: two rounds of requests, and what a reader downloads in that time.
	prefetchRequestsMax = 2 * fetchesMax
	prefetchBytesMax    = 512 << 20
	// On a slower link it is given up after prefetchTimeout, or after half of the time
	// that the request has left. The versions that have arrived are kept.
	prefetchTimeout = 3 * time.Second
	// versionOverheadBytes is charged for a version's structure and its place in a map.
	versionOverheadBytes = 192
)

func versionBytes(kv *entry.KeyValue) int64 {
	if kv.NeedsLoading() {
		return nameBytes(kv)
	}
	return nameBytes(kv) + int64(kv.Value.Len())
}

func nameBytes(kv *entry.KeyValue) int64 { return int64(versionOverheadBytes + 2*len(kv.Key)) }

// cachesAhead reports whether a prefetched version's value would go to the cache.
func (h *History) cachesAhead(kv *entry.KeyValue) bool {
	return kv.Value.Large() && h.options.Values.RoomBytes() > h.options.ReadAheadBytes
}

// aheadBytes returns the memory that a version like kv takes once it is prefetched.
func (h *History) aheadBytes(kv *entry.KeyValue) int64 {
	if h.cachesAhead(kv) {
		return nameBytes(kv)
	}
	return versionBytes(kv)
}

// keepAhead keeps a copy of kv for a later page.
func (h *History) keepAhead(version missingVersion, kv *entry.KeyValue) {
	if !kv.NeedsLoading() && h.cachesAhead(kv) && h.options.Values.Put(kv.ValueID(), kv.Value.Stored()) {
		h.prefetched.put(version, kv.Unloaded())
	} else {
		h.prefetched.put(version, kv.Clone())
	}
}

// prefetched holds old versions, for all lists, until they are read.
type prefetched struct {
	budget   *semaphore.Weighted // History's readAhead
	bytesMax int64               // of that budget

	mu       sync.Mutex // guards the fields below
	versions map[missingVersion]*entry.KeyValue
	bytes    int64
	since    time.Time // when versions was made
}

// put keeps kv if there is room for it.
func (p *prefetched) put(version missingVersion, kv *entry.KeyValue) {
	p.mu.Lock()
	defer p.mu.Unlock()
	bytes := versionBytes(kv)
	if p.versions[version] != nil || p.bytes+bytes > p.bytesMax {
		return
	}
	if !p.budget.TryAcquire(bytes) {
		return
	}
	if len(p.versions) == 0 {
		p.versions, p.since = make(map[missingVersion]*entry.KeyValue), time.Now()
	}
	p.versions[version] = kv
	p.bytes += bytes
}

// take removes a version and returns it, or returns nil.
func (p *prefetched) take(version missingVersion) *entry.KeyValue {
	p.mu.Lock()
	defer p.mu.Unlock()
	kv := p.versions[version]
	if kv != nil {
		delete(p.versions, version)
		p.bytes -= versionBytes(kv)
		p.budget.Release(versionBytes(kv))
	}
	return kv
}

func (p *prefetched) has(version missingVersion) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.versions[version] != nil
}

// cached returns the names of the values that the versions count on the cache for.
func (p *prefetched) cached() (ids []entry.ValueID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, kv := range p.versions {
		if kv.NeedsLoading() {
			ids = append(ids, kv.ValueID())
		}
	}
	return ids
}

func (p *prefetched) room() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytesMax - p.bytes
}

// expire frees what abandoned lists have left. It drops everything, which costs a
// list that is still going one more prefetch.
func (p *prefetched) expire(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.since) > keptViewIdle {
		p.budget.Release(p.bytes)
		p.versions, p.bytes = nil, 0
	}
}

// prefetch fetches the batch's missing versions from the bucket together with those
// of some keys after it. It reports no failure: the batch fetches what it still lacks
// by itself, and must not fail for the sake of a key that it was not asked for.
func (b *batch) prefetch() {
	h := b.view.history
	_, inMemory := h.bounds()
	if b.query().From >= inMemory {
		return
	}
	ahead := b.versionsAhead(inMemory)
	timeout := prefetchTimeout
	if deadline, ok := b.view.ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(b.view.ctx, timeout)
	defer cancel()

	for ; len(ahead) > 0; ahead = ahead[:len(ahead)/2] {
		q := b.query(ahead...).Within(0, inMemory-1)
		q.Bulk = true
		excerpts, err := h.excerpts(ctx, q)
		if err != nil {
			return
		}
		if bytes, requests := totalOf(excerpts); requests > prefetchRequestsMax || bytes > prefetchBytesMax {
			continue
		}
		wanted := make(map[missingVersion]bool, len(ahead))
		for _, version := range ahead {
			wanted[version] = true
		}
		_ = h.read(ctx, h.fetchesOf(excerpts), inOrderVisitor(func(records []entry.Record) {
			for version, kv := range replaced(records) {
				if wanted[version] {
					h.keepAhead(version, kv)
				} else {
					b.fill(version, kv)
				}
			}
		}).packed())
		return
	}
}

// versionsAhead returns the versions after the batch that its list has earned the
// right to prefetch, and that are only in the bucket, in the order of their keys.
func (b *batch) versionsAhead(inMemory int64) (ahead []missingVersion) {
	if len(b.changed) == 0 || b.view.readKeys.Load() < prefetchAfterKeys {
		return nil
	}
	keys, bytes := b.view.readKeys.Swap(0), b.view.readBytes.Swap(0)
	if keys == 0 || bytes < keys {
		return nil // another reader of the same revision has just taken them
	}
	// Sizes are guessed from the versions read so far, so a quarter of the room is left over.
	kept := &b.view.history.prefetched
	fitting := kept.room() * 3 / 4 / (bytes / keys)
	for _, c := range b.changed[:min(int64(len(b.changed)), keys*prefetchGrowth)] {
		if int64(len(ahead)) == fitting {
			break
		}
		if c.existed && c.at < inMemory && !kept.has(c.version()) {
			ahead = append(ahead, c.version())
		}
	}
	return ahead
}
