// Package undo puts the keys under a prefix back as they were, by ordinary writes to the running cluster.
package undo

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/reach"
	"github.com/cairn-kv/cairn/internal/storage/archive/spool"
)

const (
	// CallTimeout bounds each call to the cluster. It outlasts any failover.
	CallTimeout = 30 * time.Second
	// pageKeys is halved for as long as a node has no room for a page.
	pageKeys = 500
)

// A change puts one key back.
type change struct {
	key  []byte
	past *entry.KeyValue // nil if the key did not exist
	seen int64           // its ModRevision when the plan was made, or 0 if it did not exist
	// missingAt is the revision at which it did not exist, if so.
	missingAt int64
	// twin is the hash of a large value that it has now, if only reading the past one can tell the two apart.
	twin *[sha256.Size]byte
	// unlessTwin, if set, is why it is left out if they differ.
	unlessTwin string
}

// lease returns the id of the one that the key had, or 0.
func (c change) lease() int64 {
	if c.past == nil {
		return 0
	}
	return c.past.Lease
}

func (c change) verb() string {
	switch {
	case c.past == nil:
		return "delete"
	case c.seen == 0:
		return "create"
	}
	return "update"
}

// An omission is a key that a plan leaves out.
type omission struct {
	key []byte
	why string
}

// A Source has the past.
type Source struct {
	*archive.Archive
	IsBackup bool // so it never reaches the present
}

// A Plan is what an undo will do. Close it.
type Plan struct {
	live    *clientv3.Client
	prefix  string
	user    string // whose writes alone are taken back, if any
	past    *store.State
	start   string // what that moment is, if nobody has chosen it
	values  *spool.File
	deleted *deletions
	changes []change // in the order of their keys
	leftOut []omission
	// knownAfter is the first moment that would spare the keys which are left out for want of an author, if any are.
	knownAfter int64

	source     Source
	leases     map[int64]leaseFate
	leasesRead entry.Index // the last entry that has been searched for their ends
}

// NewPlan compares the prefix at a moment with the present. It reads every value that it will need, and changes nothing.
// The client must be bound to the archive's cluster.
// Unless user is empty, the plan has only that user's writes. A moment that is zero stands for the start of the history,
// or for the switch from etcd if that is later.
func NewPlan(ctx context.Context, source Source, live *clientv3.Client, prefix, user string, at archive.RestorePoint) (*Plan, error) {
	if user != "" && source.IsBackup {
		return nil, errors.New("--by needs the cluster's own bucket, since a backup may lack the user's last writes")
	}
	a := source.Archive
	v, err := a.ExistingHead(ctx)
	if err != nil {
		return nil, err
	}
	p := &Plan{live: live, prefix: prefix, user: user, source: source}
	now, err := p.get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	switch {
	case err != nil:
		return nil, err
	case at.Revision > now.Header.Revision:
		return nil, fmt.Errorf("revision %d is in the future: the cluster is at %d", at.Revision, now.Header.Revision)
	case at.Revision > v.Tip.Revision, user != "" && now.Header.Revision > v.Tip.Revision:
		if err := reach.Present(ctx, a); err != nil {
			return nil, err
		}
	}
	if user != "" {
		v, err = p.findUsersChanges(ctx, at)
	} else if v, err = p.loadPast(ctx, at); err == nil {
		err = p.compare(ctx, prefix)
	}
	if err != nil {
		return nil, err
	}
	var wanted []*entry.KeyValue
	for _, c := range p.changes {
		if c.past != nil {
			wanted = append(wanted, c.past)
		}
	}
	p.deleted = watchDeletions(ctx, live, prefix, p.changes)
	if p.values, err = spool.Values(ctx, a, v.Manifest, wanted); err != nil {
		p.deleted.stop()
		return nil, err
	}
	if err = p.leaveOutTwins(ctx); err == nil {
		err = p.judgeLeases(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Plan) loadPast(ctx context.Context, at archive.RestorePoint) (v head.Version, err error) {
	if p.past, v, err = p.source.ConfirmedAt(ctx, at); err == nil && p.past.Source().Importing() && !at.Time.IsZero() {
		err = errors.New("that time is before the switch from etcd, and etcd records no times: give --revision")
	}
	return v, err
}

func (p *Plan) get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	response, err := p.live.Get(ctx, key, options...)
	if err != nil {
		return nil, fmt.Errorf("read from %v: %w", p.live.Endpoints(), err)
	}
	return response, nil
}

// compare finds the changes. Its pages need not be of one revision, since each change tests its own key.
func (p *Plan) compare(ctx context.Context, prefix string) error {
	var past []*entry.KeyValue
	_ = p.past.Ascend(entry.KeyRange{Start: []byte(prefix)}, func(kv *entry.KeyValue) bool { // a State never fails
		within := bytes.HasPrefix(kv.Key, []byte(prefix))
		if within {
			past = append(past, kv)
		}
		return within
	})
	var revision int64 // of the last page
	createBefore := func(key []byte) {
		for ; len(past) > 0 && (key == nil || bytes.Compare(past[0].Key, key) < 0); past = past[1:] {
			p.changes = append(p.changes, change{key: past[0].Key, past: past[0], missingAt: revision})
		}
	}
	for from, limit, more := max(prefix, "\x00"), int64(pageKeys), true; more; {
		page, err := p.get(ctx, from, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(limit))
		if status.Code(err) == codes.ResourceExhausted && limit > 1 {
			limit /= 2
			continue
		} else if err != nil {
			return err
		}
		revision = page.Header.Revision
		for _, kv := range page.Kvs {
			createBefore(kv.Key)
			c := change{key: kv.Key, seen: kv.ModRevision}
			if len(past) > 0 && bytes.Equal(past[0].Key, kv.Key) {
				c.past, past = past[0], past[1:]
			}
			if !alike(c.past, kv) {
				p.changes = append(p.changes, c)
			} else if c.past.Value.Large() && c.past.ModRevision != kv.ModRevision {
				c.twin = new(sha256.Sum256(kv.Value))
				p.changes = append(p.changes, c)
			}
			from = string(kv.Key) + "\x00"
		}
		more = page.More
	}
	createBefore(nil)
	return nil
}

// alike goes by the checksum of a large value, which a client can choose.
func alike(past *entry.KeyValue, now *mvccpb.KeyValue) bool {
	switch {
	case past == nil || past.Lease != now.Lease:
		return false
	case past.Value.Large():
		return past.ValueID().MatchesPlain(now.Value)
	}
	return bytes.Equal(past.Value.Bytes(), now.Value)
}

// leaveOutTwins drops the changes whose large values are the same already.
func (p *Plan) leaveOutTwins(ctx context.Context) error {
	kept := p.changes[:0]
	for _, c := range p.changes {
		if c.twin != nil {
			value, err := p.pastValue(ctx, c)
			if err != nil {
				return err
			}
			if sha256.Sum256(value) == *c.twin {
				continue
			}
			if c.unlessTwin != "" {
				p.leftOut = append(p.leftOut, omission{c.key, c.unlessTwin})
				continue
			}
		}
		kept = append(kept, c)
	}
	p.changes = kept
	return nil
}

func (p *Plan) pastValue(ctx context.Context, c change) ([]byte, error) {
	loaded := []*entry.KeyValue{c.past}
	if err := p.values.Load(ctx, loaded, nil); err != nil {
		return nil, err
	}
	return loaded[0].Value.Plain()
}

// obstacle says why a change is not to be sent, if that is known.
func (p *Plan) obstacle(c change) string {
	switch {
	case p.deleted.again[string(c.key)]:
		return "changed meanwhile"
	case p.leases[c.lease()] == leaseEnded:
		return "without its lease"
	case p.leases[c.lease()] == leaseUnknown:
		return "its lease may have been granted anew in history that --bucket lacks"
	}
	return ""
}

// Changes returns how many keys Apply would write, or name as it fails.
func (p *Plan) Changes() int { return len(p.changes) }

// Show lists the keys. It leaves out their values, which may be secrets.
func (p *Plan) Show(out io.Writer) error {
	w, counts := bufio.NewWriter(out), map[string]int{}
	for _, c := range p.changes {
		if why := p.obstacle(c); why != "" {
			counts["leave"]++
			fmt.Fprintf(w, "leave  %q: %s\n", c.key, why)
			continue
		}
		counts[c.verb()]++
		fmt.Fprintf(w, "%s %q\n", c.verb(), c.key)
	}
	for _, o := range p.leftOut {
		fmt.Fprintf(w, "leave  %q: %s\n", o.key, o.why)
	}
	if p.user != "" {
		fmt.Fprintf(w, "The writes of %q after revision %d%s", p.user, p.past.Revision(), p.start)
	} else {
		fmt.Fprintf(w, "Back to revision %d, as of %s", p.past.Revision(), p.past.Stamp().Time().UTC().Format(time.RFC3339))
	}
	fmt.Fprintf(w, ": %d to create, %d to update, %d to delete, and %d left out.\n", counts["create"], counts["update"], counts["delete"], counts["leave"]+len(p.leftOut))
	return w.Flush()
}

// Close ends the watch, and frees the values.
func (p *Plan) Close() error {
	p.deleted.stop()
	return p.values.Close()
}
