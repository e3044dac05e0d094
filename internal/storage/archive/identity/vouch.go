package identity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// Vouch is Read for one who takes a head that stands still for the cluster's newest. That needs
// an endpoint which is known to lead to the cluster's own store. Unlike Admit it writes nothing.
func Vouch(ctx context.Context, a *archive.Archive, cluster uint64) error {
	s, err := readByAnyPath(ctx, a, cluster)
	if err != nil || s.ID == 0 || s.knows(a) || s.takesAnyEndpoint() {
		return err
	}
	return fmt.Errorf("%w, since no node has used this endpoint. Use a node's, or have `cairn adopt` admit this one", errNewEndpoint)
}

// IsNewEndpoint reports whether err says that nothing but the endpoint casts doubt on a bucket.
func IsNewEndpoint(err error) bool { return errors.Is(err, errNewEndpoint) }

// readByAnyPath is readIdentity for one who only reads, and so may reach the home's directory through a link or at another mount.
// No node may: if its link were turned to a copy, it would confirm writes there while others did so at home.
func readByAnyPath(ctx context.Context, a *archive.Archive, cluster uint64) (storedIdentity, error) {
	s, err := readIdentity(ctx, a, cluster)
	if errors.Is(err, ErrCopy) && !errors.Is(err, ErrMoved) && s.ID != 0 && (s.isSameDirectory(a) || sameDirectory(s.Location, location(a))) {
		err = s.checkAnchor(ctx, a)
	}
	return s, err
}

func sameDirectory(x, y string) bool {
	stat := func(location string) (info os.FileInfo) {
		if path, isLocal := strings.CutPrefix(location, "file://"); isLocal {
			info, _ = os.Stat(path) // one that is not found is the same as no other
		}
		return info
	}
	return os.SameFile(stat(x), stat(y))
}
