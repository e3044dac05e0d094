package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/wal"
)

// runBytesMin is the shortest run that is applied before the trail has ended. Each takes a pass over the keys.
const runBytesMin = 16 << 20

var errGap = fmt.Errorf("%w: it does not follow what comes before", codec.ErrCorrupt)

// A loaded is a state that has been read from the files.
type loaded struct {
	state *store.State // or nil
	base  file
	err   error // why it goes no further, if a file is at fault
}

// A Preload reads the files while a starting node opens its log and checks its bucket.
type Preload struct {
	cancel context.CancelFunc
	result chan loaded
}

// StartPreload loads as far as a tip that an earlier process saw. It writes nothing, and so needs no lock.
func StartPreload(o Options, tip entry.Index) *Preload {
	ctx, cancel := context.WithCancel(context.Background())
	p, k := &Preload{cancel, make(chan loaded, 1)}, New(o, wal.Contents{}, nil)
	go func() {
		_ = k.list() // the restore tries again
		p.result <- k.load(ctx, loaded{}, k.known(), stretch{}, tip)
	}()
	return p
}

// Stop ends p early.
func (p *Preload) Stop() { p.cancel() }

// take returns what p has loaded, which it then keeps no more.
func (p *Preload) take(ctx context.Context) loaded {
	defer context.AfterFunc(ctx, p.cancel)()
	return <-p.result
}

// Discard is for a process that does not restore after all, and so has checked no file.
func (k *Keeper) Discard() {
	if k.preload != nil {
		k.preload.Stop()
		k.preload = nil
	}
	if k.fetch != nil {
		k.fetch.cancel()
		k.fetch = nil
	}
	k.tail.doubt()
}

// Restore is a.Restore, except that without a state to go on from it tries the disk's, or else what it has fetched.
// known is the newest manifest that the node has accepted.
func (k *Keeper) Restore(ctx context.Context, a *archive.Archive, known head.Manifest, from *store.State) (*store.State, head.Version, error) {
	if from != nil {
		return a.Restore(ctx, from)
	}
	if from = k.pastDamage(ctx, a, known); from != nil {
		return a.Restore(ctx, from)
	}
	var reached entry.Index
	if from = cmp.Or(k.candidate(ctx, known), k.fetched(ctx)); from != nil {
		reached = from.Position().Index
	}
	state, v, err := a.Restore(ctx, from)
	if err == nil && reached > v.Tip.Index { // the head has gone back, so nothing has vouched for the candidate
		return a.Restore(ctx, nil)
	}
	return state, v, err
}

// pastDamage returns nil unless the backlog is damaged, and the disk has a state that is shown to be on it. No node may
// have a sound copy of the damaged file, and then only a checkpoint leads past it.
func (k *Keeper) pastDamage(ctx context.Context, a *archive.Archive, known head.Manifest) *store.State {
	spilled := a.Spilled()
	if a.SpillDamage() == nil || spilled.Tip.Index <= known.Tip.Index {
		return nil
	}
	if state := k.candidate(ctx, spilled); state != nil && state.Position().Index > known.Tip.Index {
		if kinship, _ := a.Kinship(ctx, spilled, state.Position()); kinship == archive.OnHistory {
			return state
		}
	}
	return nil
}

// candidate returns the furthest state on the disk that is not past m's tip, or nil. It may be of another history.
func (k *Keeper) candidate(ctx context.Context, m head.Manifest) *store.State {
	flushed := []entry.Position{m.Tip}
	for _, c := range m.Chunks {
		flushed = append(flushed, c.After)
	}
	began := time.Now()
	if err := k.list(); err != nil {
		k.options.Logger.Warn("cannot list the checkpoint on the local disk", "error", err)
	}
	// In this order, an entry that moves to the trail meanwhile is seen twice, and is not missed.
	tail, files := k.tail.settle(flushed), k.known()
	var l loaded
	if k.preload != nil {
		if l, k.preload = k.preload.take(ctx), nil; l.mustStartOver(m.Tip.Index, files) {
			l = loaded{}
		}
	}
	l = k.load(ctx, l, files, tail, m.Tip.Index)
	if !l.joins(files, tail) {
		k.tail.doubt()
	}
	if l.err != nil && ctx.Err() == nil {
		k.options.Logger.Warn("passing over some of the checkpoint on the local disk", "error", l.err)
	}
	if l.state != nil {
		k.options.Logger.Info("loaded the checkpoint from the local disk", "at", l.state.Position(), "keys", l.state.Keys(), "waited", time.Since(began).Round(time.Millisecond))
	}
	return l.state
}

// mustStartOver reports whether a preload is past the tip, or may have taken a base before the newest.
// Such a base lacks some of its files if a crash has cut their deletion short. A disk that has failed is not tried again.
func (l loaded) mustStartOver(tip entry.Index, files []file) bool {
	if l.state == nil {
		return errors.Is(l.err, codec.ErrCorrupt)
	}
	newest, _ := newestBase(files, tip)
	return l.base != newest || l.state.Position().Index > tip
}

// joins reports whether the newest files have led to the log, so that their line can go on.
func (l loaded) joins(files []file, tail stretch) bool {
	if newest, _ := newestBase(files, math.MaxUint64); l.state == nil || l.err != nil || l.base != newest || newest.line != lastLine(files) {
		return false
	}
	at := l.state.Position()
	_, inLog := tail.from(at)
	// A later entry may replace those that are not settled, without a gap that would show.
	return inLog && at.Index == tail.settled && !slices.ContainsFunc(files, func(f file) bool { return f.line == l.base.line && f.end() > at.Index })
}

// load takes l as far as the files and the settled entries of the tail lead, but not past limit.
func (k *Keeper) load(ctx context.Context, l loaded, files []file, tail stretch, limit entry.Index) loaded {
	if l.err != nil && l.state == nil {
		return l
	}
	r := loader{folder: k.folder, loaded: l, limit: limit}
	var plan []file
	if l.state == nil {
		if plan, r.err = r.begin(files); r.meta == nil {
			return r.loaded
		}
	} else {
		r.run = store.NewShortRun(l.state.Position())
	}
	r.from = r.run.Last().Index
	if r.err == nil {
		plan = append(plan, trailAfter(files, r.base, r.from, limit)...)
		r.err = ordered.Run(ctx, ordered.Limits{Items: k.options.Parallelism}, plan, nil, r.read, r.use)
	}
	if r.state == nil {
		return r.loaded
	}
	rest, _ := tail.from(r.run.Last())
	last := store.NewShortRun(r.run.Last())
	for _, e := range rest {
		if e.Index <= min(tail.settled, limit) {
			last.Add(e)
		}
	}
	r.run.Extend(last)
	r.apply()
	return r.loaded
}

// trailAfter returns files that lead on from an entry, one after another, as far as there are any.
func trailAfter(files []file, base file, at, limit entry.Index) (trail []file) {
	for _, f := range files {
		if f.follows(base) && f.at <= at && at < min(f.end(), limit) {
			trail, at = append(trail, f), f.end()
		}
	}
	return trail
}

// A loader reads files side by side, and puts them together in order.
type loader struct {
	folder folder
	loaded
	from, limit entry.Index // only the entries after the one, through the other, are wanted
	checksum    entry.Checksum
	meta        []byte
	parts       [][]*entry.KeyValue
	run         *store.Run // has yet to be applied to the state
}

// A piece is a file, decoded.
type piece struct {
	file
	keys []*entry.KeyValue
	run  *store.Run
}

// begin reads the meta of the newest base, and returns the base's files.
func (r *loader) begin(files []file) (plan []file, err error) {
	base, found := newestBase(files, r.limit)
	if !found {
		return nil, nil
	}
	data, err := r.folder.read(base)
	if err == nil {
		data, err = archive.UnpackBytes(base.label(0), data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", base.name(), err)
	}
	meta := codec.NewReader(data)
	position := entry.ReadPosition(&meta)
	for _, f := range files {
		if f.kind == keysFile && f.isOf(base) && f.count == uint64(len(plan)) && f.count < base.count {
			plan = append(plan, f)
		}
	}
	if meta.Err() != nil || position.Index != base.at || uint64(len(plan)) != base.count {
		return nil, fmt.Errorf("%s: %w: its base is not whole", base.name(), codec.ErrCorrupt)
	}
	r.base, r.checksum, r.meta, r.run = base, position.Checksum, meta.Take(meta.Len()), store.NewShortRun(position)
	return append(plan, base), nil
}

// read may run beside other calls, and so reads only what begin has set.
func (r *loader) read(ctx context.Context, f file) (piece, error) {
	if ctx.Err() != nil {
		return piece{}, ctx.Err()
	}
	return r.decode(f)
}

func (r *loader) decode(f file) (p piece, err error) {
	if p.file = f; f.kind == metaFile {
		return p, nil
	}
	data, err := r.folder.read(f)
	switch {
	case err != nil:
	case f.kind == keysFile:
		p.keys, err = archive.UnpackKeys(f.label(r.checksum), data)
	default:
		p.run, err = archive.UnpackSummaries(f.label(0), data, r.from, r.limit)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", f.name(), err)
	}
	return p, err
}

func (r *loader) use(p piece) error {
	switch p.kind {
	case keysFile:
		r.parts = append(r.parts, p.keys)
	case metaFile:
		state, err := store.Load(r.meta, r.parts)
		if r.parts = nil; err != nil || state.Position() != r.run.Last() {
			return fmt.Errorf("%s: %w", p.name(), cmp.Or(err, errGap))
		}
		r.state = state
	case trailFile:
		// Two processes may have written some of the same entries.
		run := p.run.From(r.run.Last())
		if run == nil {
			return fmt.Errorf("%s: %w", p.name(), errGap)
		}
		if r.run.Extend(run); r.run.Bytes() > max(r.state.MemoryBytes()/2, runBytesMin) {
			r.apply()
		}
	}
	return nil
}

func (r *loader) apply() {
	if r.run.Last() != r.run.After() {
		r.state, r.run = r.state.ApplyRun(r.run), store.NewShortRun(r.run.Last())
	}
}
