package identity

import (
	"context"
	"errors"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// Verify returns an [archive.DamageError] if the record is missing or damaged, or its anchor is missing.
// A whole copy passes, and so does a closed original, which needs neither.
func Verify(ctx context.Context, a *archive.Archive, cluster uint64) error {
	for suspect := ""; ; {
		s, err := readIdentity(ctx, a, cluster)
		switch {
		case errors.Is(err, ErrMoved):
			return nil
		case !errors.Is(err, ErrCopy):
			return err
		case s.etag == "":
			return &archive.DamageError{Object: objname.Identity(cluster), Err: bucket.ErrNotFound}
		case s.ID == 0:
			return &archive.DamageError{Object: objname.Identity(cluster), Err: codec.ErrCorrupt}
		}
		if _, err := modified(ctx, a, s.Anchor); !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if s.Anchor == suspect {
			return &archive.DamageError{Object: s.Anchor, Err: bucket.ErrNotFound}
		}
		suspect = s.Anchor // which may just have been replaced
	}
}
