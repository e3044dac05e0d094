package upload

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-kv/cairn/internal/format/entry"
	"github.com/cairn-kv/cairn/internal/format/head"
)

const chunkBytes = 1 << 20

// fakeSource keeps each put until the test answers it.
type fakeSource struct {
	*Queue
	now   time.Duration
	held  int64
	puts  []*put
	moved map[entry.Index]entry.Index // from the start of a chunk to where it now ends
}

type put struct {
	Span
	built     func(int64)
	done      func(head.Chunk, error)
	cancelled bool
}

func (p *put) land() { p.done(head.Chunk{After: p.After, Last: p.Last}, nil) }

func newFake(headTook time.Duration) *fakeSource {
	f := &fakeSource{held: 1000 * chunkBytes}
	f.Queue = New(Config{ChunkBytes: chunkBytes, WindowBytesMax: 1000 * chunkBytes, Timeout: 3 * time.Second, FlushInterval: time.Second}, f, entry.Position{}, headTook)
	return f
}

func (f *fakeSource) Now() time.Duration        { return f.now }
func (f *fakeSource) Backoff(int) time.Duration { return 0 }
func (f *fakeSource) HeldBytesMax() int64       { return f.held }

func (f *fakeSource) BucketSlow() bool { return f.Latency(f.HeadTook()) >= 2*time.Second }

func (f *fakeSource) Find(s Span) Span {
	if last, ok := f.moved[s.After.Index]; ok {
		s.Last.Index = last
	}
	return s
}

func (f *fakeSource) Put(s Span, built func(int64), done func(head.Chunk, error)) func() {
	p := &put{Span: s, built: built, done: done}
	f.puts = append(f.puts, p)
	return func() { p.cancelled = true }
}

// fill adds chunks of ten entries while there is room, and returns their puts.
func (f *fakeSource) fill() []*put {
	for f.puts = nil; f.HasRoom(chunkBytes); {
		f.Add(Span{After: f.End(), Last: entry.Position{Index: f.End().Index + 10}, Size: chunkBytes})
	}
	return f.puts
}

// round lands a window of chunks, refilling it as a leader does, and returns the next.
func (f *fakeSource) round(puts []*put, took time.Duration) (next []*put) {
	f.now += took
	for _, p := range puts {
		p.land()
		next = append(next, f.fill()...)
	}
	return next
}

func TestAnyNumberOfChunksGoAtOnceToABucketThatIsOnlySlow(t *testing.T) {
	f := newFake(2 * time.Second)
	puts := f.fill()
	for range 10 {
		named := len(f.Landed())
		puts = f.round(puts, 2*time.Second)
		f.Named(named)
	}
	if len(puts) != 1000 || f.Latency(f.HeadTook()) != 6*time.Second {
		t.Errorf("%d chunks are in flight, and each takes %v to name", len(puts), f.Latency(f.HeadTook()))
	}
}

func TestChunksDoNotPileUpBehindAHeadThatHangs(t *testing.T) {
	f := newFake(100 * time.Millisecond)
	for puts := f.fill(); len(puts) > 0; puts = f.round(puts, time.Second) {
		if f.now > 10*time.Second {
			t.Fatalf("%d chunks are unnamed, and more are sent", len(f.Landed()))
		}
	}
	if f.Named(len(f.Landed())); len(f.fill()) == 0 {
		t.Error("the head has landed, and nothing is sent")
	}
}

func TestABuiltChunkTakesOnlyItsBytesOfTheWindow(t *testing.T) {
	f := newFake(0)
	for _, p := range f.fill() {
		p.built(chunkBytes / 2)
	}
	if more := len(f.fill()); more != 1 {
		t.Errorf("%d more chunks fit, and not 1", more)
	}
}

func TestAFailedChunkThatHasMovedToAnotherFileTakesTheLaterOnesAlong(t *testing.T) {
	f := newFake(0)
	puts := f.fill()
	f.now, f.moved = time.Second, map[entry.Index]entry.Index{0: 15}
	puts[0].done(head.Chunk{}, errors.New("refused"))
	f.Resend()
	puts[1].land()
	if o := f.Oldest(); !puts[1].cancelled || f.End().Index != 15 || o.Waited != time.Second || o.Failures != 1 {
		t.Fatalf("the queue ends at %d, and its oldest is %+v", f.End().Index, o)
	}
	f.puts[2].land()
	if run := f.Landed(); len(run) != 1 || run[0].Last.Index != 15 || f.inFlight != 0 {
		t.Errorf("%v have landed, and %d bytes are in flight", run, f.inFlight)
	}
}

func TestChunksThatFailedAreSentAgainOnlyAsFarAsTheMemoryAllows(t *testing.T) {
	f := newFake(0)
	puts := f.fill()
	for range 3 {
		puts = f.round(puts, time.Second)
	}
	for _, p := range puts {
		p.done(head.Chunk{}, errors.New("refused"))
	}
	f.held, f.puts = 3*chunkBytes, nil
	if all := f.Resend(); all || len(f.puts) != 3 {
		t.Errorf("%d of %d chunks are sent again, and not 3", len(f.puts), len(puts))
	}
}
