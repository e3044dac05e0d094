package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

const (
	// PartsInFlight is how many parts are uploaded together, however little they shrink.
	PartsInFlight = 4
	// Up to partsInFlightMax are, if they fit in the same memory. One connection to a store carries only some 25 MB/s.
	partsInFlightMax = 8
)

// A snapshotWriter uploads a state a few parts at a time, so that its caller
// can pace it and do other work between. Only those parts' values are in memory.
type snapshotWriter struct {
	archive   *Archive
	load      Loader
	partBytes int
	// Whoever holds one of the buffers may pack a part, with its values in that. There is
	// only one unless the writer is resumed, which keeps a snapshot to one core.
	buffers chan []byte
	// lost is why some values were left out, which maySalvage, if not nil, can allow: see salvage.go.
	lost       []*DamageError
	maySalvage func(object string) bool
	packers    freeList[packer]
	uploading  budget // for the packers
	// Parts counts those written so far.
	head.Snapshot
	inherited   int64 // the last revision whose values are left to its layers
	keysWritten int
	lastKey     []byte // of those
	// What is left to write. The state itself would be a second tree for the collector to mark.
	keys    []*entry.KeyValue
	meta    []byte // its object's first section, before compression
	layouts []byte // its second

	// repacks says that a part whose put has failed is packed again, perhaps from other forms of its values. That
	// put may yet land, so parts are put only if they are absent. failed says that there has been such a put.
	repacks, failed bool

	alone bool // it is an outline, and no draft's

	// The rest is for a draft: see draft.go.
	outline *snapshotWriter // while that has yet to be named in the head
	draft   head.Snapshot   // the outline, from then on
	resumed bool            // an earlier epoch began it
	unread  []part          // of the outline, if so. They follow keys
}

// snapshotOf returns what a head of that cluster and epoch will say of a whole snapshot, but for its parts.
func snapshotOf(state *store.State, cluster uint64, epoch entry.Epoch, serial uint64) head.Snapshot {
	return head.Snapshot{Cluster: cluster, Epoch: epoch, Serial: serial, At: state.Position(), Wall: state.Stamp().Wall, Weight: state.Bytes()}
}

// newSnapshotWriter returns the writer of s, which is a snapshot or an outline of state.
func (a *Archive) newSnapshotWriter(s head.Snapshot, state *store.State, load Loader) *snapshotWriter {
	w := a.writerOf(s, load, a.opts.PartBytes, 1)
	w.keys, w.meta = AllKeys(state), state.AppendMeta(nil)
	return w
}

func (a *Archive) writerOf(s head.Snapshot, load Loader, partBytes, buffers int) *snapshotWriter {
	if s.Outline { // once they are decoded, keys take several times their weight
		partBytes = a.opts.partBytes() / 4
	}
	w := &snapshotWriter{
		archive: a, load: load, partBytes: partBytes, Snapshot: s, layouts: appendInheritance(nil, s.Inheritance), inherited: s.Layers.Through(),
		buffers: make(chan []byte, buffers), packers: make(freeList[packer], partsInFlightMax),
		uploading: newBudget(a.opts, PartsInFlight*a.opts.packerBytes()),
	}
	for range buffers {
		w.buffers <- nil
	}
	return w
}

// write uploads at least bytes more of the state, or else all that is left, and
// reports whether the snapshot is complete. After an error it can be called again, unless that is damage.
func (w *snapshotWriter) write(ctx context.Context, bytes int64) (done bool, err error) {
	a := w.archive
	parts, err := w.cut(ctx, bytes)
	if err != nil {
		return false, err
	}
	err = pipeline(ctx, a, parts, func(part) int64 { return a.opts.TransferBytes / partsInFlightMax }, w.putPart, func(p part) error {
		w.layouts = appendNumbers(codec.AppendBytes(w.layouts, p.firstKey), p.tableAt, p.keysAt, p.bytes)
		if !w.alone {
			a.partPutAt.Store(new(a.opts.Now()))
		}
		n := len(p.keys)
		w.Parts, w.keysWritten, w.lastKey, w.keys = w.Parts+1, w.keysWritten+n, p.keys[n-1].Key, w.keys[n:]
		if !w.Outline { // whose snapshot still needs them
			clear(p.keys)
		}
		return nil
	})
	switch {
	case err != nil:
		// A failed put may yet land, so no part may be packed again with other values.
		if w.maySalvage, w.failed = nil, true; len(w.lost) > 0 {
			err = errors.Join(err, w.lost[0])
		}
	case len(w.keys)+len(w.unread) == 0:
		w.Partial = len(w.lost) > 0
		err = w.putSections(ctx, objname.Meta(w.Snapshot), w.meta, w.layouts)
		done = err == nil
	case w.draft.Outline:
		err = w.putProgress(ctx)
	}
	return done, err
}

// cut returns the next parts: at least partsInFlight, that weigh at least bytes. Where a part ends
// depends only on where it starts, so all writers of a draft agree on it.
func (w *snapshotWriter) cut(ctx context.Context, bytes int64) (parts []part, _ error) {
	var ends []int
	for n := 0; len(parts) < PartsInFlight || bytes > 0; {
		p := part{name: objname.Part(w.Snapshot, w.Parts+len(parts))}
		for p.weight < w.partBytes && n < len(w.keys)+len(w.unread) {
			if n < len(w.keys) {
				p.weight, n = p.weight+w.weigh(w.keys[n]), n+1
			} else if err := w.readOutline(ctx); err != nil {
				return nil, err
			}
		}
		if p.weight == 0 {
			break
		}
		parts, ends, bytes = append(parts, p), append(ends, n), bytes-int64(p.weight)
	}
	start := 0
	for i, end := range ends {
		parts[i].keys, start = w.keys[start:end], end
	}
	return parts, nil
}

// holds reports whether kv's value goes into w's own blocks.
func (w *snapshotWriter) holds(kv *entry.KeyValue) bool {
	return kv.Value.Large() && !w.Outline && kv.ModRevision > w.inherited
}

func (w *snapshotWriter) weigh(kv *entry.KeyValue) int {
	if kv.Value.Large() && !w.holds(kv) {
		return len(kv.Key)
	}
	return len(kv.Key) + kv.Value.Len()
}

func (w *snapshotWriter) putPart(ctx context.Context, p part) (part, error) {
	a, attempts := w.archive, 0
	packer, release, err := w.pack(ctx, &p)
	if err != nil {
		return p, err
	}
	defer release()
	defer a.NoteBuffer(packer.bytes())()
	err = a.Retry(ctx, func() error { attempts++; return w.put(ctx, p.name, packer.object) })
	if errors.Is(err, bucket.ErrConditionFailed) && !w.draft.Outline && !w.failed {
		err = nil // only these very bytes have been sent under that name
	} else if errors.Is(err, bucket.ErrConditionFailed) {
		p.partLayout, err = w.adoptPart(ctx, p)
	} else if err == nil && attempts == 1 {
		packer.retire(w.packers, a.opts.packerBytes())
	}
	return p, err
}

// valuesOf returns those of keys that w holds.
func (w *snapshotWriter) valuesOf(keys []*entry.KeyValue) (values []*entry.KeyValue) {
	for _, kv := range keys {
		if w.holds(kv) {
			values = append(values, kv)
		}
	}
	return values
}

// pack builds a part's object, and waits for room to upload it.
func (w *snapshotWriter) pack(ctx context.Context, p *part) (into packer, release func(), err error) {
	buffer := <-w.buffers
	defer func() { w.buffers <- buffer }()
	values := w.valuesOf(p.keys)
	if len(values) > 0 {
		buffer = slices.Grow(buffer, int(store.UnloadedBytes(values)))
		if err := w.load(ctx, values, buffer); err != nil && !w.doWithout(err) {
			return into, nil, fmt.Errorf("load the values of %s: %w", p.name, err)
		}
		if len(w.lost) == 0 && slices.ContainsFunc(values, (*entry.KeyValue).NeedsLoading) {
			panic("archive: a snapshot lacks a value that was said to be loaded")
		}
	}
	into = w.packers.get()
	into.begin(w.archive.opts.Keys, p.name, int64(p.weight))
	p.partLayout = into.packPart(p.keys, values, w.archive.opts.BlockBytes)
	release, err = w.uploading.acquire(ctx, int64(cap(into.object)))
	return into, release, err
}

// putSections puts an object that is only read whole, and that says the same whoever writes it.
func (w *snapshotWriter) putSections(ctx context.Context, name string, first, second []byte) error {
	keys := w.archive.opts.Keys
	object := appendSection(keys, appendSection(keys, nil, name, first), name, second)
	if err := w.archive.Retry(ctx, func() error { return w.put(ctx, name, object) }); !errors.Is(err, bucket.ErrConditionFailed) {
		return err
	}
	return w.archive.adoptSections(ctx, name, first, second)
}

func (w *snapshotWriter) put(ctx context.Context, name string, object []byte) error {
	return w.archive.putObject(bucket.WithRepeats(ctx), name, object, bucket.Condition{Absent: w.draft.Outline || w.repacks})
}

// needs reports whether w, which may be nil, is at work on an object, or builds on it.
func (w *snapshotWriter) needs(object string) bool {
	return w != nil && (inChain(w.Snapshot, object) || w.outline.needs(object))
}

// inChain reports whether an object is one of s's, or of its layers'.
func inChain(s head.Snapshot, object string) bool {
	return strings.HasPrefix(object, objname.SnapshotsPrefix) && slices.ContainsFunc(s.Chain(), func(s head.Snapshot) bool { return objname.InSnapshot(s, object) })
}

// SnapshotAdvanced reports whether this process has uploaded a part of a snapshot within that time.
func (a *Archive) SnapshotAdvanced(within time.Duration) bool {
	at := a.partPutAt.Load()
	return at != nil && a.opts.Now().Sub(*at) < within
}
