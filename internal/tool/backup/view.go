package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// basesAround is how many snapshots on each side of a moment are shown to a restore. The
// further ones stand in for one that is damaged, and show up a leader's wrong clock.
const basesAround = 2

// ErrEmpty says that a backup has no state to start from yet.
var ErrEmpty = errors.New("the backup holds nothing that can be restored: its first snapshot was not finished")

// A Stretch is a part of a backup's history that has no gap. It reads as the bucket of a cluster that has stopped.
type Stretch struct {
	*archive.Archive
	head.Manifest
}

// Stretches returns all of the history, oldest first, and the names of the chunks in it whose footers cannot be read.
func (b *Backup) Stretches(ctx context.Context) (_ []Stretch, damaged []string, _ error) {
	c, err := b.survey(ctx)
	if err != nil {
		return nil, nil, err
	}
	return b.stretches(ctx, c)
}

// At returns the history around a moment or, if that is zero, at the end.
func (b *Backup) At(ctx context.Context, at archive.RestorePoint) (Stretch, error) {
	c, err := b.survey(ctx)
	if err != nil {
		return Stretch{}, err
	}
	precedes := func(s head.Snapshot) bool {
		return (at.Revision == 0 || s.At.Revision <= at.Revision) && (at.Time.IsZero() || s.Wall <= at.Time.UnixMilli())
	}
	next := len(c.bases)
	for next > 0 && !precedes(c.bases[next-1].Snapshot) {
		next--
	}
	if end := next + basesAround; end <= len(c.bases) {
		c.bases = c.bases[:end]
		c.chunks = slices.DeleteFunc(c.chunks, func(l archive.Listed) bool { return l.After >= c.bases[end-1].At.Index })
	}
	c.bases = c.bases[max(0, next-basesAround):]
	tip := c.tip()
	all, damaged, err := b.stretches(ctx, c)
	if err != nil {
		return Stretch{}, err
	}
	for len(all) > 1 && !precedes(all[len(all)-1].Snapshots[0]) {
		all = all[:len(all)-1]
	}
	s := all[len(all)-1]
	covered := at.Revision <= s.Tip.Revision && (at.Revision != 0 || s.Tip.Index == tip)
	if !at.Time.IsZero() {
		covered, err = s.Outlasts(ctx, s.Manifest, at.Time)
	}
	if err != nil || covered {
		return s, err
	}
	why := "ends"
	if len(damaged) > 0 {
		why = fmt.Sprintf("has damaged objects %v, and breaks off", damaged)
	} else if s.Tip.Index < tip {
		why = "has a gap, which starts"
	}
	return Stretch{}, fmt.Errorf("that moment is %w: the backup %s at revision %d, written at %s. To do without any later writes, give --revision %[3]d",
		archive.ErrNotRetained, why, s.Tip.Revision, s.Written().UTC().Format(time.RFC3339))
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

func (b *Backup) stretches(ctx context.Context, c catalog) (all []Stretch, damaged []string, _ error) {
	if len(c.bases) == 0 {
		return nil, nil, ErrEmpty
	}
	given, err := b.noted(ctx, givenPrefix)
	if err != nil {
		return nil, nil, err
	}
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
				damaged = append(damaged, dataPrefix+run[i].Name)
				break
			}
			m.Chunks, m.Tip = chunks[:i+1], chunk.Last
		}
		for ; len(bases) > 0 && bases[0].At.Index <= m.Tip.Index; bases = bases[1:] {
			if bases[0] != origin {
				m.Snapshots = append(m.Snapshots, bases[0].Snapshot)
			}
		}
		h := head.Head{Cluster: b.Cluster, Counter: 1, Epoch: m.Tip.Epoch, Lease: b.Lease, Released: true, Manifest: m}
		h.SetReplicas(b.Replicas)
		h.Encryption = b.opts.Keys.Needed()
		ledger := head.Ledger{Family: b.Cluster, Next: given}
		made := map[string][]byte{"head": h.Encode(), "revisions": ledger.Encode()}
		all = append(all, Stretch{archive.New(view{b.bucket, made}, b.opts), m})
	}
	return all, slices.Compact(damaged), nil
}

// A view shows a backup's data under the names that it had in the source, beside some objects that are made up.
type view struct {
	backup bucket.Bucket
	made   map[string][]byte
}

var errReadOnly = fmt.Errorf("%w: it is a backup", errors.ErrUnsupported)

func (v view) Get(ctx context.Context, name string) ([]byte, string, error) {
	if data, ok := v.made[name]; ok {
		return data, name, nil
	}
	return v.backup.Get(ctx, dataPrefix+name)
}

func (v view) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return v.backup.GetRange(ctx, dataPrefix+name, offset, length)
}

func (v view) List(ctx context.Context, prefix string) ([]bucket.Object, error) {
	objects, err := v.backup.List(ctx, dataPrefix+prefix)
	for i := range objects {
		objects[i].Name = strings.TrimPrefix(objects[i].Name, dataPrefix)
	}
	return objects, err
}

func (view) Put(context.Context, string, []byte, bucket.Condition) (string, error) {
	return "", errReadOnly
}

func (view) Delete(context.Context, string) error { return errReadOnly }
