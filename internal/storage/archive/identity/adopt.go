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
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

var (
	// ErrRunning says that a bucket cannot be adopted, because its head moves.
	ErrRunning = errors.New("the head is still being written, so nothing was changed. If objects are still being copied here, stop the original and finish the copy. " +
		"If the cluster runs here, give every node the same bucket name and prefix; its leader mends its identity within about a minute")
	// ErrOriginalInUse says that to adopt a copy would make two clusters of one, or leave writes behind.
	ErrOriginalInUse = errors.New("nothing was changed. To move the cluster, stop it cleanly and copy it again. " +
		"For a second cluster or an earlier state, use `cairn restore`. To give that original up, stop its nodes and delete it")
	// ErrOriginalOpen says that the original could not be closed, and is not shown to be gone.
	ErrOriginalOpen = errors.New("the copy was not adopted, since nodes could run on both. Give the original's URL as --from. " +
		"If it is lost, or you keep every node off it yourself, give --assume-no-original")

	errSameBucket = errors.New("it is the very bucket that is to be adopted")
)

// AdoptOptions are what the operator says.
type AdoptOptions struct {
	// From is the original's URL. If it is empty, the original is looked for in the copy's own store.
	From string
	// AssumeNoOriginal goes on without closing an original. One that is seen to be in use still stops the adoption.
	AssumeNoOriginal bool
	// Verify returns an error unless the copy is whole. It is called if there is no original to compare it with.
	Verify func() error
}

// An Adoption is what Adopt has done.
type Adoption struct {
	Cluster  uint64
	Adopted  bool   // the bucket was a copy
	Admitted bool   // it was the home, at an endpoint that was new
	Closed   string // the original's location, if no node can write there now
}

// An adoptee is the bucket that is to be the home, as it was before the original was looked at.
type adoptee struct {
	*archive.Archive
	head     head.Version
	identity storedIdentity
	isCopy   bool // whatever the endpoint
}

// Adopt makes a copy the cluster's home, under a new identity. It first closes the original, so an interruption
// leaves no home and never two. Nothing changes in a bucket that is no copy.
func Adopt(ctx context.Context, a *archive.Archive, o AdoptOptions) (Adoption, error) {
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
	c := &adoptee{a, v, s, errors.Is(err, ErrCopy)}
	if err != nil && !c.isCopy {
		return Adoption{}, err
	}
	done := Adoption{Cluster: v.Cluster, Adopted: c.isCopy || !s.knows(a) && !s.takesAnyEndpoint()}
	if !done.Adopted && o.From == "" {
		return done, nil
	}

	from, err := c.findOriginal(ctx, o.From)
	switch {
	case err != nil || from == nil:
	case !from.isAdoptee:
		done.Adopted = done.Adopted || from.identity.ID == s.ID // an exact clone
		done.Closed, err = from.closeFor(ctx, c, done.Adopted)
	case !done.Adopted:
		return Adoption{}, fmt.Errorf("the original, %s: %w", location(from.Archive), errSameBucket)
	case !c.isHome(from):
		err = errors.New("this may be another store than the cluster's, or its identity is lost")
	case !c.isCopy:
		_, err = Ensure(ctx, a, v.Cluster)
		return Adoption{Cluster: v.Cluster, Admitted: true}, err
	case c.home() == location(a) && !o.AssumeNoOriginal:
		err = cmp.Or(checkAtRest(ctx, a, v), errors.New("these objects have been put back or rewritten, and cannot show whether the cluster has moved from here since"))
	}
	switch {
	case err == nil:
	case errors.Is(err, ErrOriginalInUse), errors.Is(err, ErrRunning), !done.Adopted, ctx.Err() != nil:
		return Adoption{}, err
	case !o.AssumeNoOriginal:
		return Adoption{}, fmt.Errorf("%w. So %w", err, ErrOriginalOpen)
	default:
		a.Options().Logger.Warn("no original is closed", "error", err)
	}
	if !done.Adopted {
		return done, nil
	}
	if done.Closed != "" {
		return done, c.makeHome(ctx, from.lineage())
	}
	if err := checkAtRest(ctx, a, v); err != nil {
		return Adoption{}, err
	}
	if err := o.Verify(); err != nil {
		return Adoption{}, err
	}
	if err := revisions.Reclaim(ctx, a, func(url string) bool { return locationOf(url) == s.move().To }); err != nil {
		return Adoption{}, err
	}
	return done, c.makeHome(ctx, nil)
}

// home returns the location of the cluster's home, as far as c tells, or "".
func (c *adoptee) home() string { return cmp.Or(c.identity.move().To, c.identity.Location) }

// inHomeStore reports whether a is reached as that home was.
func (c *adoptee) inHomeStore(a *archive.Archive) bool {
	s := &c.identity
	switch {
	case scheme(c.home()) != scheme(location(a)):
		return false
	case s.head.Moved != head.Move{}:
		return s.head.Moved.Endpoint == bucket.Endpoint(a.Bucket())
	default:
		return scheme(c.home()) == "file" || s.MovedTo == "" && s.knows(a)
	}
}

func scheme(url string) string {
	scheme, _, _ := strings.Cut(url, ":")
	return scheme
}

// isHome reports whether o has the name and the endpoint of that home.
func (c *adoptee) isHome(o *original) bool {
	return location(o.Archive) == c.home() && c.inHomeStore(o.Archive)
}

// findOriginal opens the bucket at url or, if that is empty, the home that c names, by c's own endpoint.
// It returns nil if c is the very directory that had that path. An empty prefix shows nothing: the cluster may have moved on from it.
func (c *adoptee) findOriginal(ctx context.Context, url string) (*original, error) {
	if url != "" {
		return c.openOriginal(ctx, url)
	}
	if url = c.home(); url == "" || url == location(c.Archive) {
		return &original{Archive: c.Archive, isAdoptee: true}, nil
	}
	// Whoever can write to the bucket has chosen that URL, and must not choose where the operator's credentials go.
	if scheme(url) != scheme(location(c.Archive)) || strings.Contains(url, "?") {
		return nil, fmt.Errorf("the original, %q, is not in this store", url)
	}
	url = urlOf(url)
	if _, parameters, has := strings.Cut(c.Options().URL, "?"); has {
		url += "?" + parameters
	}
	o, err := c.openOriginal(ctx, url)
	gone := errors.Is(err, archive.ErrNoCluster) || errors.Is(err, bucket.ErrNoBucket)
	if gone && c.identity.isSameDirectory(c.Archive) && c.identity.move().To == "" && c.head.OutageLease() == 0 {
		return nil, nil
	}
	return o, err
}

// makeHome gives c a new identity, and opens its head if that was closed. Each put is over what was read
// before the original was closed, so it fails if c has been closed for that original since.
func (c *adoptee) makeHome(ctx context.Context, former []uint64) error {
	if h := c.head.Head; h.Moved != (head.Move{}) {
		h.Counter, h.Moved = h.Counter+1, head.Move{}
		if err := putHead(ctx, c.Archive, &h, c.head.ETag); err != nil {
			return err
		}
		c.identity.head = h
	}
	if err := putIdentity(ctx, c.Archive, c.head.Cluster, head.Identity{ID: newIdentity(), Former: former}, c.identity); err != nil {
		return err
	}
	_, err := Read(ctx, c.Archive, c.head.Cluster)
	return err
}

// checkAtRest returns ErrRunning if a leader renews v's lease, as it does three times in each. A new identity would cut
// a running cluster's clients off from every node that restarts. A leader that it misses has this very head, and makes no second history.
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
