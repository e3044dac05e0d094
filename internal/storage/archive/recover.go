package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/kv/store"
)

// recoveryJump is how far a recovery advances the revision. It must exceed the number of
// writes that can have been lost, which the leader's backlog or disk bounds: this many would weigh 5
// TB. It is much smaller than forkJump, so that a recovered cluster does not reach the
// revisions of its forks.
const recoveryJump = 10_000_000_000

// ErrHeadMoved says that another process wrote the head during a recovery.
var ErrHeadMoved = errors.New("the cluster is alive, so nothing was changed")

// UploadedTail returns the entries of the chunks that follow h's tip but that h does not name.
// If they branch, it takes the branch that ends highest. Such chunks exist if a leader died
// before it named them, or if the head that named them was lost.
func (a *Archive) UploadedTail(ctx context.Context, h *head.Head) (tail []*entry.Entry, err error) {
	tip := h.Tip
	listed, err := a.list(ctx, folder(chunksPrefix, h.Cluster))
	if err != nil {
		return nil, err
	}
	found, err := collect(ctx, a, slices.DeleteFunc(listed, func(o bucket.Object) bool {
		l, _ := parseName(o.Name)
		return l.first <= tip.Index
	}), a.identifyChunk)
	if err != nil {
		return nil, err
	}
	endingAt := byEnd(found)
	best := head.Manifest{Floor: tip, Tip: tip}
	for end := range endingAt {
		if run := chainTo(endingAt, end, tip.Index); len(run) > 0 && run[0].After == tip && end.Compare(best.Tip) > 0 {
			best.Tip, best.Chunks = end, run
		}
	}
	err = a.Records(ctx, best, func(r entry.Record) error {
		tail = append(tail, r.Entry)
		return nil
	})
	if isDamage(err) {
		return tail, nil // keep the entries before the damage
	}
	return tail, err
}

// Recover replaces the head over without sealing its epoch at a quorum of voters. The caller
// must have waited for the lease to expire. The new history is the old head's, then tail, and
// then a jump past every revision that the old leader can have used. The new head is released
// and has no voters, so any node may become the leader at once.
func (a *Archive) Recover(ctx context.Context, over head.Version, tail []*entry.Entry) (head.Head, error) {
	// A chunk stores the versions that its entries replaced, so writing the tail needs the
	// state.
	state, v, err := a.Restore(ctx, nil)
	if err != nil {
		return head.Head{}, err
	}
	if v.ETag != over.ETag {
		return head.Head{}, ErrHeadMoved
	}
	h := over.Head
	for _, e := range tail {
		h.Epoch = max(h.Epoch, e.Epoch) // an entry's epoch is higher only if the head was rolled back
	}
	h.Counter = h.Counter + 1
	h.Epoch = h.Epoch + 1
	return a.putRecovered(ctx, h, over.ETag, state, tail, 0)
}

// putRecovered is the last step of Recover and Rebuild. state is the state at h's tip. It
// extends h with tail, and then with a jump far past both the tail and the revision highest.
// It puts the result over the head whose ETag is over or, if over is empty, where there is no
// head.
//
// The jump is an inline chunk, so it takes effect together with the head. An interrupted
// recovery therefore leaves only copies of entries from some node's log, and nothing that a
// later recovery could prefer to that log.
func (a *Archive) putRecovered(ctx context.Context, h head.Head, over string, state *store.State, tail []*entry.Entry, highest int64) (head.Head, error) {
	records := make([]entry.Record, len(tail))
	for i, e := range tail {
		state, records[i] = state.Apply(e)
	}
	h.Recovered = h.Epoch
	h.Written = a.opts.Now().UnixMilli()
	h.Holder, h.Voters, h.Released = head.Member{}, nil, true
	h.HolderLock, h.SoleVoter = head.Lock{}, head.SoleVoter{}
	if err := a.extend(ctx, &h, records); err != nil {
		return head.Head{}, err
	}
	jump := finalRecord(&h, state, entry.Body{JumpTo: max(state.Revision(), highest) + recoveryJump})
	h.Manifest = h.Extend([]head.Chunk{a.InlineChunk(h.Cluster, h.Epoch, h.Tip, []entry.Record{jump})})

	err := a.putHeadWithRetries(ctx, h, over)
	if errors.Is(err, bucket.ErrConditionFailed) {
		// The condition also fails if an earlier attempt succeeded and its reply was lost.
		var found head.Version
		found, err = a.CurrentHead(ctx)
		if err == nil && found.Recovered != h.Recovered {
			err = ErrHeadMoved
		}
	}
	if err != nil {
		return head.Head{}, err
	}
	if err := a.UploadInline(ctx, h.Chunks); err != nil {
		a.opts.Logger.Warn("only the new head holds the jump, until a leader uploads it", "error", err)
	}
	return h, nil
}
