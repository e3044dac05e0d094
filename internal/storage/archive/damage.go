package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

// A DamageError says that an object which the head still names is missing or
// corrupt. Trying again will not help.
type DamageError struct {
	Object string
	Err    error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("bucket object %s is damaged: %v", e.Object, e.Err)
}

func (e *DamageError) Unwrap() error { return e.Err }

func isDamage(err error) bool { return errors.As(err, new(*DamageError)) }

// A damageSet summarises the damage that has been reported. For each kind of object, it holds
// the index of the last entry that a damaged object covers, or 0.
type damageSet struct{ chunk, index, snapshot entry.Index }

// damageReports passes the damage that readers find on to the Maintainer.
type damageReports struct {
	mu  sync.Mutex // guards set
	set damageSet
}

// ReportDamage tells this archive's Maintainer that an object is damaged. If a restore would
// need the object, the Maintainer takes a new snapshot. If it is an index, the Maintainer
// rebuilds the indexes. The archive's own methods report the damage that they find.
func (a *Archive) ReportDamage(object string) {
	l, _ := parseName(object)
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	switch h := &a.damage.set; {
	case strings.HasPrefix(object, chunksPrefix):
		h.chunk = max(h.chunk, l.last)
	case strings.HasPrefix(object, indexesPrefix):
		h.index = max(h.index, l.last)
	case strings.HasPrefix(object, snapshotsPrefix):
		h.snapshot = max(h.snapshot, l.last)
	}
}

// withDamage calls use with the lock held, so that the Maintainer can read the reports and
// clear those that it has acted on.
func (a *Archive) withDamage(use func(*damageSet)) {
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	use(&a.damage.set)
}

// damaged reports and logs a damaged object, and returns a *DamageError for it. Damage to a spilled
// chunk is an ordinary error, because other nodes have its entries, and the bucket will have them.
func (a *Archive) damaged(object string, cause error) error {
	if isSpilled(object) {
		return fmt.Errorf("%s in the data directory is damaged: %w", spillFile(object), cause)
	}
	a.ReportDamage(object)
	if a.opts.Damaged != nil {
		a.opts.Damaged(object)
	}
	a.opts.Logger.Error("an object in the bucket is damaged", "object", object, "error", cause)
	return &DamageError{object, cause}
}

// explainMissing returns the error for an object that was not found. An object is deleted only
// after the head has dropped it. So the result is a *DamageError if the current head still
// names it, and ErrGone otherwise.
func (a *Archive) explainMissing(ctx context.Context, o object) error {
	v, err := a.CurrentHead(ctx)
	if err != nil {
		return err
	}
	if v.Counter != 0 && o.namedBy(ctx, v.Manifest) {
		return a.damaged(o.name, errors.New("it is missing"))
	}
	return fmt.Errorf("%s: %w", o.name, ErrGone)
}

// chunksAfter returns the chunks that hold the entries after since, even if an
// index is damaged.
func (a *Archive) chunksAfter(ctx context.Context, m head.Manifest, since entry.Index) ([]head.Chunk, error) {
	chunks, damage := a.chunks(ctx, m, entriesAfter(since))
	if !isDamage(damage) {
		return chunks, damage
	}
	a.opts.Logger.Error("reading past a damaged index by listing the chunks", "error", damage)
	m, err := a.withoutIndexes(ctx, m, since)
	if err != nil {
		return nil, err
	}
	return a.chunks(ctx, m, entriesAfter(since))
}

// withoutIndexes returns a copy of m that lists its chunks directly, back to the entry after
// since, and has no index. It finds the chunks by listing the bucket and reading their
// footers.
//
// The bucket may also hold chunks of other histories, which no head ever named. They are
// skipped, because the search follows the checksum chain back from m.Index.Last.
func (a *Archive) withoutIndexes(ctx context.Context, m head.Manifest, since entry.Index) (head.Manifest, error) {
	listed, err := a.list(ctx, folder(chunksPrefix, m.Index.Cluster))
	if err != nil {
		return m, err
	}
	listed = slices.DeleteFunc(listed, func(o bucket.Object) bool {
		l, _ := parseName(o.Name)
		return l.last <= since || l.last > m.Index.Last.Index
	})
	found, err := collect(ctx, a, listed, a.identifyChunk)
	if err != nil {
		return m, err
	}
	chunks := chainTo(byEnd(found), m.Index.Last, since)
	start := m.Index.Last
	if len(chunks) > 0 {
		start = chunks[0].After
	}
	if start.Index > since {
		return m, &DamageError{fmt.Sprintf("%s*-%016d.*", folder(chunksPrefix, m.Index.Cluster), start.Index), errors.New("it is missing or corrupt, and so is an index")}
	}
	m.Index, m.Chunks = head.Index{}, append(chunks, m.Chunks...)
	return m, nil
}

// identifyChunk describes a chunk from its own footer. It returns the zero Chunk if the object
// is damaged or has been deleted.
func (a *Archive) identifyChunk(ctx context.Context, o bucket.Object) (head.Chunk, error) {
	c, _, err := a.readFooter(ctx, object{name: o.Name}, o.Bytes)
	if errors.Is(err, codec.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
		return head.Chunk{}, nil
	}
	return c, err
}

// readFooter finds a chunk's footer by its trailer, without help from the head.
func (a *Archive) readFooter(ctx context.Context, o object, objectBytes int64) (c head.Chunk, keys keyList, err error) {
	end := max(objectBytes-trailerBytes, 0)
	err = a.retry(ctx, func() error {
		trailer, err := a.read(ctx, o, end, trailerBytes)
		if err != nil {
			return err
		}
		if len(trailer) != trailerBytes || binary.LittleEndian.Uint64(trailer) >= uint64(end) {
			return codec.ErrCorrupt
		}
		offset := int64(binary.LittleEndian.Uint64(trailer))
		data, err := a.read(ctx, o, offset, end-offset)
		if err != nil {
			return err
		}
		sections, err := splitSections(o.name, offset, data)
		if err != nil {
			return err
		}
		footer, err := decodeFooter(sections[0], objectBytes)
		if err == nil {
			c, keys = footer.chunks[0].Chunk, footer.keys
		}
		return err
	})
	return c, keys, err
}

func (a *Archive) list(ctx context.Context, prefix string) (listed []bucket.Object, err error) {
	err = a.retry(ctx, func() error {
		listed, err = a.bucket.List(ctx, prefix)
		return err
	})
	return listed, err
}
