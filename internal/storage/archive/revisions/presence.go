package revisions

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A restore may change nothing in its source but the ledger. So a ledger that has been deleted would look like
// that of a cluster from which nothing was restored, if a cluster did not have one from the start, and its identity did not say so.

// Begin puts a ledger that has given out nothing, unless there is one.
func Begin(ctx context.Context, a *archive.Archive) error {
	err := a.Retry(ctx, func() error {
		_, err := a.Bucket().Put(ctx, objname.Ledger, (&head.Ledger{Next: 1}).Encode(), bucket.Condition{Absent: true})
		return err
	})
	if err != nil && !errors.Is(err, bucket.ErrConditionFailed) {
		return fmt.Errorf("write the ledger of revisions: %w", err)
	}
	return nil
}

// wasBegun reports whether the cluster's identity says that it has a ledger. One that is missing or damaged says nothing.
func wasBegun(ctx context.Context, a *archive.Archive, cluster uint64) (begun bool, _ error) {
	err := a.Retry(ctx, func() error {
		data, _, err := a.Bucket().Get(ctx, objname.Identity(cluster))
		identity, _ := head.DecodeIdentity(data)
		begun = identity.HasLedger
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return false, nil
	}
	return begun, err
}

// pastLost is for one who has found no ledger, and is about to begin another. If one has been lost, it returns a revision beyond
// what that is likely to have given out: the cluster's own block, the gap after it, and as much again for restores.
func pastLost(ctx context.Context, a *archive.Archive) int64 {
	if v, err := a.ReadHead(ctx); err == nil {
		if begun, _ := wasBegun(ctx, a, v.Cluster); begun {
			a.Options().Logger.Warn("the ledger of revisions has been lost, and is begun again; "+byChance, "object", objname.Ledger)
			return v.Tip.Revision + 3*largeBlock
		}
	}
	return 0
}

// Verify returns an [archive.DamageError] if the cluster's ledger is damaged, or has been deleted.
func Verify(ctx context.Context, a *archive.Archive, cluster uint64) error {
	begun, err := wasBegun(ctx, a, cluster) // first, since the ledger is put before that is said
	if err != nil {
		return err
	}
	switch l, etag, err := readLedger(ctx, a, a.Bucket()); {
	case err != nil:
		return err
	case etag != "" && l.Next == 0: // as none is stored
		return &archive.DamageError{Object: objname.Ledger, Err: codec.ErrCorrupt}
	case etag == "" && begun:
		return &archive.DamageError{Object: objname.Ledger, Err: bucket.ErrNotFound}
	}
	return nil
}
