package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/store"
)

// A snapshot is an object for the state's meta and the number of parts, and
// numbered parts that hold its keys in order. A part is a run of sections that
// ends with an empty one, so that truncation shows. Each holds keys:
//
//	key       behind its length
//	the rest  as for a previous value in a chunk

const (
	// partsInFlight is how many parts are uploaded together.
	partsInFlight = 4
	// partDecoders bounds the cores that reading one takes.
	partDecoders = 8
)

// A snapshotWriter uploads a state a few parts at a time, so that its caller
// can pace it and do other work between.
type snapshotWriter struct {
	archive *Archive
	packers spares[packer]
	// Parts counts those written so far.
	head.Snapshot
	written int64 // of Weight
	// What is left to write. The state itself would keep alive every value that is
	// replaced meanwhile, and a second tree for the collector to mark.
	keys []*entry.KeyValue
	meta []byte // its object
}

func (a *Archive) newSnapshotWriter(state *store.State, cluster uint64, epoch entry.Epoch, serial uint64) *snapshotWriter {
	s := head.Snapshot{Cluster: cluster, Epoch: epoch, Serial: serial, At: state.Position(), Wall: state.Stamp().Wall, Weight: state.Bytes()}
	keys := make([]*entry.KeyValue, 0, state.Keys())
	_ = state.Ascend(entry.KeyRange{}, func(kv *entry.KeyValue) bool {
		keys = append(keys, kv)
		return true
	})
	return &snapshotWriter{
		archive: a, packers: make(spares[packer], partsInFlight), Snapshot: s,
		keys: keys, meta: appendSection(nil, metaName(s), state.AppendMeta(nil)),
	}
}

// write uploads at least bytes more of the state, or else all that is left, and
// reports whether the snapshot is complete. After an error it can be called again.
func (w *snapshotWriter) write(ctx context.Context, bytes int64) (done bool, err error) {
	a := w.archive
	for goal := w.written + bytes; ; {
		// Parts upload together but compress in turn, which keeps this to one core.
		var compressing sync.Mutex
		err := pipeline(ctx, a, w.cut(), nil, func(ctx context.Context, p part) (part, error) {
			packer, attempts := w.packers.take(), 0
			compressing.Lock()
			packer.packPart(p, a.opts.BlockBytes)
			compressing.Unlock()
			err := a.retry(ctx, func() error { attempts++; return a.put(ctx, p.name, packer.object) })
			if err == nil && attempts == 1 {
				packer.retire(w.packers, a.opts.packerBytes())
			}
			return p, err
		}, func(p part) error {
			clear(p.keys)
			w.Parts, w.written, w.keys = w.Parts+1, w.written+int64(p.weight), w.keys[len(p.keys):]
			return nil
		})
		if err != nil {
			return false, err
		}
		if len(w.keys) == 0 {
			err := a.putWithRetries(ctx, metaName(w.Snapshot), appendPartCount(w.meta, w.Snapshot))
			return err == nil, err
		}
		if w.written >= goal {
			return false, nil
		}
	}
}

// appendPartCount adds the meta's second section, by which a reader that has no
// head can tell that the last parts are missing.
func appendPartCount(meta []byte, s head.Snapshot) []byte {
	return appendSection(slices.Clip(meta), metaName(s), binary.AppendUvarint(nil, uint64(s.Parts)))
}

// checkPartCount compares parts with what a meta says.
func checkPartCount(meta []section, parts int) error {
	if len(meta) < 2 {
		return fmt.Errorf("%w: it does not say how many parts it has", codec.ErrCorrupt)
	}
	raw, err := meta[1].unpack(nil)
	if written, _ := binary.Uvarint(raw); err == nil && written != uint64(parts) {
		return fmt.Errorf("%w: %d of its %d parts are there", codec.ErrCorrupt, parts, written)
	}
	return err
}

type part struct {
	name   string
	keys   []*entry.KeyValue
	weight int
}

// cut returns the next few parts.
func (w *snapshotWriter) cut() (parts []part) {
	for rest := w.keys; len(rest) > 0 && len(parts) < partsInFlight; {
		p, n := part{name: partName(w.Snapshot, w.Parts+len(parts))}, 0
		for ; n < len(rest) && p.weight < w.archive.opts.PartBytes; n++ {
			p.weight += len(rest[n].Key) + len(rest[n].Value)
		}
		p.keys, rest = rest[:n], rest[n:]
		parts = append(parts, p)
	}
	return parts
}

func (p *packer) packPart(of part, blockBytes int) {
	p.begin(of.name, int64(of.weight))
	for i, kv := range of.keys {
		p.block = appendVersion(codec.AppendBytes(p.block, kv.Key), kv)
		if len(p.block) >= blockBytes || i == len(of.keys)-1 {
			p.endBlock()
		}
	}
	p.endBlock()
}

func decodePart(sections []section) (keys []*entry.KeyValue, err error) {
	var raw []byte
	for _, s := range sections {
		if raw, err = s.unpack(raw); err != nil {
			return nil, err
		}
		if keys, err = appendKeys(keys, raw); err != nil {
			return nil, err
		}
		giveWay(len(raw))
	}
	if len(raw) > 0 {
		return nil, fmt.Errorf("%w: truncated", codec.ErrCorrupt)
	}
	return keys, nil
}

// appendKeys gives each key an allocation of its own, to be freed when it changes.
func appendKeys(keys []*entry.KeyValue, raw []byte) ([]*entry.KeyValue, error) {
	r := codec.NewReader(raw)
	for r.Len() > 0 {
		kv := readVersion(&r, r.Bytes(), new(entry.KeyValue))
		if kv == nil {
			r.Fail("a key has no version")
			break
		}
		own, n := slices.Concat(kv.Key, kv.Value), len(kv.Key)
		kv.Key = own[:n:n]
		if kv.Value != nil {
			kv.Value = slices.Clip(own[n:])
		}
		keys = append(keys, kv)
	}
	return keys, r.Err()
}

func snapshotObject(s head.Snapshot, name string) object {
	return object{name: name, namedBy: func(_ context.Context, m head.Manifest) bool { return slices.Contains(m.Snapshots, s) }}
}

// readSnapshot passes s's parts to use, in order, and returns its meta.
func (a *Archive) readSnapshot(ctx context.Context, s head.Snapshot, use func([]*entry.KeyValue) error) (meta []byte, err error) {
	names := snapshotObjects(s)
	// Only a part's download is weighed: its keys are there to stay. Until one has
	// arrived, parts are taken not to compress, and after that by half at most.
	partBytes := s.Weight / int64(max(1, s.Parts))
	var lastBytes atomic.Int64
	lastBytes.Store(partBytes)
	weigh := func(string) int64 { return max(lastBytes.Load(), partBytes/2) }
	buffers := a.newBuffers()
	decoding := make(chan struct{}, partDecoders)
	err = pipeline(ctx, a, names, weigh, func(ctx context.Context, name string) (keys []*entry.KeyValue, err error) {
		buffer := buffers.take(weigh(name))
		data, sections, err := a.download(ctx, snapshotObject(s, name), 0, 0, buffer)
		if err != nil {
			return nil, err
		}
		defer buffers.keep(data)
		decoding <- struct{}{}
		defer func() { <-decoding }()
		if name == names[0] {
			meta, err = sections[0].unpack(nil)
		} else {
			lastBytes.Store(int64(len(data)))
			keys, err = decodePart(sections)
		}
		if err != nil {
			return nil, a.damaged(name, err)
		}
		return keys, nil
	}, func(keys []*entry.KeyValue) error {
		if keys == nil { // it was the meta
			return nil
		}
		return use(keys)
	})
	return meta, err
}

// LoadSnapshot returns the state that s holds.
func (a *Archive) LoadSnapshot(ctx context.Context, s head.Snapshot) (*store.State, error) {
	state, err := a.loadParts(ctx, s)
	if err == nil && (state.Position() != s.At || state.Bytes() != s.Weight) {
		return nil, a.damaged(metaName(s), fmt.Errorf("%w: it is not the state that the head describes", codec.ErrCorrupt))
	}
	return state, err
}

// loadParts is LoadSnapshot for one whose Weight is only a guess.
func (a *Archive) loadParts(ctx context.Context, s head.Snapshot) (*store.State, error) {
	var parts [][]*entry.KeyValue
	progress := a.newProgress("loading a snapshot", s.Parts)
	meta, err := a.readSnapshot(ctx, s, func(keys []*entry.KeyValue) error {
		parts = append(parts, keys)
		progress.advance()
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := store.Load(meta, parts)
	if err != nil {
		return nil, a.damaged(metaName(s), err)
	}
	return state, nil
}
