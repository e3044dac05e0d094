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
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A DamageError says that an object which the head still names is missing or
// corrupt. Trying again will not help.
type DamageError struct {
	Object string
	Err    error
}

func (e *DamageError) Error() string {
	if e.Object == SpillDir { // which is not in the bucket
		return e.Err.Error()
	}
	return fmt.Sprintf("bucket object %s is damaged: %v", e.Object, e.Err)
}

func (e *DamageError) Unwrap() error { return e.Err }

// IsDamage reports whether err is a DamageError.
func IsDamage(err error) bool { return errors.As(err, new(*DamageError)) }

// damageSet sums up damage.
type damageSet struct {
	chunk, index entry.Index // the last entry that a damaged one covers, or 0
	chunkName    string      // of the damaged chunk that ends there
	// These have the latest to be reported. They are replaced and never changed.
	snapshots []objname.Parsed
	chunks    []string // some may have been put back since
}

// has reports whether s, or one of its layers, is known to be damaged.
func (h damageSet) has(s head.Snapshot) bool {
	_, found := h.within(s)
	return found
}

// within returns the first of s's chain that is known to be damaged.
func (h damageSet) within(s head.Snapshot) (_ head.Snapshot, found bool) {
	if len(h.snapshots) == 0 {
		return head.Snapshot{}, false
	}
	for _, layer := range s.Chain() {
		if l, _ := objname.Parse(objname.Meta(layer)); slices.Contains(h.snapshots, l) {
			return layer, true
		}
	}
	return head.Snapshot{}, false
}

// damagedSnapshotsMax has room for all that a head can name, and as many that it has dropped.
const damagedSnapshotsMax = 2 * layers.SnapshotsMax * (1 + head.LayersMax)

// damagedChunksMax is far more than rot by chance. A listing shows the loss of many.
const damagedChunksMax = 64

// damageReports carry what readers found to the keeper.
type damageReports struct {
	mu         sync.Mutex // guards the rest
	harm       damageSet
	lostChunks map[string]bool // true until RewriteChunks has tried that name
}

// ReportDamage tells this archive's keeper of a damaged object. If a restore
// would need the object the keeper takes a fresh snapshot, and if it is an index
// the keeper rebuilds them. The archive's own readers report by themselves.
func (a *Archive) ReportDamage(object string) {
	l, _ := objname.Parse(object)
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	switch h := &a.damage.harm; {
	case strings.HasPrefix(object, objname.ChunksPrefix):
		if l.Last > h.chunk {
			h.chunk, h.chunkName = l.Last, object
		}
		if !slices.Contains(h.chunks, object) {
			h.chunks = slices.Concat(h.chunks[max(0, len(h.chunks)-damagedChunksMax):], []string{object})
		}
		if _, known := a.damage.lostChunks[object]; !known && len(a.damage.lostChunks) < lostChunksMax {
			a.damage.lostChunks[object] = true
		}
	case strings.HasPrefix(object, objname.IndexesPrefix):
		h.index = max(h.index, l.Last)
	case strings.HasPrefix(object, objname.SnapshotsPrefix) && !slices.Contains(h.snapshots, l):
		h.snapshots = slices.Concat(h.snapshots[max(0, len(h.snapshots)-damagedSnapshotsMax):], []objname.Parsed{l})
	}
}

// Lacks returns a *DamageError if the newest snapshot of m, or a chunk after it, is known to be
// damaged. The nodes may then have the only copy of the present state, until the next snapshot.
func (a *Archive) Lacks(m head.Manifest) error {
	switch newest, found := m.NewestSnapshot(), a.knownHarm(); {
	case found.has(newest):
		layer, _ := found.within(newest)
		return &DamageError{objname.Meta(layer), errors.New("it, or a part of its snapshot, is missing or corrupt, and no new snapshot has replaced it yet")}
	case found.chunk > newest.At.Index:
		return &DamageError{found.chunkName, errors.New("no snapshot has been taken past it yet")}
	}
	return nil
}

// withDamage lets the keeper read the reports, and strike out those it has acted on.
func (a *Archive) withDamage(use func(*damageSet)) {
	a.damage.mu.Lock()
	defer a.damage.mu.Unlock()
	use(&a.damage.harm)
}

func (a *Archive) knownHarm() (found damageSet) {
	a.withDamage(func(h *damageSet) { found = *h })
	return found
}

func (a *Archive) damaged(object string, cause error) error {
	if isSpilled(object) {
		return a.opts.Spill.noteDamage(object, cause)
	}
	a.ReportDamage(object)
	if a.opts.Damaged != nil {
		a.opts.Damaged(object)
	}
	a.opts.Logger.Error("an object in the bucket is damaged", "object", object, "error", cause)
	return &DamageError{object, cause}
}

// explainMissing tells deletion from loss. An object is deleted only after the
// head has dropped it, so one that the head names now should be there.
func (a *Archive) explainMissing(ctx context.Context, o object) error {
	v, err := a.CurrentHead(ctx)
	if err != nil {
		return err
	}
	if v.Counter == 0 {
		return fmt.Errorf("%s: %w, and %w", o.name, ErrGone, ErrNoHead)
	}
	if o.namedBy(ctx, v.Manifest) {
		return a.damaged(o.name, errors.New("it is missing"))
	}
	return fmt.Errorf("%s: %w", o.name, ErrGone)
}

// chunksAfter returns the chunks that hold the entries after since, even if an
// index is damaged.
func (a *Archive) chunksAfter(ctx context.Context, m head.Manifest, since entry.Index) ([]head.Chunk, error) {
	chunks, damage := a.chunks(ctx, m, entriesAfter(since))
	if !IsDamage(damage) {
		return chunks, damage
	}
	a.opts.Logger.Error("doing without a damaged index", "error", damage)
	m, err := a.withoutIndexes(ctx, m, since)
	if err != nil {
		return nil, err
	}
	return a.chunks(ctx, m, entriesAfter(since))
}

// withoutIndexes returns m with its indexes replaced by the chunks that they
// list, found from a listing and the chunks' own footers. It reaches back to
// the entry after since or, beside a *DamageError, as far as it can.
//
// The bucket also holds chunks that no head ever named. Following the checksum
// chain back from a position that m vouches for passes over those of other
// histories.
func (a *Archive) withoutIndexes(ctx context.Context, m head.Manifest, since entry.Index) (head.Manifest, error) {
	found, err := a.findChunks(ctx, m, since)
	if err != nil {
		return m, err
	}
	chunks, start := chain.To(chain.ByEnd(found), m.Index.Last, since), m.Index.Last
	if len(chunks) > 0 {
		start = chunks[0].After
	}
	if start.Index > since {
		err = &DamageError{fmt.Sprintf("%s*-%016d.*", objname.Folder(objname.ChunksPrefix, m.Index.Cluster), start.Index), errors.New("it is missing or corrupt, and so is an index")}
	}
	m.Index, m.Chunks = head.Index{}, append(chunks, m.Chunks...)
	return m, err
}

// findChunks identifies every chunk in the bucket that ends after since, and within m's indexes.
func (a *Archive) findChunks(ctx context.Context, m head.Manifest, since entry.Index) ([]head.Chunk, error) {
	listed, err := a.List(ctx, objname.Folder(objname.ChunksPrefix, m.Index.Cluster))
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(o bucket.Object) bool {
		l, _ := objname.Parse(o.Name)
		return l.Last <= since || l.Last > m.Index.Last.Index
	})
	return collect(ctx, a, listed, a.identifyChunk)
}

// identifyChunk returns what a chunk's footer says of it, or the zero Chunk if
// it is damaged or gone.
func (a *Archive) identifyChunk(ctx context.Context, o bucket.Object) (head.Chunk, error) {
	c, _, err := a.readFooter(ctx, object{name: o.Name}, o.Bytes)
	if errors.Is(err, codec.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
		return head.Chunk{}, nil
	}
	return c, err
}

// readFooter finds a chunk's footer by its trailer, without help from the head.
func (a *Archive) readFooter(ctx context.Context, o object, objectBytes int64) (c head.Chunk, keys section, err error) {
	end := max(objectBytes-trailerBytes, 0)
	err = a.Retry(ctx, func() error {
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
		sections, err := splitSections(a.opts.Keys, o.name, offset, data)
		if err != nil {
			return err
		}
		footer, err := decodeFooter(sections, objectBytes)
		if err == nil {
			c, keys = footer.chunks[0].Chunk, footer.keys
		}
		return err
	})
	return c, keys, err
}

// List is the bucket's, with retries. Chunks come in the order of their entries.
func (a *Archive) List(ctx context.Context, prefix string) (listed []bucket.Object, err error) {
	if objname.IsHistory(prefix) && !isHurried(ctx) {
		ctx = bucket.AsSurvey(ctx)
	}
	err = a.Retry(ctx, func() error {
		listed, err = a.bucket.List(ctx, prefix)
		return err
	})
	if strings.HasPrefix(prefix, objname.ChunksPrefix) {
		slices.SortFunc(listed, func(x, y bucket.Object) int { return objname.CompareChunks(x.Name, y.Name) })
	}
	return listed, err
}
