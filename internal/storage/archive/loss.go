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
)

// This file detects that a bucket has lost its newest head, as opposed to being healthy or
// unused. It looks for evidence of a head later than the one in the bucket. The evidence is
// always gathered before the head is read, so a cluster that makes progress meanwhile is not
// mistaken for one that was rolled back.

// ErrWrongBucket says that a data directory has a history which was not made in this bucket.
var ErrWrongBucket = errors.New("the data directory does not belong to this bucket")

// CheckedHead returns the head, or the zero Version if no cluster has left anything in the
// bucket. It returns a head.Loss, along with the head that it found, if other objects in the
// bucket or one of the marks prove that there was a later head. The marks come from a node's
// data directory. Those of a different cluster than the head's are ignored.
func (a *Archive) CheckedHead(ctx context.Context, marks ...head.Mark) (head.Version, error) {
	// A node that restarts knows its cluster, and saves a round trip by not asking the head first.
	// If anything is amiss, the long way finds the error that explains it best.
	if i := slices.IndexFunc(marks, func(k head.Mark) bool { return k.Cluster != 0 }); i >= 0 {
		if v, err := a.checkedHeadOf(ctx, marks[i].Cluster, marks); err == nil && v.Cluster == marks[i].Cluster {
			return v, nil
		}
	}
	v, err := a.CurrentHead(ctx)
	if err == nil && v.Counter == 0 {
		v, err = a.explainNoHead(ctx, marks)
	}
	if err != nil || v.Counter == 0 {
		return v, err
	}
	return a.checkedHeadOf(ctx, v.Cluster, marks)
}

// checkedHeadOf gathers the evidence that a cluster has left, and then reads the head and checks it.
func (a *Archive) checkedHeadOf(ctx context.Context, cluster uint64, marks []head.Mark) (head.Version, error) {
	e, err := a.gatherEvidence(ctx, cluster)
	if err != nil {
		return head.Version{}, err
	}
	v, err := a.CurrentHead(ctx)
	if err != nil {
		return v, err
	}
	for _, k := range e.marks() {
		if err := k.Check(&v.Head); err != nil {
			return v, fmt.Errorf("%w, according to %s", err, k.object)
		}
	}
	if err := a.checkIndexesEnd(ctx, e.indexes, v.Tip); err != nil {
		return v, err
	}
	for _, k := range marks {
		if err := checkDisk(k, &v.Head); err != nil {
			return v, err
		}
	}
	return v, nil
}

// checkDisk compares a data directory's mark with a head that the rest of the bucket does not
// contradict.
//
// A disk that is ahead of the head means either that the head was rolled back, or that the
// disk last ran on a copy of the bucket, which has the same cluster id. Only a mark that names
// the head's own holder and epoch proves a rollback, because no holder has led both the bucket
// and a copy. Any later holder here would have written its node record when it began to lead,
// and the caller found none. So every other case returns ErrWrongBucket. Reporting a loss
// would make the node save its log here, which would stop every node from starting.
func checkDisk(k head.Mark, h *head.Head) error {
	err := k.Check(h)
	switch {
	case err == nil || k.Cluster != h.Cluster:
		return nil
	case k.Counter != 0 && k.Epoch == h.Epoch && k.Holder == h.Holder:
		return err
	}
	return fmt.Errorf("%w: it holds a history of epoch %d of which the bucket has no trace, and nothing has been changed. "+
		"If it last ran on a copy of the bucket, start this node with an empty one. If .spill files were removed from it, put them back, or else empty it. "+
		"If the whole bucket was put back, see docs/operate/recovery.md",
		ErrWrongBucket, k.Epoch)
}

// evidence holds the objects that can prove that a later head existed. Reading them takes few
// requests, however long the history is.
type evidence struct {
	records []head.Node
	logs    []head.SavedLog
	indexes []bucket.Object
}

func (a *Archive) gatherEvidence(ctx context.Context, cluster uint64) (e evidence, err error) {
	_, err = collect(ctx, a, []func() error{
		func() (err error) {
			e.records, err = a.CurrentNodes(ctx, cluster)
			return err
		},
		func() (err error) {
			e.logs, err = a.SavedLogs(ctx, cluster)
			return err
		},
		func() (err error) {
			e.indexes, err = a.list(ctx, folder(indexesPrefix, cluster))
			return err
		},
	}, func(_ context.Context, read func() error) (any, error) { return nil, read() })
	return e, err
}

// A storedMark is a mark, and the object that holds it.
type storedMark struct {
	head.Mark
	object string
}

func (e *evidence) marks() (marks []storedMark) {
	for _, n := range e.records {
		marks = append(marks, storedMark{n.Seen, NodeName(n.Seen.Cluster, n.Name)})
	}
	for _, l := range e.logs {
		marks = append(marks, storedMark{l.Seen, savedLogName(l)})
	}
	return marks
}

// nodesHoldData reports whether there may be writes that are in no chunk or snapshot. A small
// cluster without voters keeps all of its writes inline in the head until it stops cleanly.
func (e *evidence) nodesHoldData() bool {
	return len(e.logs) > 0 || slices.ContainsFunc(e.records, func(n head.Node) bool { return !n.Left })
}

// Clusters returns the sorted ids of the clusters that have any object in the bucket.
func (a *Archive) Clusters(ctx context.Context) (clusters []uint64, err error) {
	lists, err := collect(ctx, a, []string{nodesPrefix, logsPrefix, chunksPrefix, indexesPrefix, snapshotsPrefix}, a.list)
	if err != nil {
		return nil, err
	}
	var unknown string
	for _, o := range slices.Concat(lists...) {
		if cluster, ok := clusterOf(o.Name); ok {
			clusters = append(clusters, cluster)
		} else if !strings.HasSuffix(o.Name, "/") { // some tools make such objects to stand for folders
			unknown = o.Name
		}
	}
	if len(clusters) == 0 && unknown != "" {
		return nil, fmt.Errorf("%w: there is no head, and this build makes no such name as %s. %s", codec.ErrUnknownVersion, unknown, codec.Migration)
	}
	slices.Sort(clusters)
	return slices.Compact(clusters), nil
}

// explainNoHead is called after a read has found no head. It returns an error if the bucket or
// the marks show that there should be one. If a head has appeared meanwhile, it returns that
// head.
func (a *Archive) explainNoHead(ctx context.Context, marks []head.Mark) (head.Version, error) {
	clusters, err := a.Clusters(ctx)
	if err != nil {
		return head.Version{}, err
	}
	var loss error
	for _, cluster := range clusters {
		e, err := a.gatherEvidence(ctx, cluster)
		if err != nil {
			return head.Version{}, err
		}
		objects, err := a.listData(ctx, cluster)
		switch {
		case err != nil:
			return head.Version{}, err
		case len(objects) == 0 && !e.nodesHoldData(): // this cluster never held any data
		case len(e.records) == 0 && len(e.logs) == 0 && onlyBootstrapObjects(objects):
			loss = cmp.Or(loss, errBootstrapUnfinished)
		default:
			loss = fmt.Errorf("%w, yet cluster %x has lived here: there are %d data objects and %d nodes' records", head.Missing, cluster, len(objects), len(e.records))
		}
	}
	// The objects may belong to a cluster that was created after the first read of the head.
	if v, err := a.CurrentHead(ctx); err != nil || v.Counter != 0 {
		return v, err
	}
	for _, k := range marks {
		if k.Cluster != 0 && (loss == nil || !slices.Contains(clusters, k.Cluster)) {
			return head.Version{}, fmt.Errorf("%w: the head is missing, and so are all data objects of its cluster, %x; check the URL", ErrWrongBucket, k.Cluster)
		}
	}
	return head.Version{}, loss
}

var errBootstrapUnfinished = fmt.Errorf("%w, and the objects are those of a `cairn import` or `cairn restore`: if that was interrupted, run it again", head.Missing)

// onlyBootstrapObjects reports whether Bootstrap could have written all of the objects. It
// writes a snapshot with serial 0, which no Maintainer uses, and a chunk with the one entry
// that follows the snapshot.
func onlyBootstrapObjects(objects []dataObject) bool {
	return !slices.ContainsFunc(objects, func(o dataObject) bool {
		switch o.kind {
		case snapshotsPrefix:
			return o.serial != 0
		case chunksPrefix:
			return o.first != o.last || o.first > 1 && !slices.ContainsFunc(objects, func(s dataObject) bool {
				return s.kind == snapshotsPrefix && s.writer == o.writer && s.last+1 == o.first
			})
		}
		return true
	})
}

// checkIndexesEnd returns a head.Loss if an index lists a chunk that follows tip. A leader
// indexes only chunks that a head has named, so this detects a rollback even if no node
// remembers the later head.
func (a *Archive) checkIndexesEnd(ctx context.Context, indexes []bucket.Object, tip entry.Position) error {
	for _, o := range indexes {
		l, ours := parseName(o.Name)
		if !ours || l.first > tip.Index+1 || l.last <= tip.Index {
			continue
		}
		t, err := a.readIndexTable(ctx, o.Name)
		switch {
		case errors.Is(err, codec.ErrCorrupt), errors.Is(err, bucket.ErrNotFound):
		case err != nil:
			return err
		case l.writer != t.chunks[len(t.chunks)-1].Last.Epoch: // not written by a leader: an interrupted recovery may have left it
		case slices.ContainsFunc(t.chunks, func(c layout) bool { return c.After == tip }):
			return fmt.Errorf("%w: it reaches revision %d, but %s shows that a later head reached revision %d",
				head.RolledBack, tip.Revision, o.Name, t.chunks[len(t.chunks)-1].Last.Revision)
		}
	}
	return nil
}

func (a *Archive) readIndexTable(ctx context.Context, name string) (*table, error) {
	sections, err := a.readUnnamed(ctx, name)
	if err != nil {
		return nil, err
	}
	raw, err := sections[0].unpack(nil)
	if err != nil {
		return nil, err
	}
	return decodeIndexTable(raw)
}

// readUnnamed reads a whole object that the head may not name. If the object is missing or
// corrupt, that is not reported as damage.
func (a *Archive) readUnnamed(ctx context.Context, name string) ([]section, error) {
	data, err := a.getWithRetries(ctx, name)
	if err != nil {
		return nil, err
	}
	return splitSections(name, 0, data)
}
