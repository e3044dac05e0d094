// Package identity tells a cluster's own bucket from a copy of it, and makes a copy the cluster's home.
package identity

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// See head.Identity for how a copy is told. A prefix that was put back
// from a backup is a copy too. Nothing here touches the head or a node's record, so no evidence of a
// rollback is lost by adopting one.

// ErrCopy says that the cluster's objects are not those that it wrote, or not where it wrote them.
var ErrCopy = errors.New("this is a copy of the cluster's bucket, or was put back from one")

func identityName(cluster uint64) string {
	return objname.Folder(objname.IdentityPrefix, cluster) + "record"
}

// location leaves out the URL's parameters, since nodes may reach one bucket by different endpoints.
func location(a *archive.Archive) string {
	u, err := url.Parse(a.Options().URL)
	if err != nil {
		return "" // no backend opens such a URL
	}
	return u.Scheme + "://" + u.Host + "/" + strings.Trim(u.Path, "/")
}

// Read returns the cluster's identity, which is 0 if it has never had one, or ErrCopy.
func Read(ctx context.Context, a *archive.Archive, cluster uint64) (uint64, error) {
	s, err := readIdentity(ctx, a, cluster)
	return s.ID, err
}

// Ensure is Read, but gives one to a cluster that has never had any.
func Ensure(ctx context.Context, a *archive.Archive, cluster uint64) (uint64, error) {
	for {
		s, err := readIdentity(ctx, a, cluster)
		if err != nil {
			return 0, err
		}
		if s.ID != 0 {
			return s.ID, nil
		}
		if err := putIdentity(ctx, a, cluster, newIdentity(), s); err != nil {
			return 0, err
		}
	}
}

// Mend ties id to the bucket again, if that looks like a copy. The caller must know that it is none.
// An original that Adopt has closed stays closed.
func Mend(ctx context.Context, a *archive.Archive, cluster, id uint64) error {
	s, err := readIdentity(ctx, a, cluster)
	if errors.Is(err, ErrCopy) && s.MovedTo == "" || err == nil && s.ID == 0 {
		return putIdentity(ctx, a, cluster, id, s)
	}
	return err
}

func newIdentity() uint64 { return max(rand.Uint64(), 1) }

// A storedIdentity has no etag if the object is missing, and no ID if that is missing or damaged.
type storedIdentity struct {
	head.Identity
	etag string
}

// readIdentity returns what is stored, beside ErrCopy if that does not hold here.
func readIdentity(ctx context.Context, a *archive.Archive, cluster uint64) (storedIdentity, error) {
	s, err := getIdentity(ctx, a, cluster)
	if err == nil && s.ID == 0 {
		s, err = explainNoIdentity(ctx, a, cluster)
	}
	if err != nil || s.ID == 0 {
		return s, err
	}
	if s.MovedTo != "" {
		return s, fmt.Errorf("%w: the cluster has moved to %s", ErrCopy, s.MovedTo)
	}
	if s.Location != location(a) {
		return s, fmt.Errorf("%w: the cluster's home is %s", ErrCopy, s.Location)
	}
	switch modified, err := modified(ctx, a, s.Anchor); {
	case errors.Is(err, bucket.ErrNotFound):
		return s, fmt.Errorf("%w: %s is missing", ErrCopy, s.Anchor)
	case err == nil && !sameTime(modified.UnixMilli(), s.Modified):
		return s, fmt.Errorf("%w: %s was written at %s, but this store dates it %s", ErrCopy, s.Anchor,
			time.UnixMilli(s.Modified).UTC().Format(time.RFC3339Nano), modified.UTC().Format(time.RFC3339Nano))
	default:
		return s, err
	}
}

// sameTime compares milliseconds. Of two endpoints of one store, or two of its versions, one may list whole seconds.
func sameTime(x, y int64) bool { return x == y || min(x, y) == max(x, y)/1000*1000 }

func getIdentity(ctx context.Context, a *archive.Archive, cluster uint64) (s storedIdentity, err error) {
	var data []byte
	err = a.Retry(ctx, func() (err error) {
		data, s.etag, err = a.Bucket().Get(ctx, identityName(cluster))
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return storedIdentity{}, nil
	}
	if err != nil {
		return s, fmt.Errorf("read %s: %w", identityName(cluster), err)
	}
	if s.Identity, err = head.DecodeIdentity(data); err != nil || s.ID == 0 {
		return s, fmt.Errorf("%w: %s is damaged", ErrCopy, identityName(cluster))
	}
	return s, nil
}

// explainNoIdentity follows a read that found none. The nodes' records tell a cluster that never had one from a copy that left it out.
func explainNoIdentity(ctx context.Context, a *archive.Archive, cluster uint64) (storedIdentity, error) {
	records, err := a.CurrentNodes(ctx, cluster)
	if err != nil || !slices.ContainsFunc(records, func(n head.Node) bool { return n.Identity != 0 }) {
		return storedIdentity{}, err
	}
	s, err := getIdentity(ctx, a, cluster) // that node may have made it a moment ago
	if err == nil && s.ID == 0 {
		err = fmt.Errorf("%w: %s is missing", ErrCopy, identityName(cluster))
	}
	return s, err
}

// putIdentity writes a new anchor, and then a record that names it, unless the record is no longer old.
// Of racing callers one succeeds and none fails, so they must read the result.
func putIdentity(ctx context.Context, a *archive.Archive, cluster, id uint64, old storedIdentity) error {
	// A failed condition may be the answer to a repeat of a put that had landed.
	put := func(name string, data []byte, over string) error {
		err := a.Retry(ctx, func() error {
			_, err := a.Bucket().Put(ctx, name, data, bucket.Condition{Absent: over == "", ETag: over})
			return err
		})
		if err != nil && !errors.Is(err, bucket.ErrConditionFailed) {
			return fmt.Errorf("put %s: %w", name, err)
		}
		return nil
	}
	anchor := fmt.Sprintf("%sanchor.%016x", objname.Folder(objname.IdentityPrefix, cluster), rand.Uint64())
	// Without the condition, a repeat that lands late would give it another time.
	if err := put(anchor, []byte("Cairn tells this bucket from a copy by this object's time. Do not rewrite it.\n"), ""); err != nil {
		return err
	}
	modified, err := modified(ctx, a, anchor)
	if err != nil {
		return err
	}
	next := head.Identity{ID: id, Location: location(a), Anchor: anchor, Modified: modified.UnixMilli()}
	if err := put(identityName(cluster), next.Encode(), old.etag); err != nil {
		return err
	}
	current, err := getIdentity(ctx, a, cluster)
	if err != nil {
		return err
	}
	for _, unused := range []string{old.Anchor, anchor} {
		if unused != "" && unused != current.Anchor {
			_ = a.Bucket().Delete(ctx, unused) // one that stays does no harm
		}
	}
	return nil
}

// modified returns the time that the store gave an object.
func modified(ctx context.Context, a *archive.Archive, name string) (time.Time, error) {
	listed, err := a.List(ctx, name)
	if err == nil && (len(listed) == 0 || listed[0].Name != name) {
		err = bucket.ErrNotFound
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("list %s: %w", name, err)
	}
	return listed[0].Modified, nil
}
