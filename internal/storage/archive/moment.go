package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cairn-kv/cairn/internal/format/head"
)

// stampSlack is how far this machine's clock may be behind a leader's.
const stampSlack = time.Second

// headsToPresent is how many heads a reader must see for the last to have been made since it began: one may have been on its way.
const headsToPresent = 3

// flushPatience is how long a leader that goes on renewing its head gets to flush, beyond its --flush-interval.
const flushPatience = 10 * time.Minute

// A HomeCheck fails unless the bucket, whose head has just been read, is still its cluster's home. See package reach.
type HomeCheck func(context.Context, *head.Head) error

// AwaitTime returns once the bucket has every write that was confirmed by that time. A leader
// shows that with its next flush or renewal, by a later entry or by its head. If none does, it is ErrNotRetained.
func (a *Archive) AwaitTime(ctx context.Context, at time.Time, home HomeCheck) error {
	return a.await(ctx, at, false, home)
}

// AwaitPresent is AwaitTime for the moment of the call. This machine's clock has no say, since
// one that is behind by less than a put takes looks right. It goes by the time in a head that was made since.
func (a *Archive) AwaitPresent(ctx context.Context, home HomeCheck) error {
	return a.await(ctx, a.opts.Now(), true, home)
}

func (a *Archive) await(ctx context.Context, at time.Time, present bool, home HomeCheck) error {
	ctx = WithRestoreRetries(ctx)
	moment := at.Format(time.RFC3339)
	var newest head.Head
	var heads int
	var still time.Duration // for which newest has stood
	for waited := time.Duration(0); ; waited, still = waited+restorePause, still+restorePause {
		asked := a.opts.Now()
		v, loss := a.CheckedHead(ctx)
		if err := explainHead(v, loss); err != nil && !errors.Is(err, head.RolledBack) {
			return err
		}
		if v.Counter > newest.Counter {
			// Stamps can be compared only with a time from their own clock.
			if heads++; present && (heads <= headsToPresent || v.Epoch != newest.Epoch || v.Written < newest.Written) {
				at = time.UnixMilli(v.Written)
			}
			if newest, still = v.Head, 0; present && heads <= headsToPresent {
				waited = 0
			}
		}
		last, err := v.Tip.Index, error(nil)
		if !present || heads >= headsToPresent && v.Counter == newest.Counter {
			if then := at.UnixMilli(); (then < v.Flushed-v.FlushedAhead || present && then <= v.Flushed) && v.Flushed <= v.Written {
				return nil
			}
			if !present {
				last, err = a.lastEntryBy(ctx, v.Manifest, at)
			} else if endsWithOwnEntryAfter(&v.Head, at) {
				return nil
			}
		}
		switch {
		case errors.Is(err, ErrGone) && waited <= v.Lease: // the head has moved on
		case err != nil || last < v.Tip.Index:
			return err
		case loss != nil:
			return fmt.Errorf("%s is %w: %w", moment, ErrNotRetained, explainHead(v, loss))
		case !present && at.After(a.opts.Now().Add(stampSlack)):
			return fmt.Errorf("%s is %w: it is in the future", moment, ErrNotRetained)
		case !present && at.After(asked) && waited <= stampSlack: // writes may yet be confirmed by then
		case len(v.Voters) == 0:
			// Where the bucket is in doubt, a leader that runs there can still show it.
			if err := home(ctx, &v.Head); !errors.Is(err, ErrNotRetained) || v.Released || v.Holder == (head.Member{}) || waited > v.Lease {
				return err
			}
		case waited > v.Lease:
			if err := home(ctx, &v.Head); err != nil {
				return err
			}
			short := fmt.Errorf("%s is %w, which ends at revision %d: only the disks of %v may have later writes", moment, ErrNotRetained, v.Tip.Revision, v.Voters)
			switch {
			case still > v.Lease:
				return fmt.Errorf("%w. Start those nodes, or run `cairn recover` if they are gone", short)
			case waited > flushPatience && waited > flushPatience+a.flushInterval(ctx, &v.Head):
				return fmt.Errorf("%w. Their leader runs, but has not flushed them in %v: see its log, its clock and its --flush-interval", short, waited)
			case still == 0:
				a.opts.Logger.Info("waiting for the leader to flush", "revision", v.Tip.Revision)
			}
		}
		if err := a.opts.Sleep(ctx, restorePause); err != nil {
			return err
		}
	}
}

// flushInterval returns that of h's holder, or 0 if its record does not say.
func (a *Archive) flushInterval(ctx context.Context, h *head.Head) time.Duration {
	record, _ := a.ReadNode(ctx, h.Cluster, h.Holder.Name)
	return record.FlushInterval
}

// endsWithOwnEntryAfter reports whether h's holder made its last entry after that time, which is by the same clock.
func endsWithOwnEntryAfter(h *head.Head, at time.Time) bool {
	made := h.Index.Wall
	if n := len(h.Chunks); n > 0 {
		made = h.Chunks[n-1].Wall
	}
	return h.Tip.Epoch == h.Epoch && at.UnixMilli() < made && made <= h.Written
}
