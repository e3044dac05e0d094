package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// This file rebuilds a lost head. Every chunk's footer holds the position that the chunk
// follows, and a position's checksum identifies the whole log up to it, so the chunks can be
// linked without a head. A node's saved log extends any branch that it passes through.
//
// The chunks may branch where a deposed leader uploaded entries that were never committed. As
// in a takeover, the branch that ends highest, by epoch and then by index, holds every
// confirmed write that survives. That is not true of a branch that was made on a copy of the
// bucket, so branches.go checks the choice.

const (
	// rebuildEpochJump is added to the highest epoch found in the bucket. A disk that was
	// unavailable may know of later epochs. Each of those took a takeover that left no object
	// behind, so there cannot be many.
	rebuildEpochJump = 1000
	// The new head's counter is its epoch times countersPerEpoch. The lost head's counter may
	// be unknown, but no cluster writes this many heads per epoch.
	countersPerEpoch = 1 << 32
)

// Survivors describes the best history that can be recovered from a bucket that has lost its
// newest head.
type Survivors struct {
	Cluster uint64
	// Manifest names the objects that are kept.
	Manifest head.Manifest
	// Logs are the logs that nodes have saved. Tail holds the entries after Manifest.Tip that
	// are kept. They come from the log of the node named by TailFrom.
	Logs     []head.SavedLog
	Tail     []*entry.Entry
	TailFrom string
	// Last is the last entry that is kept, and LastWall is when it was made.
	Last     entry.Position
	LastWall int64
	// Lost, if set, is the furthest trace of history after Last. A gap separates it from Last,
	// so it cannot be kept.
	Lost Trace
	// Superseded, if set, is the furthest trace of another branch, which a later epoch on the
	// kept branch replaced.
	Superseded Trace

	over    head.Version // the head that the new one replaces
	epoch   entry.Epoch  // the highest epoch of which there is a trace
	highest int64        // the highest revision of which there is a trace
	state   *store.State // at the manifest's tip
	sources []string     // the names of the objects and logs that were found
}

// FindSurvivors works out what Rebuild would keep of a cluster, and loads that history to
// check that it is intact. It writes nothing. over is the head that the bucket now holds, or
// the zero Version.
func (a *Archive) FindSurvivors(ctx context.Context, cluster uint64, over head.Version) (*Survivors, error) {
	e, err := a.gatherEvidence(ctx, cluster)
	if err != nil {
		return nil, err
	}
	objects, err := a.listData(ctx, cluster)
	if err != nil {
		return nil, err
	}
	b := rebuilder{archive: a, Survivors: Survivors{Cluster: cluster, Logs: e.logs, over: over, sources: sourceNames(objects, e.logs)}}
	if err := b.readLogs(ctx); err != nil {
		return nil, err
	}
	if err := b.readChunks(ctx, objects); err != nil {
		return nil, err
	}
	if err := b.readSnapshots(ctx, objects); err != nil {
		return nil, err
	}
	for _, end := range b.branchEnds() {
		switch kept, err := b.keep(ctx, end); {
		case err != nil:
			return nil, err
		case kept:
			return &b.Survivors, b.checkBranches(ctx, e, objects)
		}
	}
	return nil, errors.New("no history can be rebuilt: the chunks lead back neither to a sound snapshot nor to the first entry")
}

// Rebuild puts a head whose history is r, followed by a jump past every revision that can have
// been used. As with Recover, the head is released and has no voters. Its lease and
// settings come from defaults, until the first leader sets its own. Rebuild deletes nothing, and
// saves a copy of the head that it replaces.
func (a *Archive) Rebuild(ctx context.Context, r *Survivors, defaults head.Head) (head.Head, error) {
	h := head.Head{
		Cluster: r.Cluster, Epoch: r.epoch + rebuildEpochJump, Manifest: r.Manifest,
		Lease: defaults.Lease, Settings: defaults.Settings,
	}
	h.Counter = uint64(h.Epoch) * countersPerEpoch
	if err := a.checkSources(ctx, r); err != nil {
		return head.Head{}, err
	}
	if err := a.saveHead(ctx, r.over.ETag, fmt.Sprintf("%shead.e%d", folder(logsPrefix, h.Cluster), h.Epoch)); err != nil {
		return head.Head{}, err
	}
	for serial := uint64(1); len(h.Chunks) > 0; serial++ {
		x, err := a.writeIndex(ctx, h.Manifest, h.Epoch, serial)
		if err != nil {
			return head.Head{}, err
		}
		h.Manifest = h.Amend(head.Amendment{Index: x})
	}
	return a.putRecovered(ctx, h, r.over.ETag, r.state, r.Tail, r.highest)
}

func sourceNames(objects []dataObject, logs []head.SavedLog) (names []string) {
	for _, o := range objects {
		names = append(names, o.Name)
	}
	for _, l := range logs {
		names = append(names, savedLogName(l))
	}
	return names
}

// checkSources fails if the bucket's objects or saved logs have changed since r was computed.
// The conditional put of the head cannot detect that, because a node saves its log without
// changing the head, and a missing head has no ETag.
func (a *Archive) checkSources(ctx context.Context, r *Survivors) error {
	logs, err := a.SavedLogs(ctx, r.Cluster)
	if err != nil {
		return err
	}
	objects, err := a.listData(ctx, r.Cluster)
	if err == nil && !slices.Equal(sourceNames(objects, logs), r.sources) {
		return errors.New("the bucket's objects or saved logs have changed since this plan was made, so nothing was done: run the command again")
	}
	return err
}

// saveHead copies the head, if there is one, to name. It returns ErrHeadMoved if the head no
// longer has the given ETag.
func (a *Archive) saveHead(ctx context.Context, etag, name string) error {
	return a.retry(ctx, func() error {
		data, found, err := a.bucket.Get(ctx, headName)
		switch {
		case err != nil && !errors.Is(err, bucket.ErrNotFound):
			return err
		case found != etag:
			return ErrHeadMoved
		case etag == "":
			return nil
		}
		return a.put(ctx, name, data)
	})
}

// A rebuilder holds the working state of FindSurvivors.
type rebuilder struct {
	archive *Archive
	Survivors
	entries   [][]*entry.Entry // of each of Logs
	endingAt  map[entry.Position]head.Chunk
	snapshots []head.Snapshot // oldest first; Weight is a guess until one is loaded
}

func (b *rebuilder) readLogs(ctx context.Context) error {
	for _, l := range b.Logs {
		entries, err := b.archive.readSavedLog(ctx, l)
		if err != nil {
			return fmt.Errorf("the log that %s saved: %w; move %s out of the prefix, and restart that node to have it saved again", l.Node, err, savedLogName(l))
		}
		b.entries = append(b.entries, entries)
	}
	return nil
}

// readChunks finds all chunks: those that have objects, and those that are inline in the old
// head or in a saved log's copy of a head.
func (b *rebuilder) readChunks(ctx context.Context, objects []dataObject) error {
	var listed []bucket.Object
	for _, o := range objects {
		if o.kind == chunksPrefix {
			listed = append(listed, o.Object)
		}
	}
	b.archive.opts.Logger.Info("reading the chunks' footers", "objects", len(listed))
	chunks, err := collect(ctx, b.archive, listed, b.archive.identifyChunk)
	if err != nil {
		return err
	}
	named := slices.Clone(b.over.Chunks)
	for _, l := range b.Logs {
		named = append(named, l.Chunks...)
	}
	chunks = append(chunks, slices.DeleteFunc(named, func(c head.Chunk) bool { return c.Inline == "" })...)
	b.endingAt = byEnd(chunks)
	return nil
}

// readSnapshots finds the complete snapshots. A snapshot's meta object is written after its
// parts, and says how many there are.
func (b *rebuilder) readSnapshots(ctx context.Context, objects []dataObject) error {
	for _, o := range objects {
		if o.kind != snapshotsPrefix || !strings.HasSuffix(o.Name, metaSuffix) {
			continue
		}
		s := head.Snapshot{Cluster: b.Cluster, Epoch: o.writer, Serial: o.serial}
		for _, part := range objects {
			if part.parsedName == o.parsedName && part.Name != o.Name {
				s.Parts = s.Parts + 1
				s.Weight = s.Weight + 2*part.Bytes
			}
		}
		switch err := b.describeSnapshot(ctx, o.Name, &s); {
		case errors.Is(err, codec.ErrCorrupt), errors.Is(err, bucket.ErrNotFound):
			b.archive.opts.Logger.Error("skipping a damaged snapshot", "object", o.Name, "error", err)
		case err != nil:
			return err
		default:
			b.snapshots = append(b.snapshots, s)
		}
	}
	return nil
}

// describeSnapshot sets s.At and s.Wall from the snapshot's meta object.
func (b *rebuilder) describeSnapshot(ctx context.Context, name string, s *head.Snapshot) error {
	sections, err := b.archive.readUnnamed(ctx, name)
	if err != nil {
		return err
	}
	if _, err := decodePartLayouts(sections, s.Parts); err != nil {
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

// A branchEnd is a candidate for the end of the history: the end of a chunk or snapshot, or
// the origin, optionally extended by a saved log.
type branchEnd struct {
	at      entry.Position
	isChunk bool
	log     int            // the index in Logs of the log that extends furthest from at, or -1
	rank    entry.Position // the last entry, including that log's
}

// branchEnds returns every candidate, the best first.
func (b *rebuilder) branchEnds() []branchEnd {
	ends := []branchEnd{{at: entry.Origin}}
	for _, s := range b.snapshots {
		ends = append(ends, branchEnd{at: s.At, rank: s.At})
	}
	for at := range b.endingAt {
		ends = append(ends, branchEnd{at: at, isChunk: true, rank: at})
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

// entriesAfter returns a saved log's entries after at, or nil if the log does not pass through
// at.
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

// keep fills in b.Survivors from the branch that ends at end. It reports false if the branch
// leads back neither to an intact snapshot nor to the first entry.
func (b *rebuilder) keep(ctx context.Context, end branchEnd) (kept bool, err error) {
	m := head.Manifest{Tip: end.at, Chunks: chainTo(b.endingAt, end.at, 0)}
	start := end.at
	if len(m.Chunks) > 0 {
		start = m.Chunks[0].After
	}
	var onBranch []head.Snapshot
	for _, s := range b.snapshots {
		on, err := b.archive.passesThrough(ctx, m.Chunks, s.At.Index, s.At.Checksum)
		if err != nil {
			return false, err
		}
		if on || s.At == start {
			onBranch = append(onBranch, s)
		}
	}

	// The oldest snapshot becomes the floor, and nodes will restore from the newest. Those in
	// between are dropped, because each would have to be loaded to learn its weight.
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
		state = nil // two states at once might not fit in memory
		if err := b.addSnapshot(ctx, &m, onBranch[len(onBranch)-1], &state); err != nil {
			return false, err
		}
	}
	r := restorer{archive: b.archive, state: state}
	if err := r.reach(ctx, m); err != nil {
		return false, err
	}

	b.Manifest = m
	b.state = r.state
	b.Last = m.Tip
	b.LastWall = r.state.Stamp().Wall
	if end.log >= 0 {
		b.Tail, b.TailFrom = b.entriesAfter(end.log, end.at), b.Logs[end.log].Node
		last := b.Tail[len(b.Tail)-1]
		b.Last, b.LastWall = last.Position, last.Wall
	}
	return true, nil
}

// addSnapshot loads s into *state and adds it to m. If s is damaged, it removes s from
// b.snapshots instead.
func (b *rebuilder) addSnapshot(ctx context.Context, m *head.Manifest, s head.Snapshot, state **store.State) error {
	b.archive.opts.Logger.Info("loading a snapshot", "revision", s.At.Revision, "parts", s.Parts)
	loaded, err := b.archive.loadParts(ctx, s)
	if isDamage(err) || errors.Is(err, ErrGone) {
		b.archive.opts.Logger.Error("skipping a damaged snapshot", "error", err)
		b.snapshots = slices.DeleteFunc(b.snapshots, func(other head.Snapshot) bool { return other == s })
		return nil
	}
	if err != nil {
		return err
	}
	s.Weight = loaded.Bytes()
	m.Snapshots = append(m.Snapshots, s)
	*state = loaded
	return nil
}
