package identity

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/crypt"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
	"github.com/cairn-kv/cairn/internal/storage/archive/revisions"
)

// No wait tells a node that has stopped from one that is paused or cut off. So an original is closed only if its head is
// released. Then it has no leader and no voters, and nothing can be confirmed there before a put over that head. Closing takes that put.

// comparers is how many pairs of objects are in memory at once.
const comparers = 8

// An original is the bucket that an adoptee is said to be a copy of.
type original struct {
	*archive.Archive
	isAdoptee bool // it is the same bucket, and the rest is not read
	head      head.Version
	identity  storedIdentity
	wasHome   bool // its identity held there
}

// openOriginal returns an error unless the bucket at url is c itself, its cluster's home, or closed.
func (c *adoptee) openOriginal(ctx context.Context, url string) (_ *original, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the original, %s: %w", url, err)
		}
	}()
	b, err := c.Options().Open(ctx, url)
	if err != nil {
		return nil, err
	}
	o := &original{Archive: archive.New(b, archive.Options{URL: url, WithoutData: true, Sleep: c.Options().Sleep})}
	switch o.head, err = o.CheckedHead(ctx); {
	case err != nil:
		return nil, err
	case o.head.Counter == 0:
		return nil, archive.ErrNoCluster
	case o.head.Cluster != c.head.Cluster:
		return nil, fmt.Errorf("it holds another cluster, %x", o.head.Cluster)
	}
	if o.isAdoptee, err = bucket.Same(ctx, c.Bucket(), b); err != nil || o.isAdoptee {
		return o, err
	}
	o.identity, err = readIdentity(ctx, o.Archive, c.head.Cluster)
	o.wasHome = err == nil
	// A home whose identity was rewritten, or an adoption that was interrupted, may leave it looking like a copy.
	if errors.Is(err, ErrMoved) || errors.Is(err, ErrCopy) && c.isHome(o) {
		err = nil
	}
	return o, err
}

// closeFor ends all writes to o, and returns its location. If c is yet to be adopted, it must be a whole copy.
func (o *original) closeFor(ctx context.Context, c *adoptee, adopting bool) (_ string, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("the original, %s: %w", location(o.Archive), err)
		}
	}()
	move := head.Move{To: location(c.Archive), Endpoint: bucket.Endpoint(c.Bucket()), Attempt: rand.Uint64()}
	movedOn := func(m head.Move) error {
		return fmt.Errorf("the cluster has moved on to %s, which is now the original to give as --from, so %w", describe(m), ErrOriginalInUse)
	}
	switch ours, theirs := c.head.Tip, o.head.Tip; {
	case o.identity.move().To != "" && !leadsTo(o.identity.move(), c.Archive):
		return "", movedOn(o.identity.move())
	case c.identity.move().To != "" && !leadsTo(c.identity.move(), o.Archive) && !leadsTo(c.identity.move(), c.Archive):
		return "", movedOn(c.identity.move())
	case !o.head.Released:
		return "", fmt.Errorf("the cluster has not stopped cleanly there, and a node that is paused or cut off may go on confirming writes, so %w", ErrOriginalInUse)
	case theirs.Revision > ours.Revision || theirs.Index > ours.Index:
		return "", fmt.Errorf("it has reached %v and the copy only %v, so %w", theirs, ours, ErrOriginalInUse)
	}
	check := o.compare
	if !adopting {
		// A job that still copies o would take whatever is put there to the new home.
		if closed, err := o.isWhollyClosed(ctx); closed || err != nil {
			return location(o.Archive), err
		}
		check = o.checkNoBranch
	}
	if err := check(ctx, c); err != nil {
		return "", err
	}
	closed := o.head.Head
	closed.Moved = move
	if err := putHead(ctx, o.Archive, &closed, o.head.ETag); err != nil {
		return "", err
	}
	if err := revisions.Move(ctx, o.Archive, c.Archive, closed.Tip.Revision); err != nil {
		return "", err
	}
	record := o.identity.Identity
	record.ID, record.MovedTo = cmp.Or(record.ID, newIdentity()), move.To
	if err := putClosing(ctx, o.Archive, closed.Cluster, record.ID, move); err != nil {
		return "", err
	}
	return location(o.Archive), putRecord(ctx, o.Archive, closed.Cluster, record, o.identity)
}

// isWhollyClosed reports whether o has all that closeFor puts.
func (o *original) isWhollyClosed(ctx context.Context) (bool, error) {
	s := &o.identity
	if o.head.Moved.To == "" || s.MovedTo == "" || s.closing.To != "" { // which is read only if the record is open
		return false, nil
	}
	closing, err := readClosing(ctx, o.Archive, o.head.Cluster, s.ID)
	return closing.To != "", err
}

// checkNoBranch is for a c that is a home already, and may have got further than o by other writes.
func (o *original) checkNoBranch(ctx context.Context, c *adoptee) error {
	if o.head.Tip == c.head.Tip || o.head.Moved != (head.Move{}) {
		return nil
	}
	switch kinship, err := c.Kinship(ctx, c.head.Manifest, o.head.Tip); {
	case kinship == archive.OnHistory, err != nil && !errors.As(err, new(crypt.Mismatch)):
		return err
	case kinship == archive.OffHistory:
		return fmt.Errorf("a node has gone on there through revision %d, with entries that the new home lacks, so %w", o.head.Tip.Revision, ErrOriginalInUse)
	case o.identity.MovedTo == "":
		c.Options().Logger.Warn("the new home's history cannot show whether it has the original's last writes", "revision", o.head.Tip.Revision)
		return nil
	}
	// An earlier release compared the tips as it closed the identity, and left the head open.
	closed, err := modified(ctx, o.Archive, objname.Identity(o.head.Cluster))
	if err != nil {
		return err
	}
	put, err := modified(ctx, o.Archive, objname.Head)
	if put.After(closed) {
		return fmt.Errorf("a node has run there since the move, and the new home is not shown to have its revision %d, so %w", o.head.Tip.Revision, ErrOriginalInUse)
	}
	return err
}

// lineage returns the identities that a whole copy of o goes on from. One that may have been put back has none to give.
func (o *original) lineage() []uint64 {
	if !o.wasHome {
		return nil
	}
	return append(o.identity.Former, o.identity.ID)
}

// leadsTo reports whether m names a. One that an earlier release wrote has no attempt, and no endpoint.
func leadsTo(m head.Move, a *archive.Archive) bool {
	return m.To == location(a) && (m.Attempt == 0 || m.Endpoint == bucket.Endpoint(a.Bucket()))
}

func describe(m head.Move) string {
	if m.Endpoint == "" {
		return m.To
	}
	return m.To + " at " + m.Endpoint
}

// putHead returns ErrOriginalInUse if another head has come first.
func putHead(ctx context.Context, a *archive.Archive, h *head.Head, over string) error {
	err := a.PutHeadWithRetries(ctx, *h, over)
	if !errors.Is(err, bucket.ErrConditionFailed) {
		return err
	}
	// What stood in the way may be an earlier attempt whose reply was lost.
	found, err := a.CurrentHead(ctx)
	if err == nil && !bytes.Equal(found.Encode(), h.Encode()) {
		err = fmt.Errorf("the head has just been written by somebody else, so %w", ErrOriginalInUse)
	}
	return err
}

// compare returns ErrOriginalInUse unless c has o's head and the bytes of all its data. It needs no key,
// and damage that o has too does not stand in the way of a move.
func (o *original) compare(ctx context.Context, c *adoptee) error {
	ours, theirs := c.head.Head, o.head.Head
	ours.Counter, ours.Moved = theirs.Counter, theirs.Moved // which moving there and back changes
	if !bytes.Equal(ours.Encode(), theirs.Encode()) {
		return fmt.Errorf("the copy has another head, so %w", ErrOriginalInUse)
	}
	for _, prefix := range []string{objname.LogsPrefix, objname.SnapshotsPrefix, objname.IndexesPrefix, objname.ChunksPrefix} {
		if err := o.compareFolder(ctx, c, prefix); err != nil {
			return err
		}
	}
	return nil
}

func (o *original) compareFolder(ctx context.Context, c *adoptee, prefix string) error {
	wanted, err := o.List(ctx, prefix)
	if err != nil {
		return err
	}
	listed, err := c.List(ctx, prefix)
	if err != nil {
		return err
	}
	copies := make(map[string]bucket.Object, len(listed))
	for _, object := range listed {
		copies[object.Name] = object
	}
	c.Options().Logger.Info("comparing the copy with the original", "prefix", prefix, "objects", len(wanted))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(comparers)
	for _, want := range wanted {
		if _, isData := objname.ClusterOf(want.Name); !isData {
			continue
		}
		copied, has := copies[want.Name]
		delete(copies, want.Name)
		group.Go(func() error {
			same, err := has && copied.Bytes == want.Bytes, error(nil)
			if same && (want.ETag == "" || want.ETag != copied.ETag) {
				same, err = sameBytes(ctx, o.Archive, c.Archive, want.Name)
			}
			if err == nil && !same {
				err = fmt.Errorf("the copy lacks %s, or has other bytes in it, so %w", want.Name, ErrOriginalInUse)
			}
			return err
		})
	}
	for _, extra := range copies {
		if cluster, _ := objname.ClusterOf(extra.Name); cluster == c.head.Cluster && len(c.head.Encryption) > 0 {
			group.Go(func() error { return c.checkLeftover(ctx, extra) })
		}
	}
	return group.Wait()
}

// checkLeftover judges an object that only c has, as an earlier home does. A recovery would ask for its key.
func (c *adoptee) checkLeftover(ctx context.Context, o bucket.Object) error {
	retired, err := c.IsUnderOtherKey(ctx, o, &c.head.Head)
	if retired {
		return fmt.Errorf("the copy also has %s, under a key that has been retired. Delete all that the original lacks, but for identity/ and revisions. So %w", o.Name, ErrOriginalInUse)
	}
	return err
}

func sameBytes(ctx context.Context, x, y *archive.Archive, name string) (bool, error) {
	var data [2][]byte
	for i, a := range []*archive.Archive{x, y} {
		if err := a.Retry(ctx, func() (err error) {
			data[i], _, err = a.Bucket().Get(ctx, name)
			return err
		}); err != nil {
			return false, err
		}
	}
	return bytes.Equal(data[0], data[1]), nil
}
