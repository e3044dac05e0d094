package roster

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/storage/archive/objname"
)

// ReplaceNode returns one attempt to write a node's record, over the version that is known as
// this is called. So however late the put lands, it never replaces a record that was made after
// it, and which may be all that tells of a later head. Nor does it replace such a record of
// another process of that name, as when this one was given up for dead.
//
// After bucket.ErrConditionFailed a later version is known, and a new attempt can be made at once.
// Several attempts with one record may run side by side.
func (a *Roster) ReplaceNode(n head.Node) (attempt func(context.Context) error) {
	name := objname.Node(n.Seen.Cluster, n.Name)
	over, _ := a.recordTags.LoadOrStore(name, "")
	return func(ctx context.Context) error {
		etag, err := a.config.Bucket.Put(ctx, name, n.Encode(), bucket.Condition{Absent: over == "", ETag: over.(string)})
		if err != nil {
			err = fmt.Errorf("put %s: %w", name, err)
			if !errors.Is(err, bucket.ErrConditionFailed) || a.learnsOfLater(ctx, name, over.(string)) {
				return err
			}
			var data []byte
			var readErr error
			if data, etag, readErr = a.config.Bucket.Get(ctx, name); readErr != nil && !errors.Is(readErr, bucket.ErrNotFound) {
				if _, stale := a.badRecords.Load(name); stale {
					a.config.Logger.Error("this node cannot replace its own record before it is read or deleted", "object", name, "error", readErr)
				}
				return fmt.Errorf("read %s, so as to replace it: %w", name, readErr)
			}
			// A leader announces its own heads, and may have to tell of one before it takes in the next.
			other, undecoded := head.DecodeNode(data)
			if bytes.Equal(data, n.Encode()) {
				err = nil // another copy has landed
			}
			if undecoded == nil && other.Member != n.Member && other.Seen.Holder != n.Member && !n.Seen.Covers(other.Seen) &&
				!a.recoveredBetween(ctx, other.Seen, n.Seen) {
				return fmt.Errorf("%s is process %v's, and tells of a head that this one has not seen", name, other.Member)
			}
			if n.Seen.Tip.Epoch > other.Seen.Epoch { // the bucket may have been put back, with this record
				if err := a.config.CheckTraced(ctx, n.Seen); err != nil {
					return err
				}
			}
		}
		a.recordTags.CompareAndSwap(name, over, etag) // unless another attempt has learned more
		if err == nil && !a.noteOwnNode(head.NodeVersion{Node: n, ETag: etag}) {
			return fmt.Errorf("%s has been replaced already: %w", name, bucket.ErrConditionFailed)
		}
		return err
	}
}

// learnsOfLater reports whether a later version of a record than over is known, now or after a pause. A put
// has usually lost to a copy of itself, whose answer is near, and then needs no read to tell it so.
func (a *Roster) learnsOfLater(ctx context.Context, name, over string) bool {
	known := func() bool {
		etag, _ := a.recordTags.Load(name)
		return etag != over
	}
	return known() || a.config.Sleep(ctx, recordPause) == nil && known()
}

// recoveredBetween reports whether the head shows a recovery after one mark, and no later than the other.
func (a *Roster) recoveredBetween(ctx context.Context, earlier, later head.Mark) bool {
	if later.Epoch <= earlier.Epoch {
		return false
	}
	v, err := a.config.ReadHead(ctx)
	return err == nil && earlier.Epoch < v.Recovered && v.Recovered <= later.Epoch && earlier.Check(&v.Head) == nil
}

// PutNode makes one attempt to write a record over whatever is there. A node uses ReplaceNode.
func (a *Roster) PutNode(ctx context.Context, n head.Node) error {
	name := objname.Node(n.Seen.Cluster, n.Name)
	if _, err := a.config.Bucket.Put(ctx, name, n.Encode(), bucket.Condition{}); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return nil
}
