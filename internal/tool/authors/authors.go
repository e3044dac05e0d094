// Package authors reads from a bucket who changed each key, and why. It reads no large value.
package authors

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// User is empty for an expiry, which the cluster makes by itself, and if the change is Unattributed.
	User string
}

// Unattributed reports whether anybody may have asked for c: authentication was off, etcd made it, or v0.4.0 or earlier logged it.
func (c Change) Unattributed() bool { return c.User == "" && c.Cause != Expired }

// A Hole is a chunk that cannot be read.
type Hole struct {
	head.Chunk
	Damage error
}

func (h *Hole) Unwrap() error { return h.Damage }

func (h *Hole) Error() string {
	return fmt.Sprintf("the changes after revision %d, through %d, cannot be read: %v", h.After.Revision, h.Last.Revision, h.Damage)
}

// Walk passes yield each change under a prefix that m has within a span, and after an index, oldest first. etcd is SourceOf m.
// It goes on past damage, and then returns a Hole for each chunk that it could not read, the last first.
func Walk(ctx context.Context, a *archive.Archive, m head.Manifest, etcd store.Source, after entry.Index, prefix []byte, s Span, yield func(Change) error) error {
	ctx = archive.WithRestoreRetries(ctx)
	chunks, err := a.ChunksAfter(ctx, m, after)
	if err == nil {
		chunks, err = s.chunksOf(ctx, a, chunks)
	}
	if err != nil {
		return err
	}
	var holes []error
	if err := visit(ctx, a, chunks, func(e *entry.Entry) []Change {
		if e.Index <= after || s.follows(e.Revision, e.Stamp) || s.precedes(e.Revision, e.Stamp) {
			return nil
		}
		return changesOf(e, prefix, etcd)
	}, yield, func(c head.Chunk, damage error) error {
		if c.Last.Revision > c.After.Revision {
			holes = append(holes, &Hole{c, damage})
		}
		return nil
	}); err != nil {
		return err
	}
	slices.Reverse(holes)
	return errors.Join(holes...)
}

// visit reads many chunks at once, and passes yield what pick takes from their entries, in order. An entry does not outlast pick.
func visit[T any](ctx context.Context, a *archive.Archive, chunks []head.Chunk, pick func(*entry.Entry) []T, yield func(T) error, damaged func(head.Chunk, error) error) error {
	read := func(ctx context.Context, c head.Chunk) (func() error, error) {
		var picked []T
		err := a.VisitChunk(ctx, c, func(r entry.Record) { picked = append(picked, pick(r.Entry)...) })
		if archive.IsDamage(err) {
			return func() error { return damaged(c, err) }, nil
		}
		return func() error {
			for _, item := range picked {
				if err := yield(item); err != nil {
					return err
				}
			}
			return nil
		}, err
	}
	limits := ordered.Limits{Items: a.Options().Parallelism, Weight: a.Options().TransferBytes}
	return ordered.Run(ctx, limits, chunks, func(c head.Chunk) int64 { return c.Footer - c.Summary + c.KeysWeight }, read, func(pass func() error) error { return pass() })
}

func changesOf(e *entry.Entry, prefix []byte, etcd store.Source) (changes []Change) {
	var deletion Change // what all of e's have in common, once one is wanted
	for i := range e.Changes {
		kv := &e.Changes[i]
		if !bytes.HasPrefix(kv.Key, prefix) {
			continue
		}
		if deletion.Cause == "" {
			deletion = Change{Time: e.Stamp.Time().UTC(), Cause: causeOfDeletions(e)}
			if !etcd.Made(e.Revision) { // v0.5.0 put those down to whoever ran the import
				deletion.User = store.AuthorOf(e)
			}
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
	case requested, store.AuthorOf(e) != "":
		return Revoked
	}
	return Expired
}
