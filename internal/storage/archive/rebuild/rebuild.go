// Package rebuild writes the head of a recovery: [Recover] goes on without lost voters, and
// [FindSurvivors] and [Head] without a lost head. Package recovery decides whether that is safe.
package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/chain"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// Rebuilding a head. Every chunk's footer says which position it follows, and a
// position stands for the whole log up to it, so the chunks link up by themselves.
// They may branch, where a deposed leader uploaded entries that were never
// committed. As in a takeover, the branch that ends highest by epoch and then index
// holds every confirmed write that survives. The nodes' saved logs count as part of
// the branches that they go on from. A copy of the bucket makes branches too, for which
// that does not hold, so proof.go checks the choice.

const (
	// rebuildEpochJump is added to the highest epoch of which there is a trace. A
	// disk that was not available may know of later ones, each of which took a
	// takeover that left no object behind, so there cannot have been many.
	rebuildEpochJump = 1000
	// countersPerEpoch makes a counter from the new epoch. The last one may be
	// unknown, but no cluster writes this many heads for each epoch.
	countersPerEpoch = 1 << 32
)

// ErrUnread says that an object which would be dropped could not be decrypted, so nothing shows that it holds no confirmed write.
var ErrUnread = errors.New("an object that may hold confirmed writes cannot be read, so nothing was changed")

// Survivors are the best history that a bucket holds without its newest head.
type Survivors struct {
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
	// Lost is the furthest trace of what comes after Last, cut off from it by a gap.
	Lost Trace
	// Stranded says that the gap cuts off more than a leader's last uploads: a saved log, or objects that a head had named.
	Stranded bool
	// Superseded is the furthest trace of a branch that a later epoch on this one replaced.
	Superseded Trace
	// Unread are the orphans whose keys are not known to have been retired.
	Unread []archive.Orphan

	over    head.Version // what the new head replaces
	epoch   entry.Epoch  // the highest of which there is a trace
	traced  entry.Epoch  // the same, but for recoveries that no node went on from
	written int64        // the latest time of a head of which there is a mark
	lapses  uint64       // in the last such head
	highest int64        // revision of which there is a trace
	state   *store.State // at the manifest's tip
	sources []string     // the names of the objects and logs that there were
}

// FindSurvivors works out what [Head] would keep of a cluster, and loads it to be sure
// that it is sound. It writes nothing. over is the head that is there, if any.
// With ErrUnread the survivors are whole, for a caller that accepts that loss.
func FindSurvivors(ctx context.Context, a *archive.Archive, cluster uint64, over head.Version) (*Survivors, error) {
	e, err := a.GatherEvidence(ctx, cluster)
	if err != nil {
		return nil, err
	}
	objects, err := a.ListData(ctx, cluster)
	if err != nil {
		return nil, err
	}
	b := rebuilder{Archive: a, Survivors: Survivors{Cluster: cluster, Logs: e.Logs, over: over, sources: sourceNames(objects, e.Logs)}}
	if err := b.readLogs(ctx); err != nil {
		return nil, err
	}
	if err := b.readChunks(ctx, objects); err != nil {
		return nil, err
	}
	var locked []archive.Orphan
	if b.snapshots, locked, err = a.FindSnapshots(ctx, cluster, objects); err != nil {
		return nil, err
	}
	if err := b.leadOverHoles(ctx); err != nil {
		return nil, err
	}
	b.dropUnusedJumps(e)
	other := b
	err = b.keepBest(ctx, e, objects)
	if errors.Is(err, ErrBranched) && other.keepInsteadOf(ctx, &b, e, objects) {
		b, err = other, nil
	}
	for _, o := range locked {
		// Unless what can be read reaches as far, the snapshot may be all that is left of some writes.
		if name, _ := objname.Parse(o.Object); err != nil || name.Last > b.Last.Index {
			return &b.Survivors, errors.Join(needsKey(o), err)
		}
		b.Unread = append(b.Unread, o)
	}
	if err == nil {
		err = b.checkOrphans(ctx, e.Records)
	}
	return &b.Survivors, err
}

// checkOrphans spares those whose key has been retired. Every object that was there by then has been rewritten, so they landed later.
// A record shows that too, if its head is on the branch that is kept.
func (b *rebuilder) checkOrphans(ctx context.Context, records []head.Node) error {
	b.Unread = slices.DeleteFunc(b.Unread, func(o archive.Orphan) bool { return b.retiredBy(o.Key) != "" })
	for _, n := range records {
		retired := func(o archive.Orphan) bool { return slices.Contains(n.Retired, o.Key) }
		if !slices.ContainsFunc(b.Unread, retired) {
			continue
		}
		if on, err := b.holds(ctx, n.Seen.Tip); err != nil {
			return err
		} else if on {
			b.Unread = slices.DeleteFunc(b.Unread, retired)
		}
	}
	if len(b.Unread) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnread, needsKey(b.Unread[0]))
}

func needsKey(o archive.Orphan) error {
	return fmt.Errorf("%w: %s needs the key whose id is %v", crypt.ErrWrongKey, o.Object, o.Key)
}

// retiredBy returns a node whose log is up to date and says that the cluster has given up that key, if there is one.
func (r *Survivors) retiredBy(key crypt.ID) string {
	for _, l := range r.Logs {
		if l.Last.Compare(r.Manifest.Tip) >= 0 && slices.Contains(l.Retired, key) {
			return l.Node
		}
	}
	return ""
}

// dropUnusedJumps spares the jump with which a cluster was founded, before any node ran.
func (b *rebuilder) dropUnusedJumps(e archive.Evidence) {
	marks := e.Marks()
	if len(marks) == 0 {
		return
	}
	if b.over.Holder == (head.Member{}) && b.over.Recovered != 0 { // it is a recovery's own, and so shows no more than the jump
		b.highest, b.epoch, b.over = b.over.Tip.Revision, b.over.Epoch, head.Version{ETag: b.over.ETag}
	}
	seen := []entry.Position{b.over.Tip}
	for _, k := range marks {
		seen = append(seen, k.Tip)
	}
	for _, s := range b.snapshots {
		seen = append(seen, s.At)
	}
	b.highest = max(b.highest, chain.DropUnusedJumps(b.endingAt, seen...))
}

// keepBest keeps the branch that ends highest, and proves the choice.
func (b *rebuilder) keepBest(ctx context.Context, e archive.Evidence, objects []archive.DataObject) error {
	for _, end := range b.branchEnds() {
		switch kept, err := b.keep(ctx, end); {
		case err != nil:
			return err
		case kept && b.Last == entry.Origin && e.NeverRan(objects):
			return errors.New("none of the data can be rebuilt from them")
		case kept:
			return b.checkBranches(ctx, e, objects)
		}
	}
	return errors.New("no history can be rebuilt: the chunks lead back neither to a sound snapshot nor to the first entry")
}

// keepInsteadOf is for a branch that began with a bid on a head that was put back, and halted at its opening
// entry. It reports whether the leader before went on from the same entry, and has left the only other branch.
// Then there is nothing to choose: that has all the writes of both, and no leader has led a copy of the bucket too.
func (b *rebuilder) keepInsteadOf(ctx context.Context, first *rebuilder, e archive.Evidence, objects []archive.DataObject) bool {
	b.snapshots, first.state = first.snapshots, nil // two states might not fit in memory
	var empty bool
	note := func(e *entry.Entry) {
		b.parent, b.opening, empty = b.opening, e.Position, len(e.Changes)+len(e.Effects) == 0 && e.JumpTo == 0
	}
	if chunks := first.Manifest.Chunks; len(first.Tail) > 0 {
		b.opening = first.Manifest.Tip
		for _, e := range first.Tail {
			note(e)
		}
	} else if n := len(chunks); n > 0 {
		b.opening = chunks[n-1].After
		if b.VisitChunk(ctx, chunks[n-1], func(r entry.Record) { note(r.Entry) }) != nil {
			return false
		}
	}
	b.entries = slices.Clone(b.entries)
	for i, entries := range b.entries {
		if len(entries) > 0 && b.Logs[i].Last == b.opening {
			b.entries[i] = entries[:len(entries)-1]
		}
	}
	if !empty || b.keepBest(ctx, e, objects) != nil || b.Last.Epoch != b.parent.Epoch {
		return false
	}
	on, err := b.holds(ctx, b.parent)
	return on && err == nil
}

// Head puts a head that names the remains, followed by a jump past every
// revision that can have been given out. Like Recover's it is released and has no
// voters, so the first leader sets its own lease and replicas. Until then they are
// those of defaults. It deletes nothing, and keeps a copy of the head that it replaces.
func Head(ctx context.Context, a *archive.Archive, r *Survivors, defaults head.Head) (head.Head, error) {
	h := head.Head{
		Cluster: r.Cluster, Epoch: r.epoch + rebuildEpochJump, Manifest: r.Manifest,
		Surveyed: max(r.written, a.Options().Now().UnixMilli()), SurveyedEpoch: r.traced, Lapses: r.lapses,
		Lease: defaults.Lease, Replicas: defaults.Replicas, Quorum: defaults.Quorum,
	}
	h.Counter = uint64(h.Epoch) * countersPerEpoch
	if err := checkSources(ctx, a, r); err != nil {
		return head.Head{}, err
	}
	var err error
	if h.Encryption, err = a.FindKeys(ctx, r.Cluster, r.over.Manifest); err != nil {
		return head.Head{}, err
	}
	if err := r.checkNotRetired(a.Options().Keys.Current()); err != nil {
		return head.Head{}, err
	}
	if err := a.CopyHead(ctx, r.over.ETag, fmt.Sprintf("%shead.e%d", objname.Folder(objname.LogsPrefix, h.Cluster), h.Epoch)); err != nil {
		return head.Head{}, err
	}
	if err := a.FoldAll(ctx, &h); err != nil {
		return head.Head{}, err
	}
	return putRecovered(ctx, a, h, r.over.ETag, r.state, r.Tail, r.highest)
}

// checkNotRetired fails if a node whose log is up to date would refuse a head under that key.
// It chooses no other, since whoever can write to the bucket could then choose.
func (r *Survivors) checkNotRetired(key crypt.ID) error {
	if node := r.retiredBy(key); node != "" {
		return fmt.Errorf("%w: by the order of --encryption-key-file the cluster would go on under the key whose id is %v, which node %s has retired, so nothing was changed. "+
			"Give the nodes' own file, which has the present key first", crypt.ErrWrongKey, key, node)
	}
	return nil
}

func sourceNames(objects []archive.DataObject, logs []head.SavedLog) (names []string) {
	for _, o := range objects {
		names = append(names, o.Name)
	}
	for _, l := range logs {
		names = append(names, archive.SavedLogName(l))
	}
	return names
}

// checkSources fails if the bucket no longer has just what r was worked out from. The
// head cannot show that: a node saves its log without one, and a missing head has no ETag.
func checkSources(ctx context.Context, a *archive.Archive, r *Survivors) error {
	logs, err := a.SavedLogs(ctx, r.Cluster)
	if err != nil {
		return err
	}
	objects, err := a.ListData(ctx, r.Cluster)
	if err == nil && !slices.Equal(sourceNames(objects, logs), r.sources) {
		return errors.New("the bucket's objects or saved logs have changed since this plan was made, so nothing was done: run the command again")
	}
	return err
}

type rebuilder struct {
	*archive.Archive
	Survivors
	entries   [][]*entry.Entry // of each of Logs
	endingAt  map[entry.Position]head.Chunk
	snapshots []head.Snapshot // oldest first; Weight is a guess until one is loaded
	// Unless opening is zero, the logs and chunks that end there count as ending at its parent.
	opening, parent entry.Position
}

func (b *rebuilder) readLogs(ctx context.Context) error {
	for _, l := range b.Logs {
		entries, err := b.ReadSavedLog(ctx, l)
		if err != nil {
			return fmt.Errorf("%w, and run this again", err)
		}
		b.entries = append(b.entries, entries)
	}
	return nil
}

// readChunks finds the chunks that are objects, and those that are inside heads.
func (b *rebuilder) readChunks(ctx context.Context, objects []archive.DataObject) error {
	var listed []archive.Listed
	for _, o := range objects {
		if o.Kind == objname.ChunksPrefix {
			listed = append(listed, archive.Listed{Object: o.Object})
		}
	}
	b.Options().Logger.Info("reading the chunks' footers", "objects", len(listed))
	chunks, orphans, err := b.DescribeChunksButOrphans(ctx, listed)
	if err != nil {
		return err
	}
	b.Unread = orphans
	named := slices.Clone(b.over.Chunks)
	for _, l := range b.Logs {
		named = append(named, l.Chunks...)
	}
	chunks = append(chunks, slices.DeleteFunc(named, func(c head.Chunk) bool { return c.Inline == "" })...)
	b.endingAt, err = joinChunks(ctx, b.Archive, chunks, entry.Origin)
	return err
}

// leadOverHoles joins the logs, each with the chunks that go on from it if a run of those starts inside it.
func (b *rebuilder) leadOverHoles(ctx context.Context) error {
	var starts []entry.Position
	for _, c := range b.endingAt {
		if _, linked := b.endingAt[c.After]; !linked {
			starts = append(starts, c.After)
		}
	}
	for i, l := range b.Logs {
		log := Tail{After: l.Base, Entries: b.entries[i]}
		// A start with a snapshot at or after it is the history's own.
		if !slices.ContainsFunc(starts, func(p entry.Position) bool {
			return p.Index > l.Base.Index && log.Holds(p) && !slices.ContainsFunc(b.snapshots, func(s head.Snapshot) bool { return s.At.Index >= p.Index })
		}) {
			continue
		}
		more, err := UploadedTail(ctx, b.Archive, &head.Head{Cluster: b.Cluster, Manifest: head.Manifest{Tip: l.Last}})
		if err != nil {
			return err
		}
		b.entries[i] = append(b.entries[i], more...)
	}
	joinLogs(b.entries)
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
	for at := range b.endingAt {
		if at != b.opening {
			ends = append(ends, branchEnd{at: at, isChunk: true, rank: at})
		}
	}
	for i := range ends {
		end := &ends[i]
		end.log = -1
		for j, entries := range b.entries {
			if tail := following(entries, end.at); len(tail) > 0 && tail[len(tail)-1].Compare(end.rank) > 0 {
				end.log, end.rank = j, tail[len(tail)-1].Position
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

// keep makes the branch that ends there the remains, unless it has no beginning.
func (b *rebuilder) keep(ctx context.Context, end branchEnd) (kept bool, err error) {
	m := head.Manifest{Tip: end.at, Chunks: chain.To(b.endingAt, end.at, 0)}
	start := end.at
	if len(m.Chunks) > 0 {
		start = m.Chunks[0].After
	}
	var onBranch []head.Snapshot
	for _, s := range b.snapshots {
		on, err := b.PassesThrough(ctx, m.Chunks, s.At.Index, s.At.Checksum)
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
	// If those two share a layer, one of the other line has the second copy of its values.
	for _, s := range slices.Backward(onBranch) {
		if len(m.Snapshots) == 2 && m.Snapshots[0].Shares(m.Snapshots[1]) && !s.Shares(m.Snapshots[1]) {
			state = nil
			if err := b.addSnapshot(ctx, &m, s, &state); err != nil {
				return false, err
			}
			slices.SortStableFunc(m.Snapshots, func(x, y head.Snapshot) int { return cmp.Compare(x.At.Index, y.At.Index) })
		}
	}
	if state, err = b.Reach(ctx, m, state); err != nil {
		return false, err
	}

	b.Manifest, b.state, b.Last, b.LastWall = m, state, m.Tip, state.Stamp().Wall
	if end.log >= 0 {
		b.Tail, b.TailFrom = following(b.entries[end.log], end.at), b.Logs[end.log].Node
		last := b.Tail[len(b.Tail)-1]
		b.Last, b.LastWall = last.Position, last.Wall
	}
	return true, nil
}

// addSnapshot loads s into state and names it in m or, if it is damaged, forgets it.
func (b *rebuilder) addSnapshot(ctx context.Context, m *head.Manifest, s head.Snapshot, state **store.State) error {
	b.Options().Logger.Info("loading a snapshot", "revision", s.At.Revision, "parts", s.Parts)
	loaded, err := b.LoadParts(ctx, s)
	if archive.IsDamage(err) || errors.Is(err, archive.ErrGone) {
		b.Options().Logger.Error("passing over a damaged snapshot", "error", err)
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
