package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const ledgerName = "revisions"

// readLedger returns the zero Ledger if there is none, or if it is damaged.
func (a *Archive) readLedger(ctx context.Context, b bucket.Bucket) (l head.Ledger, etag string, err error) {
	var data []byte
	err = a.retry(ctx, func() (err error) {
		data, etag, err = b.Get(ctx, ledgerName)
		return err
	})
	if err == nil {
		l, err = head.DecodeLedger(data)
	}
	switch {
	case errors.Is(err, codec.ErrCorrupt):
		a.opts.Logger.Warn("the ledger of revisions is damaged, and counts as missing", "object", ledgerName, "error", err)
	case err != nil && !errors.Is(err, bucket.ErrNotFound):
		return l, "", fmt.Errorf("read the ledger of revisions: %w", err)
	}
	return l, etag, nil
}

// updateLedger changes b's ledger by a conditional put, and starts again if another came first.
// A put whose reply was lost looks the same, which only leaves a block unused.
func (a *Archive) updateLedger(ctx context.Context, b bucket.Bucket, change func(*head.Ledger) error) error {
	for {
		l, etag, err := a.readLedger(ctx, b)
		if err != nil {
			return err
		}
		if err := change(&l); err != nil {
			return err
		}
		switch err := a.retry(ctx, func() error {
			_, err := b.Put(ctx, ledgerName, l.Encode(), bucket.Condition{Absent: etag == "", ETag: etag})
			return err
		}); {
		case err == nil:
			return nil
		case !errors.Is(err, bucket.ErrConditionFailed):
			return fmt.Errorf("write the ledger of revisions: %w", err)
		}
	}
}

// claim calls take, perhaps several times, on this cluster's ledger with its family's Next. It
// records what the last call did: first at the family's home, and then here.
func (a *Archive) claim(ctx context.Context, take func(*head.Ledger)) error {
	return a.updateLedger(ctx, a.bucket, func(l *head.Ledger) error {
		if l.Family == 0 {
			l.Family = newFamily()
		}
		if l.Home != "" {
			err := a.claimAtHome(ctx, l, take)
			if err == nil || ctx.Err() != nil {
				return err
			}
			a.opts.Logger.Warn("cannot take revisions from the cluster that this one was restored from; "+byChance, "home", l.Home, "error", err)
			withdraw(l)
		}
		take(l)
		return nil
	})
}

// claimAtHome changes l only if it succeeds.
func (a *Archive) claimAtHome(ctx context.Context, l *head.Ledger, take func(*head.Ledger)) error {
	if a.opts.Open == nil {
		return errors.ErrUnsupported
	}
	b, err := a.opts.Open(ctx, l.Home)
	if err != nil {
		return err
	}
	var taken head.Ledger
	if err := a.updateLedger(ctx, b, func(home *head.Ledger) error {
		if home.Family != l.Family || home.Home != "" {
			return errors.New("its ledger is gone")
		}
		taken = *l
		taken.Own, taken.Next = slices.Clone(l.Own), max(l.Next, home.Next)
		take(&taken)
		home.Next = taken.Next
		return nil
	}); err != nil {
		return err
	}
	*l = taken
	return nil
}

func newFamily() uint64 { return max(rand.Uint64(), 1) }
