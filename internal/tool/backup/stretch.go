package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/layers"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// basesAround is how many snapshots on each side of a moment are shown to a restore. The
// further ones stand in for one that is damaged, and show up a leader's wrong clock.
const basesAround = 2

var (
	// ErrEmpty says that a backup has no state to start from yet.
	ErrEmpty = errors.New("the backup holds nothing that can be restored: its first snapshot was not finished")
	// ErrExpired says that a copier has given up all of a stretch since it was listed.
	ErrExpired = fmt.Errorf("what was being read has passed --keep, and is %w", archive.ErrNotRetained)
)

// A Stretch is a part of a backup's history that has no gap. It reads as the bucket of a cluster that has stopped.
type Stretch struct {
	*archive.Archive
	head.Manifest
}

// Written returns when s's last entry was made.
func (s Stretch) Written() time.Time {
	if chunks := s.Manifest.Chunks; len(chunks) > 0 {
		return time.UnixMilli(chunks[len(chunks)-1].Wall)
	}
	if len(s.Snapshots) > 0 {
		return time.UnixMilli(s.Snapshots[0].Wall)
	}
	return time.Time{}
}

// Stretches returns all of the history, oldest first, and the damage that breaks it up, or keeps it from reaching what was reported.
func (b *Backup) Stretches(ctx context.Context) (_ []Stretch, damage []error, _ error) {
	c, err := b.surveyToRead(ctx)
	if err != nil {
		return nil, nil, err
	}
	all, damage, err := b.stretches(ctx, &c)
	if err != nil {
		return nil, nil, err
	}
	var manifests []head.Manifest
	for _, s := range all {
		manifests = append(manifests, s.Manifest)
	}
	return all, append(damage, b.unmet(&c.catalog, manifests)...), nil
}

// At returns the history around a moment or, if that is zero, at the end.
func (b *Backup) At(ctx context.Context, at archive.RestorePoint) (Stretch, error) {
	c, err := b.surveyToRead(ctx)
	if err != nil {
		return Stretch{}, err
	}
	claimed, _ := c.lastClaim()
	end := max(c.tip(), claimed.through)
	precedes := func(s head.Snapshot) bool {
		return (at.Revision == 0 || s.At.Revision <= at.Revision) && (at.Time.IsZero() || s.Wall <= at.Time.UnixMilli())
	}
	next := len(c.bases)
	for next > 0 && !precedes(c.bases[next-1]) {
		next--
	}
	if end := next + basesAround; end <= len(c.bases) {
		c.bases = c.bases[:end]
		c.chunks = slices.DeleteFunc(c.chunks, func(l archive.Listed) bool { return l.After >= c.bases[end-1].At.Index })
	}
	first := max(0, next-basesAround)
	if other, found := layers.OtherLine(c.bases[:next]); found { // those nearer may share a damaged layer
		first = min(first, slices.Index(c.bases, other))
	}
	near := c.bases
	c.bases = near[first:]
	all, damage, err := b.stretches(ctx, &c)
	if errors.As(err, new(crypt.Mismatch)) && next > 0 { // the earlier ones only stand in, and may be under a key that has been given up
		c.bases = near[next-1:]
		all, damage, err = b.stretches(ctx, &c)
	}
	if err != nil {
		return Stretch{}, err
	}
	if len(all) == 0 {
		return Stretch{}, errors.Join(append(damage, b.unmet(&c.catalog, nil)...)...)
	}
	for len(all) > 1 && !precedes(all[len(all)-1].Snapshots[0]) {
		all = all[:len(all)-1]
	}
	s := all[len(all)-1]
	covered := at.Revision <= s.Tip.Revision && (at.Revision != 0 || s.Tip.Index == end)
	if !at.Time.IsZero() {
		covered, err = s.Outlasts(ctx, s.Manifest, at.Time)
	}
	if err != nil || covered {
		return s, err
	}
	why := "ends"
	if i := slices.IndexFunc(c.claims, func(k claim) bool { return k.through > s.Tip.Index }); i >= 0 && (c.claims[i].from <= s.Tip.Index || at == archive.RestorePoint{}) {
		damage = append(damage, b.lossAfter(s.Tip))
	}
	if len(damage) > 0 {
		why = "is damaged, and breaks off"
	} else if s.Tip.Index < end {
		why = "has a gap, which starts"
	}
	return Stretch{}, errors.Join(append(damage, fmt.Errorf("that moment is %w: the backup %s at revision %d, written at %s. To do without any later writes, give --revision %[3]d",
		archive.ErrNotRetained, why, s.Tip.Revision, s.Written().UTC().Format(time.RFC3339)))...)
}

// NotesReports reports whether the backup has a record of what its copiers reported. Those of the first release kept none.
func (b *Backup) NotesReports(ctx context.Context) (bool, error) {
	source, err := b.lastNote(ctx, sourcePrefix)
	return source[0] != 0, err
}

// A reading is a catalog without what has expired, and what a restore takes over from the source.
type reading struct {
	catalog
	unused int64 // the first revision that it may use
	keep   head.Keep
}

func (b *Backup) surveyToRead(ctx context.Context) (r reading, err error) {
	source, err := b.lastNote(ctx, sourcePrefix)
	if err != nil {
		return r, err
	}
	if r.catalog, err = b.survey(ctx); err != nil {
		return r, err
	}
	r.bases = slices.DeleteFunc(r.bases, func(s base) bool { return s.At.Index < r.expired })
	// The first copiers noted nothing, so whatever one of them has put it may also have reported.
	if source[0] == 0 && len(r.bases) > 0 {
		through := r.highest()
		for _, l := range r.spoiled {
			through = max(through, l.Last)
		}
		if last, _ := r.lastClaim(); through > last.through {
			r.claims = append(r.claims, claim{through: through, from: r.tip()})
		}
	}
	if r.keep, _, err = b.keep(ctx); err != nil {
		return r, err
	}
	given, err := b.lastNote(ctx, givenPrefix)
	claimed, _ := r.lastClaim()
	// The note of a block may trail the jump to it.
	if r.unused = max(int64(given[0]), claimed.revision); len(r.bases) > 0 {
		r.unused = max(r.unused, r.bases[len(r.bases)-1].At.Revision)
	}
	return r, err
}

// unmet returns an error for each break in the history that some claim spans.
func (b *Backup) unmet(c *catalog, all []head.Manifest) (losses []error) {
	blamed := map[entry.Position]bool{}
	for _, k := range c.claims {
		var end entry.Position // of the last stretch that starts in time for k
		for _, s := range all {
			if s.Floor.Index <= max(k.from, c.expired) {
				end = s.Tip
			}
		}
		if k.through >= c.expired && end.Index < k.through && !blamed[end] {
			losses, blamed[end] = append(losses, b.lossAfter(end)), true
		}
	}
	return losses
}

// lossAfter names what is missing where the history breaks off or, if end is zero, where it should start.
func (b *Backup) lossAfter(end entry.Position) error {
	where := "at its start"
	if end.Revision != 0 {
		where = fmt.Sprint("after revision ", end.Revision)
	} else if end.Index != 0 { // a listing shows no revisions
		where = "from there on"
	}
	return &archive.DamageError{
		Object: dataPrefix + objname.ChunksFrom(b.Cluster, end.Index+1),
		Err:    fmt.Errorf("it is missing or unreadable, or else a snapshot's object under %s is: the backup lacks what it once had %s", finishedPrefix, where),
	}
}

// stretches brings c.expired up to date. It returns none only if the backup has claims.
func (b *Backup) stretches(ctx context.Context, c *reading) (all []Stretch, damage []error, err error) {
	var manifests []head.Manifest
	spoiled := slices.Clone(c.spoiled)
	for bases := c.bases; len(bases) > 0; {
		m := head.Manifest{Tip: bases[0].At}
		if m.Tip != entry.Origin {
			m.Floor = m.Tip
		}
		run := c.chain(m.Tip.Index)
		chunks, err := b.data.DescribeChunks(ctx, run)
		if err != nil {
			return nil, nil, err
		}
		for i, chunk := range chunks {
			if chunk.Last.Index == 0 || i > 0 && chunk.After != m.Tip {
				// It is needed until the entry before its last has expired.
				l := run[i]
				l.Name, l.Last = dataPrefix+l.Name, l.Last-1
				spoiled = append(spoiled, l)
				break
			}
			m.Chunks, m.Tip = chunks[:i+1], chunk.Last
		}
		for ; len(bases) > 0 && bases[0].At.Index <= m.Tip.Index; bases = bases[1:] {
			if bases[0] != origin {
				m.Snapshots = append(m.Snapshots, bases[0])
			}
		}
		manifests = append(manifests, m)
	}
	if c.expired, err = b.expired(ctx); err != nil {
		return nil, nil, err
	}
	for _, l := range slices.CompactFunc(spoiled, func(x, y archive.Listed) bool { return x.Name == y.Name }) {
		if l.Last >= c.expired {
			damage = append(damage, &archive.DamageError{Object: l.Name, Err: codec.ErrCorrupt})
		}
	}
	for _, m := range manifests {
		if m, ok := unexpired(m, c.expired); ok {
			all = append(all, b.newStretch(m, c.unused, c.keep))
		}
	}
	switch claimed, _ := c.lastClaim(); {
	case len(all) > 0:
	case len(manifests) > 0:
		return nil, nil, ErrExpired
	case claimed.through == 0 || claimed.through < c.expired:
		return nil, nil, errors.Join(append(damage, ErrEmpty)...)
	}
	return all, damage, nil
}

// unexpired returns m from its first snapshot at or after an entry, if it has one.
func unexpired(m head.Manifest, expired entry.Index) (head.Manifest, bool) {
	if expired <= m.Floor.Index {
		return m, true
	}
	first := slices.IndexFunc(m.Snapshots, func(s head.Snapshot) bool { return s.At.Index >= expired })
	if first < 0 {
		return m, false
	}
	return m.Amend(head.Amendment{Snapshots: m.Snapshots[first:], Floor: m.Snapshots[first].At}), true
}

// newStretch makes up a head that drops what expires, as a cluster's does. By that a reader tells deletion from loss.
func (b *Backup) newStretch(m head.Manifest, unused int64, keep head.Keep) Stretch {
	ledger := head.Ledger{Family: b.Cluster, Next: unused}
	made := map[string]func(context.Context) ([]byte, error){
		objname.Ledger: func(context.Context) ([]byte, error) { return ledger.Encode(), nil },
		objname.Head: func(ctx context.Context) ([]byte, error) {
			expired, err := b.expired(ctx)
			if err != nil {
				return nil, err
			}
			left, ok := unexpired(m, expired)
			if !ok {
				return nil, ErrExpired
			}
			h := head.Head{Cluster: b.Cluster, Counter: 1, Epoch: m.Tip.Epoch, Lease: b.Lease, Released: true, Keep: keep, Manifest: left}
			h.SetReplicas(b.Replicas)
			h.Encryption = b.opts.Keys.Needed()
			return h.Encode(), nil
		},
	}
	return Stretch{archive.New(view{b.bucket, made}, b.opts), m}
}
