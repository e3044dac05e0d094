package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// DefaultSegmentBytes is the size of a segment unless Options give another.
const DefaultSegmentBytes = 16 << 20

// ErrForeign says that the data directory is another node's or another cluster's.
var ErrForeign = errors.New("not this node's data")

// ErrDamaged is Open's error for a damaged log that may be the only copy.
var ErrDamaged = errors.New("the log is damaged")

// Options say who opens a log.
type Options struct {
	Cluster      uint64 // 0 if not yet known: see Bind
	Node         string
	Incarnation  entry.Incarnation
	SegmentBytes int64
	// Check, if not nil, is called once the directory is locked. It checks the other files to which
	// the log's entries have been moved. Damage that it reports counts as damage to the log.
	Check func() error
	// Salvage, if not nil, is given each run of entries that can be read of a damaged log, before that is emptied. It must
	// store them durably. If the disk is full the files stay as they are, and Replace calls it again. After any other
	// error Open fails. cluster is 0 if the damage has hidden it.
	Salvage func(cluster uint64, run []*entry.Entry) error
	// Forgotten, if not nil, is called once a log that was given to Salvage has durably been emptied.
	Forgotten func()
	// OnlyCopy has Open fail with ErrDamaged, and change nothing, where it would empty a damaged log.
	OnlyCopy bool
	// Keys encrypt the log. If they do not go with the directory, Open fails with a crypt.Mismatch and changes nothing.
	Keys *crypt.Ring
}

// Contents are what Open found.
type Contents struct {
	// Cluster is the one that the directory is bound to, or 0.
	Cluster uint64
	// Base is the position before the first entry: entry.Origin in a new log.
	Base    entry.Position
	Entries []*entry.Entry
	// Incarnations are processes whose synced entries are all
	// accounted for here, oldest first. The last is the one that is opening.
	Incarnations []entry.Incarnation
	// Damage, if not nil, is why the log was emptied and earlier incarnations
	// were forgotten.
	Damage error
	// Full, if not nil, is the lack of space that kept the incarnation from being
	// remembered. Append is refused until a Replace has succeeded, which remembers it.
	Full error
}

// Open locks dir, reads the log in it, and durably remembers the incarnation.
// Neither a damaged log nor a full disk is an error: see Contents.
func Open(fs FS, dir string, o Options) (*Log, Contents, error) {
	l := &Log{
		fs:           fs,
		dir:          dir,
		incarnation:  o.Incarnation,
		keys:         o.Keys,
		key:          o.Keys.NewKey(),
		segmentBytes: wholeBlocks(int(cmp.Or(o.SegmentBytes, DefaultSegmentBytes))),
	}
	var err error
	if l.lock, err = fs.Lock(dir); err != nil {
		return nil, Contents{}, l.describe(err)
	}
	c, err := l.open(o)
	if err != nil {
		l.release()
		return nil, Contents{}, l.describe(err)
	}
	return l, c, nil
}

// Owner returns the cluster that dir is bound to, or 0 if only Open can tell. It changes nothing.
func Owner(fs FS, dir string) (cluster uint64) {
	b, _ := fs.ReadFile(filepath.Join(dir, manifestName))
	m, _ := decodeManifest(b)
	return m.cluster
}

// CheckOwner returns the error with which Open would refuse dir for its format or its cluster. It changes nothing.
func CheckOwner(fs FS, dir string, cluster uint64) error {
	b, _ := fs.ReadFile(filepath.Join(dir, manifestName))
	m, err := decodeManifest(b)
	if errors.Is(err, codec.ErrUnknownVersion) {
		return err
	}
	return (&Log{manifest: m}).checkCluster(cluster)
}

func (l *Log) open(o Options) (Contents, error) {
	var c Contents
	l.base = entry.Origin
	names, err := l.fs.List(l.dir)
	if err != nil {
		return c, err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name == manifestName || name == emptiedName || isSegment(name) }) {
		if slices.Contains(names, emptiedName) && !slices.Contains(names, manifestName) {
			err = l.readManifest(emptiedName, o)
			l.segments = nil
		} else {
			c.Entries, err = l.read(o)
		}
	}
	if o.Check != nil && (err == nil || IsDamage(err)) {
		err = cmp.Or(o.Check(), err)
	}
	if IsDamage(err) && o.OnlyCopy {
		return c, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if IsDamage(err) {
		c.Damage, c.Entries = l.describe(err), nil
		if o.Salvage != nil {
			var mismatch error
			if l.wreck, mismatch = l.newWreck(names, o); mismatch != nil {
				return c, mismatch
			}
			if failure := l.wreck.salvage(); isFull(failure) {
				c.Full = l.fail(l.describe(failure))
			} else if failure != nil {
				return c, fmt.Errorf("%w (%w), and what is sound of it cannot be kept: %w", ErrDamaged, err, failure)
			}
		}
		l.base, l.incarnations, l.segments = entry.Origin, nil, nil
		l.setPositions(0, nil)
	} else if err != nil {
		return c, err
	}
	l.node, l.cluster, l.encoder.key = o.Node, cmp.Or(l.cluster, o.Cluster), l.key
	// One beyond the limit never got through Join, so it cannot have voted.
	l.incarnations = append(l.incarnations[:min(len(l.incarnations), incarnationsMax)], o.Incarnation)
	c.Cluster, c.Base, c.Incarnations = l.cluster, l.base, slices.Clone(l.incarnations)
	if c.Full != nil {
		return c, nil
	}
	if len(l.segments) == 0 {
		err = l.discard()
	} else {
		err = l.resume()
	}
	if err != nil {
		return c, err
	}
	// What a killed process was writing may be what fills the disk.
	l.removeUnusedSegments()
	_ = l.remove(spareName) // if it stays, it is only overwritten
	if len(l.segments) == 0 {
		if err = l.beginEmptied(); err == nil {
			err = l.replace(l.base, nil)
		}
	} else if err = l.writeWitness(l.next); err == nil { // which a crash may have spoilt
		err = l.commit(l.draft())
	}
	if isFull(err) {
		c.Full, err = l.fail(l.describe(err)), nil
	}
	return c, err
}

// IsDamage is false for an error that says nothing of the data, such as a lack of permission. That must not destroy the log.
func IsDamage(err error) bool {
	return errors.Is(err, codec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// discard durably removes the manifest, so that a new segment cannot pass for one that it names.
func (l *Log) discard() error {
	if err := l.remove(manifestName); err != nil {
		return err
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	if l.wreck != nil && l.wreck.forgotten != nil {
		l.wreck.forgotten()
	}
	l.wreck = nil
	return nil
}

// resume readies the log that was read for appending.
func (l *Log) resume() error {
	if err := errors.Join(l.use(l.current), l.useWitnesses()); err != nil {
		return err
	}
	// A process that was killed may have left its last batch, or its last manifest, in
	// the page cache only.
	if err := l.file.Sync(); err != nil {
		return err
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	return l.removeEmptiedManifest()
}

func (l *Log) readManifest(name string, o Options) error {
	b, err := l.fs.ReadFile(l.path(name))
	if err != nil {
		return err
	}
	if l.manifest, err = decodeManifest(b); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if l.node != o.Node {
		return fmt.Errorf("%w: it belongs to node %q, not %q", ErrForeign, l.node, o.Node)
	}
	if err := l.checkCluster(o.Cluster); err != nil {
		return err
	}
	key, err := l.unwrapKey(l.keys)
	if err == nil {
		l.key, l.needs = key, crypt.IDOf(l.wrappedKey)
		l.keys.Assume(l.needs)
	}
	return err
}

// read loads the manifest and the entries in its segments.
func (l *Log) read(o Options) (entries []*entry.Entry, err error) {
	if err := l.readManifest(manifestName, o); err != nil {
		return nil, err
	}
	if len(l.segments) == 0 {
		return nil, fmt.Errorf("%s: %w: no segments", manifestName, codec.ErrCorrupt)
	}
	witnessed := l.next
	l.next, l.current = l.first, l.segments[0]
	for _, s := range l.segments {
		if entries, err = l.readSegment(s, entries); err != nil {
			return nil, fmt.Errorf("segment %s: %w", s.name(), err)
		}
	}
	if l.next < witnessed {
		return nil, fmt.Errorf("%w: batch %d was synced and is gone", codec.ErrCorrupt, l.next)
	}
	if err := l.checkWitnesses(); err != nil {
		return nil, err
	}
	if err := checkRun(l.base, entries); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	l.setPositions(0, entries)
	return entries, nil
}

// readSegment replays s on top of entries. It looks at every block, even after
// the batches seem to end: a batch is written only once the one before is
// synced, so any later header proves that what is missing was not merely torn.
func (l *Log) readSegment(s *segment, entries []*entry.Entry) ([]*entry.Entry, error) {
	data, err := l.fs.ReadFile(l.path(s.name()))
	if err != nil {
		return nil, err
	}
	if len(data) != s.size {
		return nil, fmt.Errorf("%w: %d bytes instead of %d", codec.ErrCorrupt, len(data), s.size)
	}
	for at := 0; at < len(data); at = max(at+blockBytes, s.end) {
		b := batch(data[at:])
		switch {
		case !b.hasHeader(s.salt):
			continue
		case b.serial() > l.next:
			return nil, fmt.Errorf("%w: batch %d is gone, yet batch %d was written", codec.ErrCorrupt, l.next, b.serial())
		case b.serial() < l.next || !b.intact():
			continue // torn, in this crash or an earlier one
		}
		added, err := b.entries(l.key)
		if err != nil {
			return nil, err
		}
		for _, e := range added {
			switch {
			case e.Index <= l.base.Index:
				entries = entries[:0]
			case e.Index-l.base.Index-1 > entry.Index(len(entries)):
				return nil, fmt.Errorf("%w: a gap before entry %v", codec.ErrCorrupt, e.Position)
			default:
				entries = append(entries[:e.Index-l.base.Index-1], e)
			}
		}
		s.add(at+wholeBlocks(headerBytes+b.length()), added)
		l.next, l.current = l.next+1, s
	}
	return entries, nil
}
