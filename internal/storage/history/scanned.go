package history

import (
	"sync"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// scannedChunksMax is about half an hour of a busy cluster's chunks. Beyond it all are forgotten.
const scannedChunksMax = 4096

// scannedChunks knows how much of each chunk the recent scans have asked for. Scans of different keys make different
// requests, so neither a download nor the cache serves two, and a crowd's pass begins again as its watchers arrive.
// Once they would pass half of a chunk they take all of it, which serves everyone. So it is downloaded 1.5 times at most.
type scannedChunks struct {
	mu    sync.Mutex            // guards the rest
	bytes map[entry.Index]int64 // by the chunk's last entry
}

// widen notes the excerpts of a scan, and makes some whole. It does neither if their chunks have over cachedBytesMax.
func (s *scannedChunks) widen(excerpts []archive.Excerpt, cachedBytesMax int64) {
	for _, x := range excerpts {
		if cachedBytesMax -= x.Chunk().Bytes; cachedBytesMax < 0 {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bytes == nil || len(s.bytes) > scannedChunksMax {
		s.bytes = map[entry.Index]int64{}
	}
	for i, x := range excerpts {
		c := x.Chunk()
		if s.bytes[c.Last.Index] += x.Bytes(); s.bytes[c.Last.Index] > c.Bytes/2 {
			excerpts[i] = x.Widened()
		}
	}
}
