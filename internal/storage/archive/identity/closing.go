package identity

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// closingName is of an object that says where the cluster went from the home with that identity.
// No earlier copy has that name, so it outlasts one that is written over the head and the record.
func closingName(cluster, id uint64) string {
	return fmt.Sprintf("%smoved.%016x", objname.Folder(objname.IdentityPrefix, cluster), id)
}

// readClosing returns the zero Move if there is none.
func readClosing(ctx context.Context, a *archive.Archive, cluster, id uint64) (m head.Move, err error) {
	err = a.Retry(ctx, func() error {
		data, _, err := a.Bucket().Get(ctx, closingName(cluster, id))
		_ = json.Unmarshal(data, &m) // one that is damaged shows nothing
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return m, nil
	}
	return m, err
}

func putClosing(ctx context.Context, a *archive.Archive, cluster, id uint64, m head.Move) error {
	data, _ := json.Marshal(m) // which has nothing that could fail
	return putOver(ctx, a, closingName(cluster, id), data, "")
}

// CheckOpen returns ErrMoved if a, whose head is h, is an original that has been closed. A copy of one is not.
func CheckOpen(ctx context.Context, a *archive.Archive, h *head.Head) error {
	s, err := getIdentity(ctx, a, h.Cluster)
	to := cmp.Or(h.Moved.To, s.MovedTo) // an earlier release closed only the identity
	if to == "" {
		if errors.Is(err, ErrCopy) { // a damaged identity keeps nobody from reading
			return nil
		}
		return err
	}
	if err == nil && s.ID != 0 && (s.Location != location(a) || !s.knows(a) && errors.Is(s.checkAnchor(ctx, a), ErrCopy)) {
		return nil
	}
	return fmt.Errorf("%w to %s", ErrMoved, to)
}
