// Package identity tells a cluster's own bucket from a copy of it, and makes a copy the cluster's home.
//
// These copies cannot be told from the home:
//
//   - An exact clone at an endpoint that the cluster has used, or at any endpoint if no leader has noted one. So is a
//     directory on a cloned machine, or on a file system that copies or lacks the time of creation, as on macOS.
//   - An exact clone of a running or crashed cluster, together with its nodes' data directories, if those cannot reach the original.
//   - A store that is replicated both ways, with names and times, while the replication keeps up.
//   - A copy that was made under v0.2.0, which counts as adopted.
//   - A copy that takes the bucket's place under a running node, and has the newest head that the node knows of.
package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// See head.Identity for how a copy is told. A prefix that was put back from a backup is a copy too.
// Nothing here touches a node's record or lowers the head, so no evidence of a rollback is lost by adopting one.

var (
	// ErrCopy says that the cluster's objects are not those that it wrote, or not where it wrote them.
	ErrCopy = errors.New("this is a copy of the cluster's bucket, or was put back from one")
	// ErrMoved says that Adopt has closed this bucket, or the one that it is a copy of. It is also an ErrCopy.
	ErrMoved error = notHome("the cluster has moved")
)

// A notHome is an ErrCopy in other words.
type notHome string

func (e notHome) Error() string { return string(e) }
func (e notHome) Unwrap() error { return ErrCopy }

// location leaves out the URL's parameters, since nodes may reach one bucket by different endpoints.
func location(a *archive.Archive) string { return locationOf(a.Options().URL) }

func locationOf(bucketURL string) string {
	u, err := url.Parse(bucketURL)
	if err != nil {
		return "" // no backend opens such a URL
	}
	return u.Scheme + "://" + u.Host + "/" + strings.Trim(u.Path, "/")
}

// urlOf returns a URL whose location that is.
func urlOf(location string) string {
	scheme, rest, _ := strings.Cut(location, "://")
	host, path, _ := strings.Cut(rest, "/")
	return (&url.URL{Scheme: scheme, Host: host, Path: "/" + path}).String()
}

// Read returns the cluster's identity, which is 0 if it has never had one, or ErrCopy if the bucket is not its home.
// Unlike Admit it takes any endpoint.
func Read(ctx context.Context, a *archive.Archive, cluster uint64) (uint64, error) {
	s, err := readIdentity(ctx, a, cluster)
	return s.ID, err
}

// Lineage is Read for a backup. It returns the identities from which the cluster has come by moves that lost nothing, and then its own.
func Lineage(ctx context.Context, a *archive.Archive, cluster uint64) ([]uint64, error) {
	s, err := readByAnyPath(ctx, a, cluster)
	return append(s.Former, s.ID), err
}

// Stored returns the identity that the bucket has, whether or not it holds there. It is 0 if that is missing or damaged.
func Stored(ctx context.Context, a *archive.Archive, cluster uint64) (uint64, error) {
	s, err := getIdentity(ctx, a, cluster)
	if errors.Is(err, ErrCopy) {
		return 0, nil
	}
	return s.ID, err
}

// Ensure is Read, but gives one to a cluster that has never had any. The caller vouches for its endpoint, which is noted.
func Ensure(ctx context.Context, a *archive.Archive, cluster uint64) (uint64, error) {
	for {
		s, err := readIdentity(ctx, a, cluster)
		switch {
		case err != nil:
		case s.knows(a):
			return s.ID, nil
		case s.ID == 0:
			err = putIdentity(ctx, a, cluster, head.Identity{ID: newIdentity()}, s)
		default:
			err = putRecord(ctx, a, cluster, s.withEndpoint(a, s.Identity), s)
		}
		if err != nil {
			return 0, err
		}
	}
}

// Mend ties id to the bucket again, if that looks like a copy. The caller must know that it is none.
// An original that Adopt has closed stays closed.
func Mend(ctx context.Context, a *archive.Archive, cluster, id uint64) error {
	s, err := readIdentity(ctx, a, cluster)
	if s.MovedTo == location(a) && s.ID != id && s.head.Moved == (head.Move{}) {
		// A job has copied the closing of the last home here, with its ledger. Its endpoints are not this home's.
		if err := revisions.Reclaim(ctx, a, func(url string) bool { return locationOf(url) == s.MovedTo }); err != nil {
			return err
		}
		return putIdentity(ctx, a, cluster, head.Identity{ID: id}, s)
	}
	if errors.Is(err, ErrCopy) && !errors.Is(err, ErrMoved) || err == nil && s.ID == 0 {
		return putIdentity(ctx, a, cluster, head.Identity{ID: id, Former: s.Former, Endpoints: s.Endpoints, Since: s.Since}, s)
	}
	if err != nil {
		return err
	}
	return s.complete(ctx, a, cluster, id)
}

// Complete adds to a sound identity what an earlier release left out, and notes its anchor's file again if that has changed, as by chown.
func Complete(ctx context.Context, a *archive.Archive, cluster, id uint64) error {
	s, err := readIdentity(ctx, a, cluster)
	if err != nil {
		return err
	}
	return s.complete(ctx, a, cluster, id)
}

func (s *storedIdentity) complete(ctx context.Context, a *archive.Archive, cluster, id uint64) error {
	if s.ID != id || s.HasLedger && s.File == fileOf(a, s.Anchor) && (s.Created != 0 || createdOf(a, s.Anchor) == 0) {
		return nil
	}
	next, err := s.completed(ctx, a, s.Identity)
	if err != nil {
		return err
	}
	return putRecord(ctx, a, cluster, next, *s)
}

// completed returns next, which is to be put in place of s, with its anchor's file and a ledger. It replaces no ledger that was lost, since that would hide the loss.
func (s *storedIdentity) completed(ctx context.Context, a *archive.Archive, next head.Identity) (head.Identity, error) {
	next.Created = cmp.Or(createdOf(a, next.Anchor), next.Created)
	if next.File, next.HasLedger = fileOf(a, next.Anchor), true; s.HasLedger {
		return next, nil
	}
	return next, revisions.Begin(ctx, a)
}

func newIdentity() uint64 { return max(rand.Uint64(), 1) }

// A storedIdentity has no etag if the object is missing, and no ID if that is missing or damaged.
type storedIdentity struct {
	head.Identity
	etag    string
	closing head.Move // see closingName
	head    head.Head // as it was just before, or zero if it is missing or damaged
}

// move returns where the cluster has gone, or the zero Move.
func (s *storedIdentity) move() head.Move {
	return cmp.Or(s.head.Moved, s.closing, head.Move{To: s.MovedTo})
}

// readIdentity returns what is stored, beside ErrCopy if that does not hold here.
func readIdentity(ctx context.Context, a *archive.Archive, cluster uint64) (storedIdentity, error) {
	var (
		h                       head.Head
		s                       storedIdentity
		hadOne                  bool
		err, headErr, anchorErr error
	)
	sideBySide(a, func() { h, hadOne, headErr = getHead(ctx, a) }, func() { s, err = getIdentity(ctx, a, cluster) })
	if headErr != nil {
		return storedIdentity{}, headErr
	}
	if err == nil && s.ID == 0 && hadOne { // only one that is missing after that head was read has been lost
		s, err = getIdentity(ctx, a, cluster)
	}
	if err == nil && s.ID == 0 {
		s, err = explainNoIdentity(ctx, a, cluster, hadOne)
	}
	if err == nil && s.ID != 0 && s.MovedTo == "" {
		var closing head.Move
		sideBySide(a, func() { closing, err = readClosing(ctx, a, cluster, s.ID) }, func() { anchorErr = s.checkAnchor(ctx, a) })
		s.closing, s.MovedTo = closing, closing.To
	}
	if s.head = h; s.move().To != "" && (err == nil || errors.Is(err, ErrCopy)) {
		return s, fmt.Errorf("%w to %s", ErrMoved, s.move().To)
	}
	if err != nil || s.ID == 0 {
		return s, err
	}
	if s.Location != location(a) {
		return s, fmt.Errorf("%w: the cluster's home is %s", ErrCopy, s.Location)
	}
	return s, anchorErr
}

// sideBySide makes two reads in one round trip, since a voter that restarts waits for them.
func sideBySide(a *archive.Archive, first, second func()) {
	if a.Options().Parallelism == 1 {
		first()
		second()
		return
	}
	var reading sync.WaitGroup
	reading.Go(first)
	second()
	reading.Wait()
}

// checkAnchor returns ErrCopy unless a has the very object that s names.
func (s *storedIdentity) checkAnchor(ctx context.Context, a *archive.Archive) error {
	switch modified, err := modified(ctx, a, s.Anchor); {
	case errors.Is(err, bucket.ErrNotFound):
		return fmt.Errorf("%w: %s is missing", ErrCopy, s.Anchor)
	case err != nil:
		return err
	case !sameTime(modified.UnixMilli(), s.Modified):
		return fmt.Errorf("%w: %s was written at %s, but this store dates it %s", ErrCopy, s.Anchor,
			time.UnixMilli(s.Modified).UTC().Format(time.RFC3339Nano), modified.UTC().Format(time.RFC3339Nano))
	}
	return s.checkCreated(a)
}

// sameTime compares milliseconds. Of two endpoints of one store, or two of its versions, one may list whole seconds.
func sameTime(x, y int64) bool { return x == y || min(x, y) == max(x, y)/1000*1000 }

// getHead returns the head, and whether it shows that the cluster has had an identity: a node sees to one before it bids.
// A head that is missing or damaged shows nothing, and is for the caller to find.
func getHead(ctx context.Context, a *archive.Archive) (h head.Head, hadIdentity bool, err error) {
	var data []byte
	if err = a.Retry(ctx, func() (err error) {
		data, _, err = a.Bucket().Get(ctx, objname.Head)
		return err
	}); err == nil {
		h, err = head.Decode(data)
	}
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, codec.ErrCorrupt) {
		err = nil
	}
	return h, h.Holder != head.Member{} && head.KnowsIdentities(data), err
}

func getIdentity(ctx context.Context, a *archive.Archive, cluster uint64) (s storedIdentity, err error) {
	var data []byte
	err = a.Retry(ctx, func() (err error) {
		data, s.etag, err = a.Bucket().Get(ctx, objname.Identity(cluster))
		return err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		return storedIdentity{}, nil
	}
	if err != nil {
		return s, fmt.Errorf("read %s: %w", objname.Identity(cluster), err)
	}
	if s.Identity, err = head.DecodeIdentity(data); err != nil || s.ID == 0 {
		return s, fmt.Errorf("%w: %s is damaged", ErrCopy, objname.Identity(cluster))
	}
	return s, nil
}

// explainNoIdentity follows a read that found none. The head and the nodes' records tell a cluster that never had one from a copy that left it out.
func explainNoIdentity(ctx context.Context, a *archive.Archive, cluster uint64, hadOne bool) (storedIdentity, error) {
	records, err := a.CurrentNodes(ctx, cluster)
	if err != nil || !hadOne && !slices.ContainsFunc(records, func(n head.Node) bool { return n.Identity != 0 }) {
		return storedIdentity{}, err
	}
	s, err := getIdentity(ctx, a, cluster) // that node may have made it a moment ago
	if err == nil && s.ID == 0 {
		err = fmt.Errorf("%w: %s is missing", ErrCopy, objname.Identity(cluster))
	}
	return s, err
}

// putIdentity writes a new anchor, and then next as a record that names it, unless the record is no longer old.
// Of racing callers one succeeds and none fails, so they must read the result.
func putIdentity(ctx context.Context, a *archive.Archive, cluster uint64, next head.Identity, old storedIdentity) error {
	anchor := fmt.Sprintf("%sanchor.%016x", objname.Folder(objname.IdentityPrefix, cluster), rand.Uint64())
	// Without the condition, a repeat that lands late would give it another time.
	if err := putOver(ctx, a, anchor, []byte("Cairn tells this bucket from a copy by this object's time. Do not rewrite it.\n"), ""); err != nil {
		return err
	}
	modified, err := modified(ctx, a, anchor)
	if err != nil {
		return err
	}
	next.Location, next.Anchor, next.Modified = location(a), anchor, modified.UnixMilli()
	if next, err = old.completed(ctx, a, next); err != nil {
		return err
	}
	if err := putRecord(ctx, a, cluster, old.withEndpoint(a, next), old); err != nil {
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

func putRecord(ctx context.Context, a *archive.Archive, cluster uint64, next head.Identity, old storedIdentity) error {
	return putOver(ctx, a, objname.Identity(cluster), next.Encode(), old.etag)
}

// putOver replaces the object with that ETag or, if that is empty, makes one. A failed condition may be
// the answer to a repeat of a put that had landed, so it is no error, and the caller must read the result.
func putOver(ctx context.Context, a *archive.Archive, name string, data []byte, etag string) error {
	err := a.Retry(ctx, func() error {
		_, err := a.Bucket().Put(ctx, name, data, bucket.Condition{Absent: etag == "", ETag: etag})
		return err
	})
	if err != nil && !errors.Is(err, bucket.ErrConditionFailed) {
		return fmt.Errorf("put %s: %w", name, err)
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
