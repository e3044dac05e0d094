// Package authors reads from a bucket who changed each key, and why. It reads no large value.
package authors

import (
	"bytes"
	"context"
	"time"

	"github.com/cairn-kv/cairn/internal/base/ordered"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// A Cause is why a key changed.
type Cause string

// The causes. The last two delete the keys of a lease.
const (
	Put     Cause = "put"
	Delete  Cause = "delete"
	Revoked Cause = "lease-revoked"
	Expired Cause = "lease-expired"
)

// A Change is one version of a key, or its deletion.
type Change struct {
	*entry.KeyValue
	Time  time.Time // by the leader's clock
	Cause Cause
	// User is empty if authentication was off, if the cluster acted by itself, or if v0.4.0 or earlier logged the change.
	User string
}

// A Bound is one end of a Span: a revision, a time, or neither. It is part of the span.
type Bound = archive.RestorePoint

// A Span is a part of the history.
type Span struct{ Since, Until Bound }

func (s Span) begunBy(revision, wall int64) bool {
	return revision >= s.Since.Revision && (s.Since.Time.IsZero() || wall >= s.Since.Time.UnixMilli())
}

func (s Span) endedBy(revision, wall int64) bool {
	return s.Until.Revision != 0 && revision > s.Until.Revision || !s.Until.Time.IsZero() && wall > s.Until.Time.UnixMilli()
}

// chunksOf leaves out those whose ends show that they lie outside s.
func (s Span) chunksOf(all []head.Chunk) []head.Chunk {
	for len(all) > 0 && !s.begunBy(all[0].Last.Revision, all[0].Wall) {
		all = all[1:]
	}
	for n := len(all); n > 1 && s.endedBy(all[n-2].Last.Revision, all[n-2].Wall); n-- {
		all = all[:n-1]
	}
	return all
}

// Walk passes yield each change under a prefix that m has within a span, and after an index, oldest first.
func Walk(ctx context.Context, a *archive.Archive, m head.Manifest, after entry.Index, prefix []byte, s Span, yield func(Change) error) error {
	ctx = archive.WithRestoreRetries(ctx)
	chunks, err := a.ChunksAfter(ctx, m, after)
	if err != nil {
		return err
	}
	read := func(ctx context.Context, c head.Chunk) (changes []Change, _ error) {
		err := a.VisitChunk(ctx, c, func(r entry.Record) {
			if r.Index > after && s.begunBy(r.Revision, r.Wall) && !s.endedBy(r.Revision, r.Wall) {
				changes = appendChanges(changes, r.Entry, prefix)
			}
		})
		return changes, err
	}
	limits := ordered.Limits{Items: a.Options().Parallelism, Weight: a.Options().TransferBytes}
	return ordered.Run(ctx, limits, s.chunksOf(chunks), func(c head.Chunk) int64 { return c.Footer - c.Summary + c.KeysWeight }, read, func(changes []Change) error {
		for _, c := range changes {
			if err := yield(c); err != nil {
				return err
			}
		}
		return nil
	})
}

func appendChanges(changes []Change, e *entry.Entry, prefix []byte) []Change {
	var deletion Change // what all of e's have in common, once one is wanted
	for i := range e.Changes {
		kv := &e.Changes[i]
		if !bytes.HasPrefix(kv.Key, prefix) {
			continue
		}
		if deletion.Cause == "" {
			deletion = Change{Time: e.Stamp.Time().UTC(), Cause: causeOfDeletions(e), User: store.AuthorOf(e)}
		}
		c := deletion
		if c.KeyValue = kv.Unloaded(); !kv.Deleted() {
			c.Cause = Put
		}
		changes = append(changes, c)
	}
	return changes
}

// causeOfDeletions goes by the receipt, which only a request has, since v0.4.0 logged an expiry as it did a revocation.
func causeOfDeletions(e *entry.Entry) Cause {
	ended, _ := store.LeasesEndedBy(e) // what fails to decode ends none
	switch _, _, requested := store.DedupRecordOf(e); {
	case len(ended) == 0:
		return Delete
	case requested:
		return Revoked
	}
	return Expired
}
