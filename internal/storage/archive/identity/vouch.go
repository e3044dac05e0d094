package identity

import (
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// Vouch is Read for one who takes a head that stands still for the cluster's newest. That needs
// an endpoint which is known to lead to the cluster's own store. Unlike Admit it writes nothing.
func Vouch(ctx context.Context, a *archive.Archive, cluster uint64) error {
	s, err := readIdentity(ctx, a, cluster)
	if err != nil || s.ID == 0 || s.knows(a) || s.takesAnyEndpoint() {
		return err
	}
	return fmt.Errorf("%w, since no node has used this endpoint. Use a node's, or have `cairn adopt` admit this one", errNewEndpoint)
}

// IsNewEndpoint reports whether err says that nothing but the endpoint casts doubt on a bucket.
func IsNewEndpoint(err error) bool { return errors.Is(err, errNewEndpoint) }
