package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file tells a bucket that has lost its newest head from one that is sound or
// was never used. The evidence is always gathered before the head is read, so a
// cluster that moves on meanwhile raises no alarm.

// ErrWrongBucket says that a data directory has a history which was not made in this bucket.
var ErrWrongBucket = errors.New("the data directory does not belong to this bucket")

// CheckedHead returns the head, or the zero Version if no cluster has left anything
// in the bucket. It returns a head.Loss, beside what it found, if the head is older
// than the rest of the bucket shows that it has been, or than one of the marks, which
// are a data directory's. Marks of another cluster than the head's are passed over.
func (a *Archive) CheckedHead(ctx context.Context, marks ...head.Mark) (head.Version, error) {
	v, err := a.CurrentHead(ctx)
	if err == nil && v.Counter == 0 {
		v, err = a.explainNoHead(ctx, marks)
	} else if errors.Is(err, head.Damaged) {
		clusters, listErr := a.Clusters(ctx)
		if len(clusters) == 1 {
			listErr = a.CheckFormat(ctx, clusters[0], marks...)
		}
		err = cmp.Or(listErr, err)
	}
	if err != nil || v.Counter == 0 {
		return v, err
	}
	var (
		e Evidence
		c head.Chunk
	)
	reads := []func(context.Context) error{func(ctx context.Context) (err error) { e, err = a.GatherEvidence(ctx, v.Cluster); return err }}
	if v.Counter > 1 { // a backup makes up a first head for each of its stretches, beside the later ones' chunks
		reads = append(reads, func(ctx context.Context) (err error) {
			c, err = a.successorsChunk(ctx, &v.Head, []entry.Index{0, 1})
			return err
		})
	}
	if _, err := collect(ctx, a, reads, func(ctx context.Context, read func(context.Context) error) (any, error) { return nil, read(ctx) }); err != nil {
		return head.Version{}, err
	}
	stored := e.Marks()
	if c.Last.Index != 0 { // no head may ever have named it, so the mark has no index
		stored = append(stored, StoredMark{head.Mark{Cluster: v.Cluster, Epoch: c.Last.Epoch, Tip: entry.Position{Revision: c.Last.Revision}}, objname.Chunk(c)})
	}
	if v, err = a.CurrentHead(ctx); err != nil {
		return v, err
	}
	for _, k := range stored {
		if err := k.Check(&v.Head); err != nil {
			return v, fmt.Errorf("%w, according to %s", err, k.Object)
		}
	}
	if err := a.checkIndexesEnd(ctx, e.indexes, v.Tip); err != nil {
		return v, err
	}
	if v.Counter > 1 { // as above
		if last, err := a.findIndexBeyond(ctx, e.indexes, &v.Head); err != nil {
			return v, err
		} else if last.Index != 0 {
			return v, fmt.Errorf("%w: it reaches revision %d, but an index shows that a later head reached revision %d", head.RolledBack, v.Tip.Revision, last.Revision)
		}
	}
	for _, k := range marks {
		if err := checkDisk(k, &v.Head); err != nil {
			return v, err
		}
	}
	return v, nil
}

// checkDisk checks a head, against which the bucket itself holds no evidence. A copy of
// the bucket has the same cluster id, but no holder has led both. And a holder writes
// its record as it begins to lead. So a disk that is ahead of the head shows a rollback
// only if it is known to have followed the head's own holder. Otherwise it may have run
// on a copy, and a log that it saved here would stop every node from starting.
func checkDisk(k head.Mark, h *head.Head) error {
	err := k.Check(h)
	switch {
	case err == nil || k.Cluster != h.Cluster:
		return nil
	case k.SameLeader(h):
		return err
	}
	return fmt.Errorf("%w: it holds a history of epoch %d of which the bucket has no trace, and nothing has been changed. "+
		"Keep the directory. If it last ran on a copy of the bucket, start this node with another, empty one. If the whole bucket was put back, see docs/operate/recovery.md",
		ErrWrongBucket, k.Epoch)
}

// checkTraced is checkDisk for a process that was running all along, and is about to put its mark in the bucket.
// If the whole bucket was put back and its head rebuilt meanwhile, that mark would stop every node from starting.
// A rebuild that was undone is another matter: the cluster went on here, and its records speak against that head.
func (a *Archive) checkTraced(ctx context.Context, k head.Mark) error {
	v, err := a.ReadHead(ctx)
	if err == nil && v.Surveyed != 0 && v.Recovered > k.Epoch && k.Epoch > v.SurveyedEpoch && k.Written <= v.Surveyed && k.Check(&v.Head) != nil {
		if _, err = a.CheckedHead(ctx); err == nil {
			return fmt.Errorf("%w: the head was rebuilt without a trace of this node's epoch, %d. It follows once another node has taken over. "+
				"To keep its writes instead, move the head out of the prefix, and run `cairn recover` again", ErrWrongBucket, k.Epoch)
		}
	}
	if head.IsLoss(err) {
		return nil
	}
	return err
}

// CheckLineage returns ErrWrongBucket if h's history is shown not to pass through one of a data
// directory's marks. A copy of the bucket that has got further than the disk passes CheckedHead.
func (a *Archive) CheckLineage(ctx context.Context, h *head.Head, marks ...head.Mark) error {
	if slices.ContainsFunc(marks, func(k head.Mark) bool { return k.SameLeader(h) }) {
		return nil
	}
	for _, k := range marks {
		if k.Cluster != h.Cluster || h.Recovered > k.Epoch {
			continue
		}
		switch kinship, err := a.Kinship(ctx, h.Manifest, k.Tip); {
		case err != nil:
			return err
		case kinship == OffHistory:
			return fmt.Errorf("%w: their histories differ by revision %d, and nothing has been changed. "+
				"Check --bucket: either it names a copy, or this node last ran on one. See docs/operate/recovery.md", ErrWrongBucket, k.Tip.Revision)
		}
	}
	return nil
}

// HasHistory reports whether h's history is shown to have each position that has an index.
func (a *Archive) HasHistory(ctx context.Context, h *head.Head, all []entry.Position) (bool, error) {
	for _, p := range all {
		if p.Index == 0 {
			continue
		}
		if kinship, err := a.Kinship(ctx, h.Manifest, p); err != nil || kinship != OnHistory {
			return false, err
		}
	}
	return true, nil
}

// Evidence is what takes few requests to read, however long the history is.
type Evidence struct {
	Records []head.Node
	Logs    []head.SavedLog
	indexes []bucket.Object
}

// GatherEvidence reads what the bucket shows of how far a cluster has come, apart from its head.
func (a *Archive) GatherEvidence(ctx context.Context, cluster uint64) (e Evidence, err error) {
	_, err = collect(ctx, a, []func() error{
		func() (err error) { e.Records, err = a.CurrentNodes(ctx, cluster); return err },
		func() (err error) { e.Logs, err = a.SavedLogs(ctx, cluster); return err },
		func() (err error) {
			e.indexes, err = a.List(ctx, objname.Folder(objname.IndexesPrefix, cluster))
			return err
		},
	}, func(_ context.Context, read func() error) (any, error) { return nil, read() })
	return e, err
}

// A StoredMark is a mark, and the object that holds it.
type StoredMark struct {
	head.Mark
	Object string
}

// Marks returns those of the records and the logs.
func (e *Evidence) Marks() (marks []StoredMark) {
	for _, n := range e.Records {
		marks = append(marks, StoredMark{n.Seen, objname.Node(n.Seen.Cluster, n.Name)})
	}
	for _, l := range e.Logs {
		marks = append(marks, StoredMark{l.Seen, SavedLogName(l)})
	}
	return marks
}

// nodesHoldData reports whether some node may have writes that no object has. A
// small cluster without voters keeps them all inside its head until it stops.
func (e *Evidence) nodesHoldData() bool {
	return len(e.Logs) > 0 || slices.ContainsFunc(e.Records, func(n head.Node) bool { return !n.Left || n.Holds.Compare(n.Seen.Tip) > 0 })
}

// Clusters returns the ids of those that have any object in the bucket, in order.
func (a *Archive) Clusters(ctx context.Context) (clusters []uint64, err error) {
	lists, err := collect(ctx, a, []string{objname.NodesPrefix, objname.LogsPrefix, objname.ChunksPrefix, objname.IndexesPrefix, objname.SnapshotsPrefix}, a.List)
	if err != nil {
		return nil, err
	}
	var unknown string
	for _, o := range slices.Concat(lists...) {
		if cluster, ok := objname.ClusterOf(o.Name); ok {
			clusters = append(clusters, cluster)
		} else if objname.RangePattern.MatchString(o.Name) { // any other name is a stranger's, and is left alone
			unknown = o.Name
		}
	}
	if len(clusters) == 0 && unknown != "" {
		return nil, fmt.Errorf("%w: there is no head, and this build makes no such name as %s. %s", codec.ErrUnknownVersion, unknown, codec.Migration)
	}
	slices.Sort(clusters)
	return slices.Compact(clusters), nil
}

// explainNoHead follows a read that found no head. It returns one that has appeared since.
func (a *Archive) explainNoHead(ctx context.Context, marks []head.Mark) (head.Version, error) {
	clusters, err := a.Clusters(ctx)
	if err != nil {
		return head.Version{}, err
	}
	if len(clusters) == 1 { // or else the operator has yet to say which is meant
		if err := a.CheckFormat(ctx, clusters[0], marks...); err != nil {
			return head.Version{}, err
		}
	}
	var loss error
	for _, cluster := range clusters {
		e, err := a.GatherEvidence(ctx, cluster)
		if err != nil {
			return head.Version{}, err
		}
		objects, err := a.ListData(ctx, cluster)
		switch {
		case err != nil:
			return head.Version{}, err
		case len(objects) == 0 && !e.nodesHoldData():
		case e.NeverRan(objects):
			loss = cmp.Or(loss, ErrUnfinished)
		default:
			loss = fmt.Errorf("%w, yet cluster %x has lived here: there are %d data objects and %d nodes' records", head.Missing, cluster, len(objects), len(e.Records))
		}
	}
	// The objects may be those of a cluster that was founded a moment ago.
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

// ErrUnfinished is the head.Loss of a prefix in which no node has left any trace.
var ErrUnfinished = fmt.Errorf("%w, and the objects are those of a `cairn import` or `cairn restore`: if that was interrupted, run it again", head.Missing)

// NeverRan reports whether a cluster has left nothing but what Found writes.
func (e *Evidence) NeverRan(objects []DataObject) bool {
	return len(e.Records) == 0 && len(e.Logs) == 0 && onlyBootstrapObjects(objects)
}

// onlyBootstrapObjects reports whether the objects are all such as Found writes: a snapshot
// with serial 0, which no keeper uses, and the chunks after it of the same epoch, which no node ever holds.
func onlyBootstrapObjects(objects []DataObject) bool {
	return !slices.ContainsFunc(objects, func(o DataObject) bool {
		switch o.Kind {
		case objname.SnapshotsPrefix:
			return o.Serial != 0
		case objname.ChunksPrefix:
			return o.Last > 1 && !slices.ContainsFunc(objects, func(s DataObject) bool {
				return s.Kind == objname.SnapshotsPrefix && s.Writer == o.Writer && s.Last < o.First
			})
		}
		return true
	})
}

// checkIndexesEnd returns a head.Loss if an index goes on from tip. This needs no node to remember anything.
func (a *Archive) checkIndexesEnd(ctx context.Context, indexes []bucket.Object, tip entry.Position) error {
	name, last, err := a.findIndexAfter(ctx, indexes, tip)
	if name == "" {
		return err
	}
	return fmt.Errorf("%w: it reaches revision %d, but %s shows that a later head reached revision %d", head.RolledBack, tip.Revision, name, last.Revision)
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

// readUnnamed reads a whole object that no head vouches for, so that its being
// missing or corrupt is not reported as damage.
func (a *Archive) readUnnamed(ctx context.Context, name string) ([]section, error) {
	data, err := a.getWithRetries(ctx, name)
	if err != nil {
		return nil, err
	}
	return splitSections(a.opts.Keys, name, 0, data)
}

func (a *Archive) getWithRetries(ctx context.Context, name string) (data []byte, err error) {
	err = a.Retry(ctx, func() (err error) {
		data, _, err = a.bucket.Get(ctx, name)
		return err
	})
	return data, err
}
