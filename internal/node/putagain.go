package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// A leader that has lost its voters goes on through the bucket, if the head there is still its own. But they may have replaced it and
// confirmed writes, and somebody may then have put that head back. A conditional put lands once, so a head that the store dates
// later than this node has known it was stored again. That may be harmless, as when a bucket is encrypted anew, and the voters can tell.
// If they do not answer, the node starts over. The next process leads only with their help, or after a recovery.

var errPutAgain = fmt.Errorf("%w, or perhaps by a leader whose head has been replaced by an older one", errSuperseded)

// refusePutAgain returns an error if v, which the bucket has just given, is this leader's own head, but shows nothing of its successors.
func (m *member) refusePutAgain(ctx context.Context, v *head.Version) error {
	if v.Holder != m.Protocol.Self || len(v.Voters) < 2 || v.Mark() != m.head.Load().Mark() {
		return nil
	}
	known, now := time.Duration(m.storeClock.headKnown.Load()), monotonic()
	if now < known+storeClockGrain { // no time could tell yet
		return nil
	}
	// A halted node has seen the head go, and waits for this very one.
	if m.Status().HeadLost == nil && m.storedAgain(ctx, &v.Head, known) {
		if again, err := m.archive.ReadHead(ctx); err != nil || again.Counter != v.Counter {
			return errors.Join(errors.New("the head may have changed as it was read"), err)
		}
		asking, cancel := context.WithTimeout(ctx, m.Protocol.BucketTimeout)
		defer cancel()
		var halts bool // which keeps its keys within reach
		ask := func() error {
			halts = m.replica.Halted() != nil || m.replica.KnowsLaterThan(&v.Head)
			return nil
		}
		if m.doAndWait(ask) == nil && !halts && m.Sync(asking) != nil && m.doAndWait(ask) == nil && !halts {
			m.end(errPutAgain)
			return errPutAgain
		}
	}
	m.storeClock.headKnown.CompareAndSwap(int64(known), int64(now))
	return nil
}

// storedAgain reports whether h, which this node has known since that moment, was stored again, and the records with it.
// Records that were left alone tell of any successor. Nodes refresh them too, so one counts only if its time is nearer to h's new time than to its old.
func (m *member) storedAgain(ctx context.Context, h *head.Head, known time.Duration) bool {
	stored := m.headStoredAt(ctx)
	late := m.storeClock.after(stored, known)
	if late <= 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, storeClockTripMax)
	defer cancel()
	records, _ := m.archive.List(ctx, objname.Folder(objname.NodesPrefix, h.Cluster))
	missing := func(v head.Member) bool {
		return !slices.ContainsFunc(records, func(o bucket.Object) bool { return o.Name == objname.Node(h.Cluster, v.Name) })
	}
	return slices.ContainsFunc(h.Voters, missing) || slices.ContainsFunc(records, func(o bucket.Object) bool {
		return o.Name != objname.Node(h.Cluster, m.Name) && stored.Sub(o.Modified) <= (late+storeClockGrain)/2
	})
}

// headStoredAt returns the zero time if the bucket will not say, so that one which refuses listings stops nothing.
func (m *member) headStoredAt(ctx context.Context) time.Time {
	ctx, cancel := context.WithTimeout(ctx, storeClockTripMax)
	defer cancel()
	if listed, _ := m.archive.List(ctx, objname.Head); len(listed) > 0 && listed[0].Name == objname.Head {
		return listed[0].Modified
	}
	return time.Time{}
}
