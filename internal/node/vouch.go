package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/entry"
)

// This file has another node vouch for the data of one that is stopping. See lastcopy.go.

// catchUpTimeout is how long a node that is asked whether it has some entry waits for that to commit.
const catchUpTimeout = 500 * time.Millisecond

// vouchTimeout is how long a node may read its values before it says that it stays. It is less than askTimeout.
const vouchTimeout = 2500 * time.Millisecond

// A holding is how much of the present state a node has, and goes on having.
type holding byte

const (
	holdsNothing holding = iota // it is stopping too, is light, is behind, or does not answer
	holdsKeys                   // it lacks some values or had no time to read them, or has the keys only in memory
	holdsAll
)

// bestHolding returns the most that any other node holds of the state at a position.
// All are asked at once, so that one with a slow disk does not use up the time.
func (c *calls) bestHolding(ctx context.Context, at entry.Position) (best holding) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names := c.Names()
	answers := make(chan holding, len(names))
	for _, name := range names {
		asking.Go(func() {
			held := holdsNothing
			if answer, err := c.transport.Call(ctx, name, entry.AppendPosition([]byte{askStays}, at)); err == nil && len(answer) == 1 {
				held = holding(answer[0])
			}
			answers <- held
		})
	}
	for range names {
		if best = max(best, <-answers); best == holdsAll {
			break
		}
	}
	return best
}

// ownHolding looks at stopping last. A node sets that before it asks, so of several that stop
// together, at least one is told by all the others that they hold nothing.
// It speaks only of the values from a key on, and before rest, unless that is nil.
func (c *calls) ownHolding(ctx context.Context, at entry.Position, from []byte) (_ holding, rest []byte) {
	if (*member)(c).Status().Light {
		return holdsNothing, nil
	}
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	for c.history.Current() == nil || c.history.Current().Position().Compare(at) < 0 {
		if c.stopping.Load() || time.Since(asked) > catchUpTimeout || wait.Sleep(ctx, tickInterval) != nil {
			return holdsNothing, nil
		}
	}
	// What a failed disk still gives may be only in the kernel's memory.
	hasValues := !c.stopping.Load() && !(*member)(c).Status().DiskFailed
	if hasValues {
		rest, hasValues = c.history.ReadLiveValues(ctx, from)
	}
	switch {
	case c.stopping.Load() || (*member)(c).Status().Restoring:
		return holdsNothing, nil
	case hasValues && (*member)(c).checkpointLack() == nil:
		return holdsAll, rest
	}
	return holdsKeys, nil
}

// vouchesInPieces has one other node after another read all its values, in as many calls as that takes, until one has.
// The leader comes last, since the writes need it most.
func (c *calls) vouchesInPieces(ctx context.Context, at entry.Position) bool {
	names := c.Names()
	if i := slices.Index(names, (*member)(c).Status().Leader); i >= 0 {
		names = slices.Concat(names[:i], names[i+1:], names[i:i+1])
	}
	return slices.ContainsFunc(names, func(name string) bool {
		return readsAll(at, func(question []byte) ([]byte, error) { return c.transport.Call(ctx, name, question) })
	})
}

// readsAll reports whether a node vouches for each piece of the keys in turn.
func readsAll(at entry.Position, call func(question []byte) ([]byte, error)) bool {
	for bookmark := []byte(nil); ; {
		answer, err := call(codec.AppendBytes(entry.AppendPosition([]byte{askStaysFrom}, at), bookmark))
		if err != nil || len(answer) == 0 || holding(answer[0]) != holdsAll {
			return false
		}
		if bookmark = answer[1:]; len(bookmark) == 0 {
			return true
		}
	}
}

// bookmarkPrefix is this process's own. The next piece may be asked of its successor, whose disk may be another.
var bookmarkPrefix = binary.LittleEndian.AppendUint64(nil, randomID())

// answerPiece returns what is held from a bookmark on, and then the next bookmark, unless this piece is the last.
func answerPiece(bookmark []byte, read func(from []byte) (_ holding, rest []byte)) []byte {
	from, own := bytes.CutPrefix(bookmark, bookmarkPrefix)
	if !own && len(bookmark) > 0 {
		return []byte{byte(holdsNothing)}
	}
	held, rest := read(from)
	if rest == nil {
		return []byte{byte(held)}
	}
	return slices.Concat([]byte{byte(held)}, bookmarkPrefix, rest)
}

// A vouching is another node's proof that takes longer than one call. It goes on beside the checks of the bucket, and ends them.
type vouching struct {
	begin   func() // does nothing the second time
	vouched context.Context
}

// newVouching returns one that has not begun. It ends with a call of end.
func newVouching(ctx context.Context, prove func(context.Context) bool) (_ vouching, end func()) {
	var proving sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	vouched, vouch := context.WithCancel(context.Background())
	begin := sync.OnceFunc(func() {
		proving.Go(func() {
			if prove(ctx) {
				vouch()
			}
		})
	})
	return vouching{begin, vouched}, func() { cancel(); proving.Wait() }
}

// or begins the proof if need be. It returns nil as soon as another node has vouched, and else what check does.
func (v vouching) or(ctx context.Context, check func(context.Context) error) error {
	v.begin()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(v.vouched, cancel)()
	if err := check(ctx); v.vouched.Err() == nil {
		return err
	}
	return nil
}
