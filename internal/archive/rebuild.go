package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/internal/bucket"
	"github.com/cairn-kv/cairn/internal/codec"
	"github.com/cairn-kv/cairn/internal/entry"
	"github.com/cairn-kv/cairn/internal/head"
	"github.com/cairn-kv/cairn/internal/store"
)

// Rebuilding a head. Every chunk's footer says which position it follows, and a
// position stands for the whole log up to it, so the chunks link up by themselves.
// They may branch, where a deposed leader uploaded entries that were never
// committed. As in a takeover, the branch that ends highest by epoch and then index
// holds every confirmed write that survives. The nodes' saved logs count as part of
// the branches that they go on from.

const (
	// rebuildEpochJump is added to the highest epoch of which there is a trace. A
	// disk that was not available may know of later ones, each of which took a
	// takeover that left no object behind, so there cannot have been many.
	rebuildEpochJump = 1000
	// countersPerEpoch makes a counter from the new epoch. The last one may be
	// unknown, but no cluster writes this many heads for each epoch.
	countersPerEpoch = 1 << 32
)

// Remains are the best history that a bucket holds without its newest head.
type Remains struct {
	// Cluster is the cluster's id, or 0 if no trace of it is left.
	Cluster uint64
	// Manifest names the objects that are kept.
	Manifest head.Manifest
	// Logs are those that nodes have saved. Tail is the part of TailFrom's that is kept.
	Logs     []head.SavedLog
	Tail     []*entry.Entry
	TailFrom string
	// Last is the last entry that is kept, and LastWall is when it was made.
	Last     entry.Position
	LastWall int64
	// Highest is the highest revision of which there is a trace, kept or not.
	Highest int64
	// Unconfirmed says that nodes have saved logs, and none can be tied to what is kept.
	// That is either cut off from them by a gap, or is another cluster's history.
	Unconfirmed bool

	over  head.Version // what the new head replaces
	epoch entry.Epoch  // the highest of which there is a trace
	state *store.State // at the manifest's tip
}

// FindRemains works out what Rebuild would keep, and loads it to be sure that it is
// sound. found is what CheckedHead returned beside its head.Loss.
func (a *Archive) FindRemains(ctx context.Context, found head.Version) (*Remains, error) {
	e, err := a.gatherEvidence(ctx)
	if err != nil {
		return nil, err
	}
	objects, err := a.listData(ctx)
	if err != nil {
		return nil, err
	}
	b := rebuilder{Archive: a, Remains: Remains{over: found}}
	newest := b.identify(append(e.marks(), found.Mark()), e.logs)
	if err := b.readLogs(ctx); err != nil {
		return nil, err
	}
	if err := b.readChunks(ctx, objects); err != nil {
		return nil, err
	}
	if err := b.readSnapshots(ctx, objects); err != nil {
		return nil, err
	}
	if err := b.dropRivals(ctx, newest); err != nil {
		return nil, err
	}
	for _, end := range b.branchEnds() {
		switch kept, err := b.keep(ctx, end); {
		case err != nil:
			return nil, err
		case kept:
			return &b.Remains, b.checkLogsAgree(ctx)
		}
	}
	return nil, errors.New("no history can be rebuilt: the chunks lead back neither to a sound snapshot nor to the first entry")
}

// Rebuild puts a head that names the remains, followed by a jump past every
// revision that can have been given out. Like Recover's it is released and has no
// voters, so the first leader sets its own lease and replicas. Until then they are
// those of defaults, as is the cluster's id if the remains have none.
func (a *Archive) Rebuild(ctx context.Context, r *Remains, defaults head.Head) (head.Head, error) {
	h := head.Head{
		Cluster: cmp.Or(r.Cluster, defaults.Cluster), Epoch: r.epoch + rebuildEpochJump, Manifest: r.Manifest,
		Lease: defaults.Lease, Replicas: defaults.Replicas, Quorum: defaults.Quorum,
	}
	h.Counter = uint64(h.Epoch) * countersPerEpoch
	for serial := uint64(1); len(h.Chunks) > 0; serial++ {
		x, err := a.writeIndex(ctx, h.Manifest, h.Epoch, serial)
		if err != nil {
			return head.Head{}, err
		}
		h.Manifest = h.Amend(head.Amendment{Index: x})
	}
	h, err := a.putRecovered(ctx, h, r.over.ETag, r.state, r.Tail, r.Highest)
	if err != nil {
		return h, err
	}
	// Saved logs hold keys and values, which must not outlive the retention for ever.
	for _, l := range r.Logs {
		if r.Unconfirmed || l.Last.Compare(r.Last) > 0 {
			a.opts.Logger.Warn("leaving a saved log that may have writes which the history lacks", "object", savedLogName(l))
			continue
		}
		for _, name := range []string{savedLogName(l) + savedDescription, savedLogName(l) + savedEntries} {
			if err := a.retry(ctx, func() error { return a.bucket.Delete(ctx, name) }); err != nil {
				a.opts.Logger.Warn("cannot delete a saved log, which is no longer needed", "object", name, "error", err)
			}
		}
	}
	return h, nil
}

type rebuilder struct {
	*Archive
	Remains
	entries   [][]*entry.Entry // of each of Logs
	endingAt  map[entry.Position]head.Chunk
	snapshots []head.Snapshot // oldest first; Weight is a guess until one is loaded
}

func (b *rebuilder) noteTrace(epoch entry.Epoch, revision int64) {
	b.epoch, b.Highest = max(b.epoch, epoch), max(b.Highest, revision)
}

// identify settles which cluster is being rebuilt: that of the head, if there is
// one, or else the one that went on longest. It returns that cluster's newest mark.
func (b *rebuilder) identify(marks []head.Mark, logs []head.SavedLog) (newest head.Mark) {
	longest := slices.MaxFunc(marks, func(x, y head.Mark) int {
		return cmp.Or(cmp.Compare(x.Counter, y.Counter), cmp.Compare(x.Cluster, y.Cluster))
	})
	b.Cluster = cmp.Or(b.over.Cluster, longest.Cluster)
	for _, k := range marks {
		b.noteTrace(k.Epoch, k.Tip.Revision)
		if k.Cluster == b.Cluster && cmp.Or(cmp.Compare(k.Epoch, newest.Epoch), cmp.Compare(k.Counter, newest.Counter)) > 0 {
			newest = k
		}
	}
	b.Logs = slices.DeleteFunc(logs, func(l head.SavedLog) bool { return l.Seen.Cluster != b.Cluster })
	return newest
}

func (b *rebuilder) readLogs(ctx context.Context) error {
	for _, l := range b.Logs {
		entries, err := b.readSavedLog(ctx, l)
		if err != nil {
			return fmt.Errorf("the log that %s saved: %w; delete %s, and restart that node to have it saved again", l.Node, err, savedLogName(l))
		}
		b.entries = append(b.entries, entries)
		b.noteTrace(l.Last.Epoch, l.Last.Revision)
	}
	return nil
}

// readChunks finds the chunks that are objects, and those that are inside heads.
func (b *rebuilder) readChunks(ctx context.Context, objects []dataObject) error {
	var listed []bucket.Object
	for _, o := range objects {
		if b.noteTrace(o.writer, 0); o.kind == chunksPrefix {
			listed = append(listed, o.Object)
		}
	}
	b.opts.Logger.Info("reading the chunks' footers", "objects", len(listed))
	chunks, err := collect(ctx, b.Archive, listed, b.identifyChunk)
	if err != nil {
		return err
	}
	named := slices.Clone(b.over.Chunks)
	for _, l := range b.Logs {
		named = append(named, l.Chunks...)
	}
	chunks = append(chunks, slices.DeleteFunc(named, func(c head.Chunk) bool { return c.Inline == "" })...)
	b.endingAt = byEnd(chunks)
	for end := range b.endingAt {
		b.noteTrace(end.Epoch, end.Revision)
	}
	return nil
}

// readSnapshots finds those that are complete. A snapshot's meta is written after
// its parts, and deleted before them.
func (b *rebuilder) readSnapshots(ctx context.Context, objects []dataObject) error {
	for _, o := range objects {
		if o.kind != snapshotsPrefix || !strings.HasSuffix(o.Name, metaSuffix) {
			continue
		}
		s := head.Snapshot{Epoch: o.writer, Serial: o.serial}
		for _, part := range objects {
			if part.label == o.label && part.Name != o.Name {
				s.Parts, s.Weight = s.Parts+1, s.Weight+2*part.Bytes
			}
		}
		switch err := b.describeSnapshot(ctx, o.Name, &s); {
		case errors.Is(err, codec.ErrCorrupt), errors.Is(err, bucket.ErrNotFound):
			b.opts.Logger.Error("passing over a damaged snapshot", "object", o.Name, "error", err)
		case err != nil:
			return err
		default:
			b.snapshots = append(b.snapshots, s)
			b.noteTrace(s.At.Epoch, s.At.Revision)
		}
	}
	return nil
}

// describeSnapshot fills in what s's meta says of it.
func (b *rebuilder) describeSnapshot(ctx context.Context, name string, s *head.Snapshot) error {
	sections, err := b.readUnnamed(ctx, name)
	if err != nil {
		return err
	}
	if err := checkPartCount(sections, s.Parts); err != nil {
		return err
	}
	meta, err := sections[0].unpack(nil)
	if err != nil {
		return err
	}
	keyless, err := store.Load(meta, nil)
	if err != nil {
		return err
	}
	s.At, s.Wall = keyless.Position(), keyless.Stamp().Wall
	return nil
}

// A branchEnd is where a history could end: at an object, and then at a log.
type branchEnd struct {
	at      entry.Position
	isChunk bool
	log     int            // that goes furthest on from there, or -1
	rank    entry.Position // of the last entry
}

// branchEnds returns all that there are, the best first.
func (b *rebuilder) branchEnds() []branchEnd {
	ends := []branchEnd{{at: entry.Origin}}
	for _, s := range b.snapshots {
		ends = append(ends, branchEnd{at: s.At, rank: s.At})
	}
	for at, c := range b.endingAt {
		end := branchEnd{at: at, isChunk: true, rank: at}
		// A recovery uploads its jump before it puts the head, and may then lose to a
		// leader. So its epoch counts only if something has followed the jump.
		if jumps(c) {
			end.rank.Epoch = c.After.Epoch
		}
		ends = append(ends, end)
	}
	for i := range ends {
		end := &ends[i]
		end.log = -1
		for j, l := range b.Logs {
			if len(b.entriesAfter(j, end.at)) > 0 && l.Last.Compare(end.rank) > 0 {
				end.log, end.rank = j, l.Last
			}
		}
	}
	// Of ends that lead equally far, the one with the most chunks keeps the most history.
	slices.SortFunc(ends, func(x, y branchEnd) int {
		if c := y.rank.Compare(x.rank); c != 0 || x.isChunk == y.isChunk {
			return cmp.Or(c, y.at.Compare(x.at))
		}
		if x.isChunk {
			return -1
		}
		return 1
	})
	return ends
}

// entriesAfter returns those of a log, if it passes through at.
func (b *rebuilder) entriesAfter(log int, at entry.Position) []*entry.Entry {
	l := b.Logs[log]
	if at.Index < l.Base.Index || at.Index >= l.Last.Index {
		return nil
	}
	if entries := b.entries[log][at.Index-l.Base.Index:]; entries[0].Follows(at) {
		return entries
	}
	return nil
}

// keep makes the branch that ends there the remains, unless it has no beginning.
func (b *rebuilder) keep(ctx context.Context, end branchEnd) (kept bool, err error) {
	m := head.Manifest{Tip: end.at, Chunks: chainTo(b.endingAt, end.at, 0)}
	start := end.at
	if len(m.Chunks) > 0 {
		start = m.Chunks[0].After
	}
	var onBranch []head.Snapshot
	for _, s := range b.snapshots {
		on, err := b.passesThrough(ctx, m.Chunks, s.At.Index, s.At.Checksum)
		if err != nil {
			return false, err
		}
		if on || s.At == start {
			onBranch = append(onBranch, s)
		}
	}

	// The oldest snapshot is the floor, and the newest is what nodes restore from.
	// Those between are let go, since each would have to be loaded to be described.
	state := store.Empty()
	for start != entry.Origin && len(m.Snapshots) == 0 {
		if len(onBranch) == 0 {
			return false, nil
		}
		if err := b.addSnapshot(ctx, &m, onBranch[0], &state); err != nil {
			return false, err
		}
		onBranch = onBranch[1:]
	}
	if len(m.Snapshots) > 0 {
		m = m.Amend(head.Amendment{Floor: m.Snapshots[0].At})
	}
	for had := len(m.Snapshots); len(m.Snapshots) == had && len(onBranch) > 0; onBranch = onBranch[:len(onBranch)-1] {
		state = nil // two at once might not fit in memory
		if err := b.addSnapshot(ctx, &m, onBranch[len(onBranch)-1], &state); err != nil {
			return false, err
		}
	}
	r := restorer{Archive: b.Archive, state: state}
	if err := r.reach(ctx, m); err != nil {
		return false, err
	}

	b.Manifest, b.state, b.Last, b.LastWall = m, r.state, m.Tip, r.state.Stamp().Wall
	if end.log >= 0 {
		b.Tail, b.TailFrom = b.entriesAfter(end.log, end.at), b.Logs[end.log].Node
		last := b.Tail[len(b.Tail)-1]
		b.Last, b.LastWall = last.Position, last.Wall
	}
	return true, nil
}

// addSnapshot loads s into state and names it in m or, if it is damaged, forgets it.
func (b *rebuilder) addSnapshot(ctx context.Context, m *head.Manifest, s head.Snapshot, state **store.State) error {
	b.opts.Logger.Info("loading a snapshot", "revision", s.At.Revision, "parts", s.Parts)
	loaded, err := b.loadParts(ctx, s)
	if isDamage(err) || errors.Is(err, ErrGone) {
		b.opts.Logger.Error("passing over a damaged snapshot", "error", err)
		b.snapshots = slices.DeleteFunc(b.snapshots, func(other head.Snapshot) bool { return other == s })
		return nil
	}
	if err != nil {
		return err
	}
	s.Weight = loaded.Bytes()
	m.Snapshots, *state = append(m.Snapshots, s), loaded
	return nil
}
