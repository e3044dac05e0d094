package history

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/memory"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A list reads the keys in key order, but the bucket has their old versions in the order in which
// they were replaced. So every page of a list at an old revision needs blocks from all over the
// same chunks. To avoid reading those chunks again for each page, a list that has to read the
// bucket also fetches the versions of the keys that come next, and leaves them in memory for its
// later pages.
//
// Prefetching only saves time. A version that was not prefetched, for any reason, is fetched when
// it is needed.

const (
	// A list prefetches up to prefetchGrowth versions for each that it has read since its last
	// prefetch. So a reader that stops early wastes only a bounded multiple of its own work. A list
	// that has read fewer than prefetchAfterKeys versions prefetches nothing.
	prefetchGrowth    = 8
	prefetchAfterKeys = 128
	// The page that prefetches has to wait for it, so a prefetch is limited to about a second's
	// work on S3: two rounds of requests, and the bytes that a reader downloads in that time.
	prefetchRequestsMax = 2 * fetchesMax
	prefetchBytesMax    = 512 << 20
	// On a slower link a prefetch is abandoned after prefetchTimeout, or after half of the time
	// that the request has left. The versions that have arrived by then are kept.
	prefetchTimeout = 3 * time.Second
	// A chunk is downloaded whole if at least 1/wholeChunkShare of it is wanted. One request takes
	// S3 as long as transferring several megabytes does, and a block is far smaller than that.
	wholeChunkShare = 4
	// versionOverheadBytes is charged for a version's structure and its place in a map.
	versionOverheadBytes = 192
)

func versionBytes(kv *entry.KeyValue) int64 {
	return int64(versionOverheadBytes + 2*len(kv.Key) + kv.Value.Len())
}

// prefetched holds old versions, for all lists, until they are read.
type prefetched struct {
	account *memory.Account

	mu       sync.Mutex // guards the fields below
	versions map[missingVersion]*entry.KeyValue
	since    time.Time // when versions was made
}

// put keeps kv if there is room for it.
func (p *prefetched) put(version missingVersion, kv *entry.KeyValue) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.versions[version] != nil || !p.account.TryGrow(versionBytes(kv)) {
		return
	}
	if len(p.versions) == 0 {
		p.versions = make(map[missingVersion]*entry.KeyValue)
		p.since = time.Now()
	}
	p.versions[version] = kv
}

// take removes a version and returns it, or returns nil.
func (p *prefetched) take(version missingVersion) *entry.KeyValue {
	p.mu.Lock()
	defer p.mu.Unlock()
	kv := p.versions[version]
	if kv != nil {
		delete(p.versions, version)
		p.account.Shrink(versionBytes(kv))
	}
	return kv
}

func (p *prefetched) has(version missingVersion) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.versions[version] != nil
}

// expire frees the versions that abandoned lists have left. It drops every version once the map is
// older than keptViewIdle, which costs a list that is still running one more prefetch.
func (p *prefetched) expire(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.since) > keptViewIdle {
		p.account.Set(0)
		p.versions = nil
	}
}

// prefetch fetches the batch's missing versions from the bucket, together with those of some later
// keys. It halves the number of later keys until the work is within the limits. It reports no
// error, because a request must not fail for the sake of a key that it did not ask for. batch.fetch
// fetches whatever is still missing afterwards.
func (b *batch) prefetch() {
	h := b.view.history
	_, inMemory := h.bounds()
	own := slices.DeleteFunc(b.revisions(), func(revision int64) bool { return revision >= inMemory })
	if len(own) == 0 {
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
		revisions := slices.Clone(own)
		for _, version := range ahead {
			revisions = append(revisions, version.replacedAt)
		}
		slices.Sort(revisions)
		blocks, err := h.blocks(ctx, revisions)
		if err != nil {
			return
		}
		fetches := h.coalesce(blocks)
		if len(fetches) > prefetchRequestsMax || totalBytes(fetches) > prefetchBytesMax {
			continue
		}
		wanted := make(map[missingVersion]bool, len(ahead))
		for _, version := range ahead {
			wanted[version] = true
		}
		_ = h.read(ctx, fetches, revisions[0], revisions[len(revisions)-1], inOrderVisitor(func(records []entry.Record) {
			for version, kv := range replaced(records) {
				if wanted[version] {
					h.prefetched.put(version, kv.Clone())
				} else {
					b.fill(version, kv)
				}
			}
		}))
		return
	}
}

// versionsAhead returns the versions to prefetch, in key order. They belong to keys after the
// batch, are only in the bucket, and are limited by prefetchGrowth and by the memory that is free.
func (b *batch) versionsAhead(inMemory int64) (ahead []missingVersion) {
	if len(b.changed) == 0 || b.view.readKeys.Load() < prefetchAfterKeys {
		return nil
	}
	keys, bytes := b.view.readKeys.Swap(0), b.view.readBytes.Swap(0)
	if keys == 0 || bytes < keys {
		return nil // another reader of the same revision has just taken them
	}
	// The sizes are estimated from the versions read so far, so a quarter of the room is left as a
	// margin.
	kept := &b.view.history.prefetched
	fitting := max(kept.account.Room(), 0) * 3 / 4 / (bytes / keys)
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

// coalesce returns the fetches for blocks. Where enough of a chunk is wanted, it downloads the
// whole chunk in one request in place of a request for each block.
func (h *History) coalesce(blocks []archive.Block) (fetches []fetch) {
	var chunks [][]archive.Block
	var chunkBytes int64
	for i, b := range blocks {
		if i == 0 || b.Chunk.Last != blocks[i-1].Chunk.Last {
			chunks = append(chunks, nil)
			chunkBytes += b.Chunk.Bytes
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], b)
	}
	for _, wanted := range chunks {
		var wantedBytes int64
		for _, b := range wanted {
			wantedBytes += b.Bytes
		}
		if c := wanted[0].Chunk; len(wanted) > 1 && wantedBytes*wholeChunkShare >= c.Bytes {
			fetches = append(fetches, h.fetchOfChunk(c, c.Last.Revision, h.tooLongToCache(chunkBytes)).only(wanted))
			continue
		}
		for _, b := range wanted {
			fetches = append(fetches, h.fetchOfBlock(b, b.Last))
		}
	}
	return fetches
}

// only returns a fetch that drops all but the wanted blocks of a chunk before they are decoded.
func (f fetch) only(wanted []archive.Block) fetch {
	all := f.do
	f.do = func(ctx context.Context, buffer []byte) ([]archive.Packed, error) {
		packed, err := all(ctx, buffer)
		return slices.DeleteFunc(packed, func(p archive.Packed) bool {
			return !slices.ContainsFunc(wanted, func(b archive.Block) bool { return b.Offset == p.Offset })
		}), err
	}
	return f
}

func totalBytes(fetches []fetch) (bytes int64) {
	for _, f := range fetches {
		bytes += f.bytes
	}
	return bytes
}
