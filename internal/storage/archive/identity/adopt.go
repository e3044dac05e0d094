package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
)

// ErrRunning says that a bucket cannot be adopted, because its head moves.
var ErrRunning = errors.New("the head is still being written, so nothing was changed. If objects are still being copied here, stop the original and finish the copy. " +
	"If the cluster runs here, give every node the same bucket name and prefix; its leader mends its identity within about a minute")

// ErrOriginalInUse says that to adopt a copy would make two clusters of one, or leave writes behind.
var ErrOriginalInUse = errors.New("nothing was changed. To move the cluster, stop it and copy it again. " +
	"For a second cluster or an earlier state, use `cairn restore`. To give that original up, stop its nodes and delete it")

var errSameBucket = errors.New("it cannot be told from the bucket that is to be adopted")

// An Adoption is what Adopt has done.
type Adoption struct {
	Cluster uint64
	Adopted bool   // the bucket was a copy
	Closed  string // the original's location, if no node can start there now
}

// Adopt makes a copy the cluster's home, under a new identity. It first closes the original, so that a node which
// was left with the old URL starts no second cluster. If from is empty, it looks for the original in the copy's own store,
// and goes on if it cannot close one. Nothing changes in a bucket that is no copy.
func Adopt(ctx context.Context, a *archive.Archive, from string) (Adoption, error) {
	v, err := a.CheckedHead(ctx)
	switch {
	case head.IsLoss(err):
		return Adoption{}, fmt.Errorf("%w. %s. Then run this again", err, head.Remedy)
	case err != nil:
		return Adoption{}, err
	case v.Counter == 0:
		return Adoption{}, archive.ErrNoCluster
	}
	s, err := readIdentity(ctx, a, v.Cluster)
	done := Adoption{Cluster: v.Cluster, Adopted: errors.Is(err, ErrCopy)}
	original := from
	if done.Adopted {
		original, err = cmp.Or(from, homeInThisStore(a, s.Identity)), checkAtRest(ctx, a, v)
	}
	if err != nil {
		return Adoption{}, err
	}
	if original != "" {
		done.Closed, err = closeOriginal(ctx, a, original, &v.Head)
		if errors.Is(err, ErrOriginalInUse) || err != nil && from != "" {
			return Adoption{}, fmt.Errorf("the original, %s: %w", original, err)
		} else if err != nil {
			a.Options().Logger.Warn("cannot close the original", "url", original, "error", err)
		}
	}
	if !done.Adopted {
		return done, nil
	}
	if err := putIdentity(ctx, a, v.Cluster, newIdentity(), s); err != nil {
		return Adoption{}, err
	}
	_, err = Read(ctx, a, v.Cluster)
	return done, err
}

// homeInThisStore returns the URL of the home that a copy's identity names, by the copy's own endpoint, or "" if it names no other.
func homeInThisStore(a *archive.Archive, i head.Identity) string {
	home := cmp.Or(i.MovedTo, i.Location)
	if home == "" || home == location(a) {
		return ""
	}
	if _, parameters, has := strings.Cut(a.Options().URL, "?"); has {
		return home + "?" + parameters
	}
	return home
}

// closeOriginal has the bucket at url pass for a copy from now on, and returns its location. copied is a's head.
func closeOriginal(ctx context.Context, a *archive.Archive, url string, copied *head.Head) (string, error) {
	if a.Options().Open == nil {
		return "", errors.ErrUnsupported
	}
	if url == a.Options().URL {
		return "", errSameBucket
	}
	b, err := a.Options().Open(ctx, url)
	if err != nil {
		return "", err
	}
	original := archive.New(b, archive.Options{URL: url, WithoutData: true, Sleep: a.Options().Sleep})
	if err := checkLeftFor(ctx, original, copied); err != nil {
		return "", err
	}
	s, err := readIdentity(ctx, original, copied.Cluster)
	if s.MovedTo != "" && s.MovedTo != location(a) {
		return "", fmt.Errorf("the cluster has moved on to %s, which is now the original to give as --from, so %w", s.MovedTo, ErrOriginalInUse)
	}
	if errors.Is(err, ErrCopy) && (s.MovedTo != "" || location(original) != location(a)) {
		return location(original), nil
	}
	if own, failed := Read(ctx, a, copied.Cluster); errors.Is(err, ErrCopy) || failed == nil && own == s.ID && location(original) == location(a) {
		return "", errSameBucket
	} else if err != nil {
		return "", err
	}
	s.ID, s.MovedTo = cmp.Or(s.ID, newIdentity()), location(a)
	err = original.Retry(ctx, func() error {
		_, err := b.Put(ctx, identityName(copied.Cluster), s.Encode(), bucket.Condition{Absent: s.etag == "", ETag: s.etag})
		return err
	})
	if errors.Is(err, bucket.ErrConditionFailed) { // which may answer a repeat of a put that had landed
		if now, _ := getIdentity(ctx, original, copied.Cluster); now.Identity == s.Identity {
			err = nil
		} else {
			err = fmt.Errorf("its identity has just been changed, so %w", ErrOriginalInUse)
		}
	}
	if err != nil {
		return "", err
	}
	return location(original), nil
}

// checkLeftFor returns an error unless a has the cluster of a copy's head, at rest, and nothing that the copy lacks.
func checkLeftFor(ctx context.Context, a *archive.Archive, copied *head.Head) error {
	v, err := a.ExistingHead(ctx)
	if err != nil {
		return err
	}
	if v.Cluster != copied.Cluster {
		return fmt.Errorf("it holds another cluster, %x", v.Cluster)
	}
	if err := checkAtRest(ctx, a, v); errors.Is(err, ErrRunning) {
		return fmt.Errorf("the cluster still runs there, so %w", ErrOriginalInUse)
	} else if err != nil {
		return err
	}
	// A quorum that cannot reach the bucket confirms writes while its head stands still.
	if !v.Released && v.OutageLease() > 0 {
		return fmt.Errorf("the cluster has not stopped cleanly there, and may be confirming writes without the bucket, so %w", ErrOriginalInUse)
	}
	if cmp.Or(cmp.Compare(v.Tip.Revision, copied.Tip.Revision), cmp.Compare(v.Tip.Index, copied.Tip.Index)) > 0 {
		return fmt.Errorf("it has reached %v and the copy only %v, so %w", v.Tip, copied.Tip, ErrOriginalInUse)
	}
	return nil
}

// checkAtRest returns ErrRunning if a leader renews v's lease, as it does three times in each.
// A new identity would cut a running cluster's clients off from every node that restarts.
func checkAtRest(ctx context.Context, a *archive.Archive, v head.Version) error {
	if v.Released {
		return nil
	}
	if err := a.Options().Sleep(ctx, v.Lease/2); err != nil {
		return err
	}
	later, err := a.CurrentHead(ctx)
	if err == nil && later.Counter != v.Counter {
		return ErrRunning
	}
	return err
}
