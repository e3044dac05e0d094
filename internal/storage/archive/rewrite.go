package archive

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A snapshot past a damaged chunk saves the present state, but not that chunk's history. If a node still
// has its entries in memory, or the object in its disk cache, the leader also puts the object back. It has the
// same sections as before, so a put that lands late does no harm, and neither head nor index has to change.

// lostChunksMax bounds the names that wait for RewriteChunks. It is two hours of chunks.
const lostChunksMax = 8192

// CachedChunk returns c's object if the disk cache has it, and otherwise nil.
func (a *Archive) CachedChunk(c head.Chunk) []byte {
	e := extent{objname.Chunk(c), 0, c.Bytes - trailerBytes}
	if data := binary.LittleEndian.AppendUint64(a.cache.read(e, e), uint64(c.Footer)); a.IsChunk(c, data) {
		return data
	}
	return nil
}

// RepackChunk returns c's object, made from its records. It returns nil if
// they have other previous values loaded than c's writer had.
func (a *Archive) RepackChunk(c head.Chunk, records []entry.Record) []byte {
	var p packer
	if p.packLike(a.opts.Keys, c, records, a.opts.BlockBytes).chunks[0].Chunk != c {
		return nil
	}
	return p.object
}

// IsChunk reports whether data is c's object, whole and sound.
func (a *Archive) IsChunk(c head.Chunk, data []byte) bool {
	end := len(data) - trailerBytes
	if int64(len(data)) != c.Bytes || end < 0 || binary.LittleEndian.Uint64(data[end:]) != uint64(c.Footer) {
		return false
	}
	sections, err := splitSections(a.opts.Keys, objname.Chunk(c), 0, data[:end])
	if err == nil {
		_, err = source{chunk: c}.decodeTable(sections[max(0, len(sections)-footerSections):])
	}
	return err == nil
}

// RewritesDue reports whether RewriteChunks has anything to try.
func (a *Archive) RewritesDue() bool { return len(a.damage.untried()) > 0 }

// RewriteChunks puts back those of m's chunks that were reported damaged, newest first, as far
// as find has their objects. It tries each once in a Checker's round. Only the leader may call it.
func (a *Archive) RewriteChunks(ctx context.Context, m head.Manifest, find func(context.Context, head.Chunk) []byte) error {
	lost := a.damage.untried()
	if len(lost) == 0 {
		return nil
	}
	chunks, err := a.AllChunks(ctx, m)
	if err != nil {
		return err
	}
	for _, c := range slices.Backward(chunks) {
		name := objname.Chunk(c)
		if !lost[name] || c.Inline != "" {
			continue
		}
		if data := find(ctx, c); a.IsChunk(c, data) {
			if err := a.putWithRetries(ctx, name, data); err != nil {
				return err
			}
			a.opts.Logger.Warn("put back a damaged chunk from a node's copy", "object", name)
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else {
			a.opts.Logger.Error("no node has a copy of a damaged chunk, so reads and watches that need it are refused",
				"object", name, "after_revision", c.After.Revision, "through_revision", c.Last.Revision)
		}
		a.damage.markTried(name)
	}
	for name := range lost { // the rest are no longer named
		a.damage.markTried(name)
	}
	return nil
}

func (d *damageReports) untried() map[string]bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	chunks := maps.Clone(d.lostChunks)
	maps.DeleteFunc(chunks, wasTried)
	return chunks
}

func (d *damageReports) markTried(chunk string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lostChunks[chunk] = false
}

// forgetTried lets a new report of each bring about a new attempt.
func (d *damageReports) forgetTried() {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.lostChunks, wasTried)
}

func wasTried(_ string, untried bool) bool { return !untried }
