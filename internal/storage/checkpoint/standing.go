package checkpoint

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// This file says whether a restart could use the checkpoint, and reads it back to be sure.

const (
	// stallTime is far longer than a step takes on a disk that works.
	stallTime = 15 * time.Second
	// Files are read back at readBackRate bytes a second, with readBackRest between two passes.
	readBackRate = 1 << 20
	readBackRest = 30 * time.Second
)

var (
	// ErrPending says that a checkpoint is on its way, and that nothing is in the way of it.
	ErrPending = errors.New("writing a checkpoint to the local disk")
	errTooSlow = errors.New("the disk is too slow")
)

type standing struct {
	based     atomic.Pointer[uint64] // the tail's gaps when a step last found its line to have a base
	failure   atomic.Pointer[error]  // the latest, until a base is written
	steppedAt atomic.Pointer[time.Time]
}

// Lack returns nil if the checkpoint leads to the log, and otherwise ErrPending or what prevents that.
func (k *Keeper) Lack(now time.Time) error {
	if failure := k.failure.Load(); failure != nil {
		return *failure
	}
	if based := k.based.Load(); based != nil && *based == k.tail.gapCount() {
		return nil
	}
	if at := k.steppedAt.Load(); at != nil && now.Sub(*at) > stallTime {
		return errHangs
	}
	return ErrPending
}

func (k *Keeper) fail(err error) {
	if k.failure.Swap(&err) == nil {
		k.options.Logger.Warn("cannot keep a checkpoint on the local disk, so a restart will need the bucket", "error", err)
	}
}

// readBack is how far Step has got with that.
type readBack struct {
	readAt time.Time // not before
	reader loader
	unread []file // of this pass
}

// readNext reads one file as a restart would, if that is due. Damage begins another line.
func (k *Keeper) readNext(now time.Time) {
	if k.options.ReadBack == nil || k.draft != nil || now.Before(k.readAt) {
		return
	}
	var err error
	if files := k.known(); len(k.unread) == 0 || k.reader.base.line != k.line {
		k.reader = loader{folder: k.folder, from: math.MaxUint64, limit: math.MaxUint64}
		k.reader.folder.uncache = k.options.ReadBack
		k.unread, err = k.reader.begin(files)
		k.unread, k.reader.meta = append(k.unread, filter(files, func(f file) bool { return f.follows(k.reader.base) })...), nil
	} else if f := k.unread[0]; slices.Contains(files, f) {
		_, err = k.reader.decode(f)
		k.unread, k.readAt = k.unread[1:], now.Add(time.Duration(f.bytes)*time.Second/readBackRate)
	} else {
		k.unread = k.unread[1:]
	}
	if err != nil {
		k.unread = nil
	}
	if err != nil && !errors.Is(err, errHangs) { // a slow disk would only get more to do
		k.options.Logger.Warn("the checkpoint on the local disk is damaged, so another will be written", "error", err)
		k.tail.doubt()
	}
	if len(k.unread) == 0 {
		k.readAt = now.Add(readBackRest)
	}
}
