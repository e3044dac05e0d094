package undo

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/tool/authors"
)

// A trail is what has become of one key since the moment.
type trail struct {
	last    authors.Change
	before  *entry.KeyValue // the last version, or deletion, that was not the user's; nil if the key did not exist
	touched bool            // by the user
}

// traceUser finds the changes that take back a user's writes, in the history from p.past through m's tip. A key goes back to
// what it was before the user's last unbroken run of writes to it. Each change tests that the key is still as that run left it.
func (p *Plan) traceUser(ctx context.Context, m head.Manifest) error {
	trails := map[string]*trail{}
	err := authors.Walk(ctx, p.source.Archive, m, p.past.Position().Index, []byte(p.prefix), authors.Span{}, func(c authors.Change) error {
		t := trails[string(c.Key)]
		if t == nil {
			t = &trail{before: p.past.Get(c.Key)}
			trails[string(c.Key)] = t
		}
		if t.last = c; c.User == p.user {
			t.touched = true
		} else {
			t.before = c.KeyValue
		}
		return nil
	})
	for _, key := range slices.Sorted(maps.Keys(trails)) {
		switch t := trails[key]; {
		case !t.touched:
		case t.last.User != p.user:
			p.leftOut = append(p.leftOut, omission{t.last.Key, t.whyChanged()})
		default:
			p.takeBack(t, m.Tip.Revision)
		}
	}
	return err
}

func (t *trail) whyChanged() string {
	if t.last.User == "" {
		return fmt.Sprintf("changed since (%s at revision %d)", t.last.Cause, t.last.ModRevision)
	}
	return fmt.Sprintf("changed since by %q (%s at revision %d)", t.last.User, t.last.Cause, t.last.ModRevision)
}

func (p *Plan) takeBack(t *trail, knownThrough int64) {
	c, now := change{key: t.last.Key, past: t.before, seen: t.last.ModRevision}, t.last.KeyValue
	if c.past != nil && c.past.Deleted() {
		c.past = nil
	}
	if now.Deleted() {
		now, c.seen, c.missingAt = nil, 0, knownThrough
	}
	if !knownToBeSame(c.past, now) {
		p.changes = append(p.changes, c)
	}
}

// knownToBeSame is false for large values, whose checksums a client can choose.
func knownToBeSame(a, b *entry.KeyValue) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Lease == b.Lease && !a.Value.Large() && !b.Value.Large() && bytes.Equal(a.Value.Bytes(), b.Value.Bytes())
}
