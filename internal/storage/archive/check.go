package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A reader finds damage only in what it reads, and a quiet cluster reads nothing. So the leader
// also looks for damage, while the nodes can still replace what is lost. A listing shows objects that
// were deleted or overwritten. Bytes that change inside the store show only to a read.
//
// The *essential* objects are those that hold the present state: the newest snapshot with its layers, and the chunks
// after it. They are listed in every round, and slowly read. The rest hold only history, and are only listed.

const (
	// checkInterval separates the rounds. At S3's prices their three listings cost $1.30 a month.
	checkInterval = 30 * time.Second
	// A listing of everything takes a request for each thousand objects. It
	// skips a round for each objectsPerRound, so that a long history costs little more.
	objectsPerRound = 4000
	// The essential objects are read once in scrubPeriod, or faster if scrubBytesMin a round does that.
	// Reading faster would cost dearly where downloads are billed. scrubObjectsMax bounds a round's requests.
	scrubPeriod     = 24 * time.Hour
	scrubBytesMin   = 256 << 10
	scrubObjectsMax = 8
)

// An expected object is one that a head says is in the bucket.
type expected struct {
	object
	bytes     int64 // or 0 if unknown
	essential bool
	keys      extent // what a restore reads of it
}

// whole returns all of e's sections.
func (e expected) whole() extent {
	if strings.HasPrefix(e.name, objname.ChunksPrefix) {
		return extent{e.name, 0, e.bytes - trailerBytes}
	}
	return extent{e.name, 0, e.bytes}
}

func essentials(all []expected) []expected {
	return slices.DeleteFunc(slices.Clone(all), func(e expected) bool { return !e.essential })
}

// expectedObjects returns the objects of m's snapshots, indexes and chunks. With onlyEssential it may leave
// out the others, and does not read the indexes of hours of history.
func (a *Archive) expectedObjects(ctx context.Context, h head.Head, onlyEssential bool) (all []expected, err error) {
	m, newest, live := h.Manifest, h.NewestSnapshot(), a.Live
	if onlyEssential {
		live = func(ctx context.Context, m head.Manifest) ([]head.Snapshot, []head.Chunk, error) {
			chunks, err := a.chunks(ctx, m, entriesAfter(newest.At.Index))
			return m.Snapshots, chunks, err
		}
	}
	snapshots, chunks, err := live(ctx, m)
	if IsDamage(err) { // of an index, and the chunks must be checked all the same
		if m, err = a.withGaps(ctx, h); err == nil {
			snapshots, chunks, err = live(ctx, m)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, s := range head.WithLayers(snapshots) {
		essential := slices.ContainsFunc(newest.Chain(), s.Is)
		layouts := make([]partLayout, 1+s.Parts) // the first stands for the meta
		if essential && !a.knownHarm().has(s) {
			if t, err := a.contents(ctx, s); err == nil {
				copy(layouts[1:], t.parts)
			} else if !IsDamage(err) {
				return nil, err
			}
		}
		for i, name := range objname.SnapshotObjects(s) {
			l := layouts[i]
			all = append(all, expected{snapshotObject(s, name), l.bytes, essential, extent{name, l.keysAt, l.bytes - l.keysAt}})
		}
	}
	for _, c := range chunks {
		if c.Inline != "" {
			continue
		}
		keys := extent{objname.Chunk(c), 0, c.Bytes - trailerBytes}
		if hasSummaries(c) {
			keys.offset, keys.bytes = c.Summary, c.Footer-c.Summary
		}
		all = append(all, expected{chunkObject(c), c.Bytes, c.Last.Index > newest.At.Index, keys})
	}
	indexes, err := a.indexes(ctx, m)
	for _, x := range indexes {
		all = append(all, expected{object: a.indexObject(x), bytes: x.Bytes})
	}
	return all, err
}

// essentialPrefixes returns a few prefixes that cover h's essential objects, and not many more.
func essentialPrefixes(h head.Head, essential []expected) (prefixes []string) {
	if len(h.Snapshots) > 0 {
		for _, s := range h.NewestSnapshot().Chain() {
			prefixes = append(prefixes, objname.Snapshot(s))
		}
	}
	i := slices.IndexFunc(essential, func(e expected) bool { return strings.HasPrefix(e.name, objname.ChunksPrefix) })
	if i < 0 {
		return prefixes
	}
	// Names begin with the first entry's index. Less as many digits as their difference has, two numbers are equal or neighbours.
	oldest, _ := objname.Parse(essential[i].name)
	newest, _ := objname.Parse(essential[len(essential)-1].name)
	digits := len(strconv.Itoa(int(newest.First - oldest.First)))
	if len(essential) > objectsPerRound && digits > 1 { // then ten more requests save a hundred pages
		digits--
	}
	digits = max(digits, len(strconv.Itoa(objname.FolderEntries-1))) // the name of a folder has no more
	for unit, n := entry.Index(math.Pow10(digits)), oldest.First; n/unit <= newest.First/unit; n += unit {
		name := fmt.Sprintf("%s%016d", objname.Folder(objname.ChunksPrefix, h.Cluster), n)
		prefixes = append(prefixes, name[:len(name)-digits])
	}
	return prefixes
}

// compareListing lists all of h's objects, or only the essential ones. It reports those that are missing
// or of the wrong size, and reads those that have been written to. seen is what the last listing showed,
// which is not reported again. It returns the next such map.
func (a *Archive) compareListing(ctx context.Context, h head.Head, all []expected, onlyEssential bool, seen Stock) (Stock, error) {
	prefixes := dataFolders(h.Cluster)
	if onlyEssential {
		prefixes = essentialPrefixes(h, essentials(all))
	}
	listed, err := a.listStock(ctx, prefixes...)
	if err != nil {
		return seen, err
	}
	now := make(Stock, len(all))
	var wrong, rewritten []expected
	for _, e := range all {
		o := listed[e.name]
		was, known := seen[e.name]
		if onlyEssential && !e.essential {
			continue
		}
		now[e.name] = o
		switch {
		case known && sameObject(o, was):
		case !fits(o, e.bytes):
			wrong = append(wrong, e)
		case known:
			rewritten = append(rewritten, e)
		}
	}
	if err := errors.Join(a.reportIfNamed(ctx, wrong), a.readObjects(ctx, rewritten, expected.whole)); err != nil {
		return seen, err
	}
	if onlyEssential && seen != nil {
		maps.Copy(seen, now)
		return seen, nil
	}
	return now, nil
}

func sameObject(x, y bucket.Object) bool {
	return x.Name == y.Name && x.Bytes == y.Bytes && x.Modified.Equal(y.Modified)
}

// fits reports whether a listing has o, with that size unless it is 0.
func fits(o bucket.Object, bytes int64) bool { return o.Name != "" && (bytes == 0 || o.Bytes == bytes) }

// reportIfNamed is explainMissing for many objects, by one read of the head.
func (a *Archive) reportIfNamed(ctx context.Context, wrong []expected) error {
	if len(wrong) == 0 {
		return nil
	}
	v, err := a.CurrentHead(ctx)
	if err != nil {
		return err
	}
	if v.Counter == 0 {
		return ErrNoCluster
	}
	for _, e := range wrong {
		if e.namedBy(ctx, v.Manifest) {
			_ = a.damaged(e.name, errNotAsListed)
		} else if e.essential {
			err = fmt.Errorf("%s: %w", e.name, ErrGone)
		}
	}
	return err
}

var errNotAsListed = errors.New("it is missing or has the wrong size")

// readObjects checks a range of each object against its checksums. Damage is reported, and is no error.
func (a *Archive) readObjects(ctx context.Context, objects []expected, part func(expected) extent) error {
	// Each counts four times, which leaves most of the budget for downloads to clients.
	weigh := func(e expected) int64 { return 4 * part(e).bytes }
	return pipeline(ctx, a, objects, weigh, func(ctx context.Context, e expected) (struct{}, error) {
		if _, err := a.fetch(ctx, e.object, part(e).offset, part(e).bytes); !IsDamage(err) {
			return struct{}{}, err
		}
		return struct{}{}, nil
	}, func(struct{}) error { return nil })
}

// A Checker looks for damage. It lasts for a process, so that takeovers do not set it back. It has one caller at a time.
type Checker struct {
	archive *Archive
	dueAt   time.Time
	skips   int // rounds until everything is listed again
	seen    Stock
	// scrubbed is the name of the last object that was read, and credit how many bytes more may be.
	scrubbed string
	credit   int64
}

// NewChecker returns a Checker that reports to a's Options.Damaged, and to its Maintainer.
func NewChecker(a *Archive) *Checker {
	return &Checker{archive: a, dueAt: a.opts.Now().Add(checkInterval)}
}

// Step checks the bucket against h, if a round is due. It only reads. Damage is no error.
func (c *Checker) Step(ctx context.Context, h head.Head) error {
	a := c.archive
	if a.opts.Now().Before(c.dueAt) {
		return nil
	}
	c.dueAt = a.opts.Now().Add(checkInterval)
	a.damage.forgetTried()
	all, err := a.expectedObjects(ctx, h, c.skips > 0)
	if err != nil {
		return err
	}
	if c.seen, err = a.compareListing(ctx, h, all, c.skips > 0, c.seen); err != nil {
		return err
	}
	if c.skips--; c.skips < 0 {
		c.skips = len(all) / objectsPerRound
	}
	return a.readObjects(ctx, c.nextToScrub(essentials(all)), expected.whole)
}

// nextToScrub returns this round's share of the objects, going round them by name.
func (c *Checker) nextToScrub(objects []expected) (share []expected) {
	objects = slices.DeleteFunc(objects, func(e expected) bool { return !fits(c.seen[e.name], e.bytes) })
	slices.SortFunc(objects, func(x, y expected) int { return strings.Compare(x.name, y.name) })
	var total int64
	for _, e := range objects {
		total += e.bytes
	}
	c.credit = min(c.credit, 0) + max(scrubBytesMin, total/int64(scrubPeriod/checkInterval))
	next := max(0, slices.IndexFunc(objects, func(e expected) bool { return e.name > c.scrubbed }))
	for _, e := range slices.Concat(objects[next:], objects[:next]) {
		if c.credit <= 0 || len(share) == scrubObjectsMax {
			break
		}
		share, c.scrubbed = append(share, e), e.name
		c.credit -= c.seen[e.name].Bytes
	}
	return share
}

// ErrPartlyRead says that CheckNow listed every essential object, and ran out of time to read them.
var ErrPartlyRead = errors.New("there was no time to read all of the newest snapshot and the chunks after it")

// CheckNow returns nil if the bucket alone holds the state at its tip, and else why not. It lists the
// objects, and then reads the essential ones for up to readFor. The keys come first, since no disk has them.
func (a *Archive) CheckNow(ctx context.Context, readFor time.Duration) error {
	v, err := a.ExistingHead(ctx)
	if err != nil {
		return err
	}
	if err := a.Lacks(v.Manifest); err != nil {
		return err
	}
	all, err := a.expectedObjects(ctx, v.Head, false)
	if err != nil {
		return err
	}
	if _, err := a.compareListing(ctx, v.Head, all, len(all) > objectsPerRound, nil); err != nil {
		return err
	}
	if err := a.Lacks(v.Manifest); err != nil {
		return err
	}
	reading, cancel := context.WithTimeout(ctx, readFor)
	defer cancel()
	if err = a.readObjects(reading, essentials(all), func(e expected) extent { return e.keys }); err == nil {
		rest := slices.DeleteFunc(essentials(all), func(e expected) bool { return e.keys == e.whole() })
		err = a.readObjects(reading, rest, expected.whole)
	}
	if damage := a.Lacks(v.Manifest); damage != nil {
		return damage
	}
	if err != nil && errors.Is(reading.Err(), context.DeadlineExceeded) { // be it ctx's deadline
		return ErrPartlyRead
	}
	return err
}

// Misses reports whether a listing shows that some of h's essential objects are gone. Unlike CheckNow it
// does not need the bucket's head, and so cannot tell a loss from a deletion by a later leader.
func (a *Archive) Misses(ctx context.Context, h head.Head) bool {
	all, err := a.expectedObjects(ctx, h, true)
	var listed Stock
	if all = essentials(all); err == nil {
		listed, err = a.listStock(ctx, essentialPrefixes(h, all)...)
	}
	if err != nil {
		return !transient(err)
	}
	return slices.ContainsFunc(all, func(e expected) bool { return !fits(listed[e.name], e.bytes) })
}
