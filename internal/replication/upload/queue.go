// Package upload keeps a leader's chunks moving to the bucket, as fast as the link allows and however slowly the bucket
// answers. It decides how many go at once, and when one is sent again. It has no I/O, clock or goroutines,
// and nothing in it bears on safety: package protocol decides whether to upload at all, and what a head names.
package upload

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-kv/cairn/bucket"
	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const (
	// unnamedMax bounds the chunks that no head names, if naming them is overdue or they are small. A successor may have to list them all.
	unnamedMax = 48
	// A chunk takes about 400 bytes of each head until it is folded. If many were smaller than smallBytes, the heads would fill the link.
	smallBytes = 16 << 10
)

// Config holds a Queue's limits and timing.
type Config struct {
	// ChunkBytes is the usual size of a chunk's entries.
	ChunkBytes int64
	// WindowBytesMax bounds the memory of the chunks in flight. One that is larger goes alone.
	WindowBytesMax int64
	// Timeout is longer than a request takes on a bad day.
	Timeout time.Duration
	// FlushInterval is how long a chunk that is up may wait for a head to be put.
	FlushInterval time.Duration
}

// A Span is the entries of one chunk.
type Span struct {
	After, Last entry.Position
	// Size is the memory that it takes to build the chunk. Once that is done, only the object's bytes count.
	Size int64
}

// A Source has the entries, and the means to upload them. No method calls back before it returns.
type Source interface {
	Now() time.Duration
	// Backoff returns how long to wait after so many failures in a row.
	Backoff(failures int) time.Duration
	// HeldBytesMax is what the chunks in flight may come to before no more are added, whatever the window.
	HeldBytesMax() int64
	// BucketSlow reports whether the bucket takes seconds to answer anything, while the link has room.
	BucketSlow() bool
	// Find returns the chunk to send for s, which may since have moved to a file that ends elsewhere.
	Find(s Span) Span
	// Put makes one attempt at a chunk that Find would leave as it is. It calls built, if it gets so far, and then done.
	Put(s Span, built func(bytes int64), done func(head.Chunk, error)) (cancel func())
}

// A Queue is the chunks between the flushed tip and the entries that are yet to be cut. It holds no entries.
type Queue struct {
	link
	source Source
	end    entry.Position

	landed   []head.Chunk  // a gapless run from the tip
	landedAt time.Duration // when its first was added, or the last head landed
	pending  []*upload     // the rest, in order. The first is not up
	inFlight int64         // the bytes of those that are being built or sent
}

type upload struct {
	Span
	bytes   int64 // the Size, and the object's bytes once that is built
	started time.Duration
	among   int64 // the bytes in flight once it was last sent

	copies   int      // in flight
	cancels  []func() // for the copies that were sent since none was in flight
	failures int
	collided bool // the store has refused a copy for overlapping another, and might so refuse them all
	retryAt  time.Duration
	chunk    *head.Chunk // once it is up
	dropped  bool
}

// New returns an empty queue that goes on from the flushed tip.
func New(c Config, source Source, tip entry.Position, headTook time.Duration) *Queue {
	q := &Queue{link: link{Config: c, headTook: headTook}, source: source, end: tip}
	q.setWindow(2 * c.ChunkBytes) // so that a chunk is not cut short of ChunkBytes until the link proves slow
	return q
}

// NoteHead takes in how long a put of the head took, and narrows the window if uploads may be what
// made it slow. The lease lapses once two in a row each take half of it.
func (q *Queue) NoteHead(took, lease time.Duration) {
	q.headTook = min(took, lease/2)
	if took > lease*2/5 {
		q.setWindow(min(q.window, q.source.HeldBytesMax()) / 2)
	}
}

// End returns where the next chunk starts.
func (q *Queue) End() entry.Position { return q.end }

// Restart moves an empty queue to another tip.
func (q *Queue) Restart(tip entry.Position) { q.end = tip }

// HasRoom reports whether a chunk of that Size may be added.
func (q *Queue) HasRoom(size int64) bool {
	few := len(q.landed)+len(q.pending) < unnamedMax
	return q.fits(size) && (few || q.tookFor >= smallBytes && !q.namingLags())
}

func (q *Queue) fits(size int64) bool {
	return q.inFlight == 0 || q.inFlight+size <= q.window && q.inFlight < q.source.HeldBytesMax()
}

// namingLags reports whether chunks wait for one that hangs, or for a head that does. It may take an upload, the
// put that was then under way, and another to name a chunk. So a bucket that is only slow never brings this about.
func (q *Queue) namingLags() bool {
	now := q.source.Now()
	return len(q.landed) > 0 && now >= q.landedAt+q.target()+q.headTook+q.FlushInterval ||
		len(q.pending) > 0 && now >= q.pending[0].started+q.target()+q.took
}

// Add sends the chunk that follows End.
func (q *Queue) Add(s Span) {
	u := &upload{Span: s, bytes: s.Size, started: q.source.Now()}
	q.pending, q.end = append(q.pending, u), s.Last
	q.send(u)
}

// AddInline adds a chunk that needs no upload. The queue must be Idle.
func (q *Queue) AddInline(c head.Chunk) {
	q.land(c)
	q.end = c.Last
}

// Idle reports whether every chunk is up.
func (q *Queue) Idle() bool { return len(q.pending) == 0 }

// Landed returns the chunks that are up, and that lead on from the tip without a gap.
func (q *Queue) Landed() []head.Chunk { return slices.Clip(q.landed) }

// Named takes in that a head has landed with the first n of those.
func (q *Queue) Named(n int) {
	if n > 0 {
		q.landed, q.landedAt = slices.Clone(q.landed[n:]), q.source.Now()
	}
}

func (q *Queue) land(c head.Chunk) {
	if len(q.landed) == 0 {
		q.landedAt = q.source.Now()
	}
	q.landed = append(q.landed, c)
}

// Resend sends failed chunks again, oldest first, and reports whether all are now up or on their way.
func (q *Queue) Resend() bool {
	now := q.source.Now()
	for i := 0; i < len(q.pending); i++ {
		switch u := q.pending[i]; {
		case u.chunk != nil:
		case u.copies == 0:
			if now < u.retryAt || i > 0 && !q.fits(u.Size) {
				return false
			}
			q.sendAgain(i)
		case u.copies == 1 && i == 0:
			// One request that hangs would hold up all the chunks behind it, so it gets a
			// second beside it. A huge entry may well be slow, and is not built twice.
			if now >= u.retryAt && u.Size <= min(2*q.ChunkBytes, q.WindowBytesMax/2) && !u.collided {
				q.sendAgain(i)
			}
		}
	}
	return true
}

// sendAgain gives up all the later chunks if this one now ends elsewhere. The bucket has been late for no less long.
func (q *Queue) sendAgain(i int) {
	u := q.pending[i]
	if s := q.source.Find(u.Span); s.Last != u.Last {
		q.dropFrom(i)
		u = &upload{Span: s, bytes: s.Size, started: u.started, failures: u.failures}
		q.pending, q.end = append(q.pending, u), s.Last
	}
	q.send(u)
}

// Cancel frees the memory of chunks that no head will name. They may hang, and this process may soon send the same entries in another epoch.
func (q *Queue) Cancel() { q.dropFrom(0) }

func (q *Queue) dropFrom(i int) {
	for _, u := range q.pending[i:] {
		q.change(u, func() { u.dropped = true })
		u.cancel()
	}
	q.pending = slices.Delete(q.pending, i, len(q.pending))
}

func (u *upload) cancel() {
	for _, cancel := range u.cancels {
		cancel()
	}
}

// change keeps inFlight true to a change of u.
func (q *Queue) change(u *upload, do func()) {
	q.inFlight -= u.bytesInFlight()
	do()
	q.inFlight += u.bytesInFlight()
}

func (u *upload) bytesInFlight() int64 {
	if u.copies == 0 || u.chunk != nil || u.dropped {
		return 0
	}
	return u.bytes
}

func (q *Queue) send(u *upload) {
	if u.copies == 0 {
		u.cancels = nil
	}
	q.change(u, func() { u.copies++ })
	u.among = q.inFlight
	sent := q.source.Now()
	// On a slow link a second copy would only take half of it from the first.
	u.retryAt = sent + max(q.Timeout, 2*q.took)
	built := func(bytes int64) { q.change(u, func() { u.bytes = bytes }) }
	u.cancels = append(u.cancels, q.source.Put(u.Span, built, func(c head.Chunk, err error) { q.answered(u, q.source.Now()-sent, c, err) }))
}

func (q *Queue) answered(u *upload, took time.Duration, c head.Chunk, err error) {
	wanted := u.chunk == nil && !u.dropped
	if wanted && (err == nil || took > q.target()) {
		q.fit(u.bytes, took, q.inFlight)
	}
	q.change(u, func() { u.copies-- })
	switch {
	case !wanted:
	case err != nil:
		u.failures++
		u.collided = u.collided || errors.Is(err, bucket.ErrConflict)
		u.retryAt = q.source.Now() + q.source.Backoff(u.failures)
	default:
		q.change(u, func() { u.chunk = &c })
		q.took, q.tookFor, q.tookAt = took, u.bytes, q.source.Now()
		// By fit alone the window would take half a dozen round trips to open, which are now of seconds.
		if took <= q.Timeout && q.source.BucketSlow() {
			q.setWindow(max(q.window, windowSlack*u.among))
		}
		u.cancel()
		for len(q.pending) > 0 && q.pending[0].chunk != nil {
			q.land(*q.pending[0].chunk)
			q.pending = q.pending[1:]
		}
	}
}

// An Oldest describes the chunk that the tip waits for.
type Oldest struct {
	Waited   time.Duration // since it was first sent
	Expected time.Duration // going by the last upload and its size, or 0 if none has succeeded yet
	Failures int
}

// Oldest returns the first chunk that is not up, or the zero Oldest.
func (q *Queue) Oldest() Oldest {
	if q.Idle() {
		return Oldest{}
	}
	u := q.pending[0]
	return Oldest{q.source.Now() - u.started, q.expected(u.bytes), u.failures}
}

// Failing reports whether some chunk keeps failing, or hangs. On a slow link an upload is meant to take its
// target. One that hangs has a second copy by then, which is given its time and some slack.
func (q *Queue) Failing(slack time.Duration) bool {
	now := q.source.Now()
	return slices.ContainsFunc(q.pending, func(u *upload) bool {
		second := q.target()
		if q.took > 0 {
			second = min(second, slack+2*q.expected(u.bytes))
		}
		return u.chunk == nil && (u.failures > 2 || now >= u.started+q.target()+second)
	})
}
