package undo

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/tool/authors"
)

// A user's writes to a key are taken back only where the history shows what the key would be without them: all its changes
// since the first of them are that user's. Any other key that may bear one is named, and the undo fails.
// journal/1361-an-undo-that-does-not-guess.md has the reasons.

// A trail is what has become of one key since the moment.
type trail struct {
	before, now *entry.KeyValue // nil if the key did not exist; before is as the user's first write found it
	// doubted says that before may be the user's own work, since it is older than the history and nobody has chosen the moment.
	doubted   bool
	touched   bool            // by the user
	usersLast bool            // the last change is the user's
	overtaken *authors.Change // the first change of another's since the user's first
	unknown   *authors.Change // the last change that may be anybody's
}

func (t *trail) add(c authors.Change, user string) {
	if t.now = c.KeyValue; c.Deleted() {
		t.now = nil
	}
	// An expiry completes the put that named the lease.
	switch t.usersLast = c.User == user || t.usersLast && c.Cause == authors.Expired; {
	case c.Unattributed():
		t.unknown = &c
	case t.usersLast:
		t.touched = true
	case !t.touched, knownToBeSame(t.before, t.now) && (t.overtaken == nil || t.now == nil): // as after an earlier undo
		t.doubted = t.doubted && mayBeSameValue(t.before, t.now)
		t.before, t.touched, t.overtaken = t.now, false, nil
	case t.overtaken == nil:
		t.overtaken = &c
	}
}

// findUsersChanges plans to take back the user's writes since a moment, and returns the head up to which it has looked.
func (p *Plan) findUsersChanges(ctx context.Context, at archive.RestorePoint) (head.Version, error) {
	v, err := p.source.ExistingHead(ctx)
	if err != nil {
		return v, err
	}
	etcd, err := authors.SourceOf(ctx, p.source.Archive, v.Manifest)
	if err != nil {
		return v, err
	}
	if etcd.Importing() {
		return v, errors.New("the cluster is still following etcd, which does not tell who made a write")
	}
	chosen := at != (archive.RestorePoint{})
	if !chosen {
		at.Revision = max(v.Floor.Revision, etcd.SwitchedAt, entry.Origin.Revision)
	}
	m := v.Manifest
	if v, err = p.loadPast(ctx, at); archive.IsDamage(err) && !chosen { // it may be in the first chunk
		return v, cmp.Or(wayRound(m, authors.Walk(ctx, p.source.Archive, m, etcd, m.Floor.Index, []byte(p.prefix), authors.Span{}, func(authors.Change) error { return nil })), err)
	} else if err != nil {
		return v, err
	}
	if !chosen && p.past.Revision() == etcd.SwitchedAt {
		p.start = ", the switch from etcd"
	} else if !chosen {
		p.start = ", where the history starts"
	}
	return v, p.traceUser(ctx, v.Manifest, etcd, chosen)
}

// traceUser goes through the history from p.past to m's tip. Each change tests that its key is still as that leaves it.
func (p *Plan) traceUser(ctx context.Context, m head.Manifest, etcd store.Source, chosen bool) error {
	trails, wrote := map[string]*trail{}, false
	err := authors.Walk(ctx, p.source.Archive, m, etcd, p.past.Position().Index, []byte(p.prefix), authors.Span{}, func(c authors.Change) error {
		t := trails[string(c.Key)]
		if t == nil {
			t = &trail{before: p.past.Get(c.Key)}
			t.doubted = !chosen && t.before != nil && !etcd.Made(t.before.ModRevision)
			trails[string(c.Key)] = t
		}
		t.add(c, p.user)
		wrote = wrote || c.User == p.user
		return nil
	})
	if err != nil {
		return wayRound(m, err)
	}
	for _, key := range slices.Sorted(maps.Keys(trails)) {
		if err := p.judge(ctx, []byte(key), trails[key], m.Tip.Revision); err != nil {
			return err
		}
	}
	if !wrote && len(p.leftOut) == 0 {
		return fmt.Errorf("the history has no write of %q under %q after revision %d: `cairn log` shows who has written", p.user, p.prefix, p.past.Revision())
	}
	return nil
}

// wayRound adds to a Hole the first moment from which the history can be read.
func wayRound(m head.Manifest, err error) error {
	hole, ok := errors.AsType[*authors.Hole](err)
	if !ok {
		return err
	}
	if i := slices.IndexFunc(m.Snapshots, func(s head.Snapshot) bool { return s.At.Index >= hole.Last.Index }); i >= 0 {
		return fmt.Errorf("%w. To take back only the later writes, give --revision %d", hole, m.Snapshots[i].At.Revision)
	}
	return fmt.Errorf("%w. The later writes can be taken back, with --revision, once the cluster has taken a snapshot", hole)
}

// judge plans a key's change, or names it, unless it is as it should be.
func (p *Plan) judge(ctx context.Context, key []byte, t *trail, knownThrough int64) error {
	switch {
	case t.unknown != nil:
		p.leftOut = append(p.leftOut, omission{key, "nobody knows who changed it" + when(t.unknown)})
		p.knownAfter = max(p.knownAfter, t.unknown.ModRevision)
	case !t.touched:
	case t.overtaken != nil:
		return p.judgeOvertaken(ctx, key, t)
	case t.doubted:
		p.leftOut = append(p.leftOut, omission{key, "its earlier value is older than the history, and may be that user's too"})
		p.knownAfter = max(p.knownAfter, p.past.Revision())
	case knownToBeSame(t.before, t.now):
	case t.now == nil:
		p.changes = append(p.changes, change{key: key, past: t.before, missingAt: knownThrough})
	default:
		p.changes = append(p.changes, change{key: key, past: t.before, seen: t.now.ModRevision})
	}
	return nil
}

// judgeOvertaken names a key, unless an earlier undo may have put its large value back. Only reading both can tell.
func (p *Plan) judgeOvertaken(ctx context.Context, key []byte, t *trail) error {
	why := fmt.Sprintf("changed since by %q%s", t.overtaken.User, when(t.overtaken))
	if t.overtaken.KeyValue == t.now && mayBeSameValue(t.before, t.now) {
		now, err := p.get(ctx, string(key))
		if err != nil {
			return err
		}
		if len(now.Kvs) == 1 && alike(t.before, now.Kvs[0]) {
			p.changes = append(p.changes, change{key: key, past: t.before, twin: new(sha256.Sum256(now.Kvs[0].Value)), unlessTwin: why})
			return nil
		}
	}
	p.leftOut = append(p.leftOut, omission{key, why})
	return nil
}

func when(c *authors.Change) string {
	return fmt.Sprintf(" (%s at revision %d)", c.Cause, c.ModRevision)
}

// Incomplete fails if some of the user's writes may stay, whatever Apply does.
func (p *Plan) Incomplete() error {
	if p.user == "" || len(p.leftOut) == 0 {
		return nil
	}
	way := "`cairn log` shows who changed them"
	if p.knownAfter != 0 {
		way += fmt.Sprintf(". If that user's bad writes all came after revision %d, give --revision %[1]d", p.knownAfter)
	}
	return fmt.Errorf("%d keys that are named above were left alone, and may bear writes of %q: %s", len(p.leftOut), p.user, way)
}

// mayBeSameValue goes by the checksums of large values.
func mayBeSameValue(a, b *entry.KeyValue) bool {
	switch {
	case a == nil || b == nil || a.Value.Len() != b.Value.Len():
		return false
	case a.Value.Large() && b.Value.Large():
		return a.ValueID().Sum == b.ValueID().Sum
	}
	return bytes.Equal(a.Value.Bytes(), b.Value.Bytes())
}

// knownToBeSame is false for large values, whose checksums a client can choose.
func knownToBeSame(a, b *entry.KeyValue) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Lease == b.Lease && !a.Value.Large() && mayBeSameValue(a, b)
}
