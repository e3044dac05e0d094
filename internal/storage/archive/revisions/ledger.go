package revisions

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// ErrUnclaimed says that a ledger could not be reached, and that the next attempt may get through.
var ErrUnclaimed = errors.New("no revisions could be set aside")

// errHomeGone says that a family has nobody left to ask.
var errHomeGone = errors.New("its ledger is gone")

var errMoved = errors.New("its ledger has moved")

// movesMax ends a circle of ledgers, which an interrupted move can leave.
const movesMax = 16

type chanceKey struct{}

// AcceptChance returns a context under which a history takes revisions at random, where it would otherwise get ErrUnclaimed.
func AcceptChance(ctx context.Context) context.Context {
	return context.WithValue(ctx, chanceKey{}, true)
}

func acceptsChance(ctx context.Context) bool {
	return ctx.Value(chanceKey{}) != nil && ctx.Err() == nil
}

// readLedger returns the zero Ledger if there is none, or if it is damaged.
func readLedger(ctx context.Context, a *archive.Archive, b bucket.Bucket) (l head.Ledger, etag string, err error) {
	var earlier []byte
	err = a.Retry(ctx, func() error {
		data, tag, err := b.Get(ctx, objname.Ledger)
		if err != nil {
			return err
		}
		etag = tag
		// A damaged one is replaced, so the fault must be the object's, and not the path's.
		if l, err = head.DecodeLedger(data); err != nil && (earlier == nil || !bytes.Equal(data, earlier)) {
			earlier = append([]byte{}, data...)
			return errors.New("it came damaged")
		}
		return err
	})
	switch {
	case errors.Is(err, codec.ErrCorrupt):
		a.Options().Logger.Warn("the ledger of revisions is damaged, and counts as missing", "object", objname.Ledger, "error", err)
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		return l, "", fmt.Errorf("read the ledger of revisions: %w", err)
	}
	return l, etag, nil
}

// updateLedger changes b's ledger by a conditional put, and starts again if another came first.
// A put whose reply was lost looks the same, which only leaves a block unused.
func updateLedger(ctx context.Context, a *archive.Archive, b bucket.Bucket, change func(*head.Ledger) error) error {
	for {
		l, etag, err := readLedger(ctx, a, b)
		if err != nil {
			return err
		}
		if err := change(&l); err != nil {
			return err
		}
		switch err := a.Retry(ctx, func() error {
			_, err := b.Put(ctx, objname.Ledger, l.Encode(), bucket.Condition{Absent: etag == "", ETag: etag})
			return err
		}); {
		case err == nil:
			return nil
		case !errors.Is(err, bucket.ErrConditionFailed):
			return fmt.Errorf("write the ledger of revisions: %w", err)
		}
	}
}

// claim calls take, perhaps several times, on this cluster's ledger with its family's Next. It records what the
// last call did: first at the family's home, and then here. Even if it fails, it returns the highest Next that it has seen.
func claim(ctx context.Context, a *archive.Archive, take func(*head.Ledger)) (known int64, err error) {
	err = updateLedger(ctx, a, a.Bucket(), func(l *head.Ledger) error {
		defer func() { known = max(known, l.Next) }()
		if l.Next == 0 {
			l.Next = pastLost(ctx, a)
		}
		if l.Family == 0 {
			l.Family = newFamily()
		}
		if home := cmp.Or(l.Home, l.MovedTo); home != "" {
			switch err := claimAtHome(ctx, a, home, l, take, movesMax); {
			case err == nil:
				return nil
			case errors.Is(err, errHomeGone), errors.Is(err, bucket.ErrNoBucket), acceptsChance(ctx):
				a.Options().Logger.Warn("cannot take revisions from the cluster that this one was restored from; "+byChance, "home", home, "error", err)
				standApart(l)
			default:
				return fmt.Errorf("%w in %s, from which this cluster descends: %w", ErrUnclaimed, home, err)
			}
		}
		take(l)
		return nil
	})
	return known, err
}

// claimAtHome follows the family's ledger from url through up to so many moves. It changes l only if it succeeds.
func claimAtHome(ctx context.Context, a *archive.Archive, url string, l *head.Ledger, take func(*head.Ledger), moves int) error {
	if a.Options().Open == nil {
		return errors.ErrUnsupported
	}
	if a.Options().Keys != nil && hasOtherEndpoint(url, a.Options().URL) {
		return errOtherEndpoint
	}
	b, err := a.Options().Open(ctx, url)
	if err != nil {
		return err
	}
	var taken head.Ledger
	if err := updateLedger(ctx, a, b, func(home *head.Ledger) error {
		if home.Family != l.Family || home.Home != "" {
			return errHomeGone
		}
		if url = home.MovedTo; url != "" {
			return errMoved
		}
		taken = *l
		taken.Own, taken.Next = slices.Clone(l.Own), max(l.Next, home.Next)
		take(&taken)
		home.Next = taken.Next
		return nil
	}); errors.Is(err, errMoved) && moves > 0 {
		return claimAtHome(ctx, a, url, l, take, moves-1)
	} else if err != nil {
		return err
	}
	*l = taken
	return nil
}

// Move takes a cluster's ledger to its new home. If it is the family's, the old one sends the restores on, or both would give out the same blocks.
// A cluster that has reached revision and has none gets one, or each would begin its own.
func Move(ctx context.Context, from, to *archive.Archive, revision int64) error {
	var old head.Ledger
	there := to.Options().URL
	err := updateLedger(ctx, from, from.Bucket(), func(l *head.Ledger) error {
		if l.Family == 0 {
			l.Family = newFamily()
			ownBlock(l, revision)
		}
		if l.IsHome() {
			l.MovedTo = there
		}
		old = *l
		return nil
	})
	if err != nil {
		return err
	}
	return updateLedger(ctx, to, to.Bucket(), func(l *head.Ledger) error {
		if l.Family == 0 {
			*l = old
		}
		if l.Next = max(l.Next, old.Next); old.MovedTo == there {
			l.MovedTo = ""
		}
		return nil
	})
}

// Reclaim makes a ledger its family's again, if it had moved to a prefix that has been given up.
// Nobody can tell what was given out there, so it goes on from far beyond.
func Reclaim(ctx context.Context, a *archive.Archive, isGivenUp func(url string) bool) error {
	errNotThere := errors.New("the ledger has not moved there")
	err := updateLedger(ctx, a, a.Bucket(), func(l *head.Ledger) error {
		if l.MovedTo == "" || !isGivenUp(l.MovedTo) {
			return errNotThere
		}
		a.Options().Logger.Warn("the ledger of revisions is taken back from a prefix that is out of reach; "+byChance, "prefix", l.MovedTo)
		l.Next, l.MovedTo = unclaimed(l.Next), ""
		return nil
	})
	if errors.Is(err, errNotThere) {
		return nil
	}
	return err
}

// The ledger is not authenticated, and whatever address it names would be sent this process's credentials for the store.
var errOtherEndpoint = errors.New("an encrypted cluster dials no endpoint but its own bucket's")

// hasOtherEndpoint reports whether stored names an endpoint, unless own names the same for the same kind of store.
func hasOtherEndpoint(stored, own string) bool {
	s, err := url.Parse(stored)
	o, ownErr := url.Parse(own)
	if err != nil || ownErr != nil {
		return true
	}
	return s.Query().Has("endpoint") && (s.Scheme != o.Scheme || !slices.Equal(s.Query()["endpoint"], o.Query()["endpoint"]))
}

func newFamily() uint64 { return max(rand.Uint64(), 1) }

// GivenOut returns the end of the last block of revisions that this cluster knows of, or 0.
func GivenOut(ctx context.Context, a *archive.Archive) (int64, error) {
	l, _, err := readLedger(ctx, a, a.Bucket())
	return l.Next, err
}
