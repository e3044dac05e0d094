// Package roster reads and writes the nodes' records in the bucket. An archive has one Roster.
package roster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// This file reads the nodes' records. A takeover waits for all of them, and there is one for every
// name that the cluster has ever had. So the archive keeps each with its ETag, and reads again only
// those that a listing shows to have changed. That usually leaves one request, the listing.

const (
	// recordAttempts is how often one call tries a record. Among a thousand some always fail.
	recordAttempts = 5
	// The last few that it cannot do without get recordRounds of those attempts, which outlast the wait for a read at one a second.
	recordRounds = 4
	fewRecords   = 2
	// recordPause lies between those. A bucket that throttles thus gets to allow the read that is owed.
	// If the call failed instead, the next one's listing would use that read up.
	recordPause = 125 * time.Millisecond
	// A running node writes its record every minute. One that is older than another by
	// staleRecordAge has nothing new to tell, and may be done without if it cannot be read.
	staleRecordAge = time.Hour
)

// Config is what a Roster needs of the archive that it is part of.
type Config struct {
	Bucket bucket.Bucket
	Logger *slog.Logger
	// Parallelism bounds the requests that one call has in flight. With 1, none starts a goroutine.
	Parallelism int
	// Sleep pauses between attempts.
	Sleep func(context.Context, time.Duration) error
	// ReadHead makes one attempt to read the head.
	ReadHead func(context.Context) (head.Version, error)
	// CheckTraced fails if a mark must not be put in this bucket.
	CheckTraced func(context.Context, head.Mark) error
}

// A Roster is the nodes' records in one bucket. It is safe for concurrent use.
type Roster struct {
	config Config

	badRecords sync.Map // the names that have been logged
	recordTags sync.Map // the ETag that each record is believed to have, or "" for none
	records    recordCache
}

// New makes no request.
func New(c Config) *Roster { return &Roster{config: c} }

// A recordCache has the last version seen of each record. None is used unless a listing has just shown its ETag.
type recordCache struct {
	mu       sync.Mutex                  // guards versions
	versions map[string]head.NodeVersion // by object name
}

func (c *recordCache) all() map[string]head.NodeVersion {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.versions)
}

// NoteNode takes in a version of a record, which then need not be read.
func (a *Roster) NoteNode(v head.NodeVersion) {
	c := &a.records
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.versions == nil {
		c.versions = map[string]head.NodeVersion{}
	}
	c.versions[objname.Node(v.Seen.Cluster, v.Name)] = v
}

// NotedNode returns the version of a record that was last put, read or noted, or else the zero one.
func (a *Roster) NotedNode(cluster uint64, name string) head.NodeVersion {
	c := &a.records
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.versions[objname.Node(cluster, name)]
}

// noteOwnNode takes in a record that has landed, and reports whether the next one will be put over it.
func (a *Roster) noteOwnNode(v head.NodeVersion) bool {
	if known, _ := a.recordTags.Load(objname.Node(v.Seen.Cluster, v.Name)); known != v.ETag {
		return false
	}
	a.NoteNode(v)
	return true
}

// FindNode returns one attempt to see whether a record given to ReplaceNode has landed, though
// that has yet to say so. If it has not, the attempt returns the zero version.
func (a *Roster) FindNode(n head.Node) (attempt func(context.Context) (head.NodeVersion, error)) {
	name := objname.Node(n.Seen.Cluster, n.Name)
	over, _ := a.recordTags.Load(name)
	return func(ctx context.Context) (head.NodeVersion, error) {
		data, etag, err := a.config.Bucket.Get(ctx, name)
		v := head.NodeVersion{Node: n, ETag: etag}
		if err == nil && bytes.Equal(data, n.Encode()) && a.recordTags.CompareAndSwap(name, over, etag) && a.noteOwnNode(v) {
			return v, nil
		}
		return head.NodeVersion{}, err
	}
}

// ReadNodes returns the nodes' records, sorted by name, but for those that are damaged.
// With an error, it returns those that it did read.
func (a *Roster) ReadNodes(ctx context.Context, cluster uint64) ([]head.Node, error) {
	return a.readNodes(ctx, cluster, "", func(time.Time) bool { return true })
}

// ReadNodesBeyond is ReadNodes for a node that may go on from h, and so does without no record that could tell of
// a later head. Waiting makes no record stale: only a leader that serves does. It leaves out the node called except.
func (a *Roster) ReadNodesBeyond(ctx context.Context, h *head.Head, except string) ([]head.Node, error) {
	served := max(h.Flushed, h.Index.Wall)
	for _, c := range h.Chunks {
		served = max(served, c.Wall)
	}
	return a.readNodes(ctx, h.Cluster, except, func(written time.Time) bool { return time.UnixMilli(served).Sub(written) > staleRecordAge })
}

func (a *Roster) readNodes(ctx context.Context, cluster uint64, except string, dispensable func(written time.Time) bool) ([]head.Node, error) {
	prefix := objname.Folder(objname.NodesPrefix, cluster)
	before := a.records.all() // a version that is noted meanwhile may be newer than the one listed
	listed, err := a.config.Bucket.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", prefix, err)
	}
	var (
		after   = a.records.all()
		nodes   []head.Node
		changed []string
		newest  time.Time
	)
	for _, o := range listed {
		switch name := o.Name[len(prefix):]; {
		case name == "" || name == except:
		case o.ETag != "" && o.ETag == after[o.Name].ETag:
			nodes = append(nodes, after[o.Name].Node)
		case o.ETag != "" && o.ETag == before[o.Name].ETag:
			nodes = append(nodes, before[o.Name].Node)
		default:
			changed = append(changed, name)
		}
		if o.Modified.After(newest) {
			newest = o.Modified
		}
	}
	read, failed := a.readEachNode(ctx, cluster, changed)
	for _, o := range listed {
		if name := o.Name[len(prefix):]; failed[name] != nil && ctx.Err() == nil && newest.Sub(o.Modified) > staleRecordAge && dispensable(o.Modified) {
			a.passOverRecord(o.Name, failed[name])
			delete(failed, name)
		}
	}
	nodes = append(nodes, read...)
	for round := 1; round < recordRounds && 0 < len(failed) && len(failed) <= fewRecords && ctx.Err() == nil; round++ {
		read, failed = a.readEachNode(ctx, cluster, slices.Sorted(maps.Keys(failed)))
		nodes = append(nodes, read...)
	}
	slices.SortFunc(nodes, func(x, y head.Node) int { return cmp.Compare(x.Name, y.Name) })
	if len(failed) > 0 {
		return nodes, failed[slices.Min(slices.Collect(maps.Keys(failed)))]
	}
	return nodes, nil
}

// readEachNode reads the named records side by side. It passes over those that are missing or damaged.
func (a *Roster) readEachNode(ctx context.Context, cluster uint64, names []string) (nodes []head.Node, failed map[string]error) {
	type answer struct {
		name string
		node head.Node
		err  error
	}
	// If more fail than this, the bucket is down or throttles, and the caller should pause.
	failuresMax := fewRecords + len(names)/10
	for attempt := 1; ; attempt++ {
		failed = map[string]error{}
		_ = ordered.Run(ctx, ordered.Limits{Items: a.config.Parallelism}, names, nil, func(ctx context.Context, name string) (answer, error) {
			node, err := a.ReadNode(ctx, cluster, name)
			return answer{name, node, err}, nil
		}, func(r answer) error {
			switch object := objname.Node(cluster, r.name); {
			case r.err == nil:
				nodes = append(nodes, r.node)
			case errors.Is(r.err, bucket.ErrNotFound):
			// Records have one format, so any other is damage.
			case errors.Is(r.err, codec.ErrCorrupt) || errors.Is(r.err, codec.ErrUnknownVersion):
				a.passOverRecord(object, codec.ErrCorrupt)
			default:
				failed[r.name] = fmt.Errorf("read %s: %w", object, r.err)
			}
			return nil
		})
		if len(failed) == 0 || len(failed) > failuresMax || attempt == recordAttempts || a.config.Sleep(ctx, recordPause) != nil {
			return nodes, failed
		}
		names = slices.Sorted(maps.Keys(failed))
	}
}

func (a *Roster) passOverRecord(object string, cause error) {
	if _, said := a.badRecords.LoadOrStore(object, true); !said {
		a.config.Logger.Error("doing without a node's record that cannot be read; a running node writes its own again, and any other may be deleted", "object", object, "error", cause)
	}
}

// ReadNode makes one attempt to read a node's record.
func (a *Roster) ReadNode(ctx context.Context, cluster uint64, name string) (head.Node, error) {
	data, etag, err := a.config.Bucket.Get(ctx, objname.Node(cluster, name))
	if err != nil {
		return head.Node{}, err
	}
	a.recordTags.LoadOrStore(objname.Node(cluster, name), etag) // for a node's first put; later, a slow answer would mislead
	n, err := head.DecodeNode(data)
	if err != nil {
		return head.Node{}, err
	}
	if n.Name != name || n.Seen.Cluster != cluster {
		return head.Node{}, fmt.Errorf("%w: %s is the record of %q in cluster %x", codec.ErrCorrupt, objname.Node(cluster, name), n.Name, n.Seen.Cluster)
	}
	a.NoteNode(head.NodeVersion{Node: n, ETag: etag})
	return n, nil
}
