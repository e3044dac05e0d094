// Package reach proves that a bucket holds every write that its cluster had confirmed by some time.
//
// A head shows that by a later entry, or by the time at which its leader last had nothing more. Both stay true in
// a copy. A head without voters also speaks for all the time since, but only in the cluster's home.
package reach

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/identity"
)

// Time returns once a is shown to have all that was confirmed by then. If it is not, that is archive.ErrNotRetained.
func Time(ctx context.Context, a *archive.Archive, then time.Time) error {
	return a.AwaitTime(ctx, then, homeOf(a))
}

// Present is Time for the moment of the call, whatever the leader's clock says.
func Present(ctx context.Context, a *archive.Archive) error { return a.AwaitPresent(ctx, homeOf(a)) }

func homeOf(a *archive.Archive) archive.HomeCheck {
	return func(ctx context.Context, h *head.Head) error { return CheckHome(ctx, a, h) }
}

// CheckHome fails unless h, which has been read from a, is the head by which its cluster confirms writes.
func CheckHome(ctx context.Context, a *archive.Archive, h *head.Head) error {
	err := identity.Vouch(ctx, a, h.Cluster)
	if errors.Is(err, identity.ErrCopy) {
		return fmt.Errorf("later writes are %w, which ends at revision %d: %w", archive.ErrNotRetained, h.Tip.Revision, err)
	}
	return err
}
