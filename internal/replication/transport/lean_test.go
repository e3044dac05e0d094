package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/head"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// In these tests a frame is a subject, a value, and a byte more.
func about(subject uint64, value []byte, last byte) []byte {
	return append(append(binary.LittleEndian.AppendUint64(nil, subject), value...), last)
}

func testQuoting(bytesMax int64) Quoting {
	subject := func(frame []byte) uint64 {
		if len(frame) <= 8 {
			return 0
		}
		return binary.LittleEndian.Uint64(frame)
	}
	return Quoting{BytesMax: bytesMax, Subject: subject, NewFinder: func() Finder {
		return func(frame []byte) (uint64, []parcel.Part) {
			if len(frame) <= 8 {
				return 0, nil
			}
			value := frame[8 : len(frame)-1]
			return subject(frame), []parcel.Part{{Bytes: value[:len(value)/2]}, {Bytes: value[len(value)/2:], Dense: len(value)%2 == 1}}
		}
	}}
}

func incompressible(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// A leanEnd is one process's half of two streams, with no sockets between.
type leanEnd struct {
	ledger   *ledger
	writer   *leanWriter
	reader   leanReader
	stop     func()
	inFlight []leanRecord // to the other
}

type leanRecord struct{ record, frame []byte }

func newLeanEnd(bytesMax int64) *leanEnd {
	all := &ledgers{Quoting: testQuoting(bytesMax), open: map[head.Member]*ledger{}}
	l, _ := all.use(head.Member{})
	return &leanEnd{ledger: l, writer: newLeanWriter(l), reader: leanReader{ledger: l}, stop: l.startHolding()}
}

// send returns the bytes that a frame takes. A nil one stands for a heartbeat.
func (e *leanEnd) send(frame []byte, quotable bool) int {
	b := &Batch{Lean: true}
	if quotable {
		b.AddQuotable(frame)
	} else if frame != nil {
		b.Add(frame)
	}
	e.writer.pace, e.writer.flood = pace{}, floodGauge{}
	record := e.writer.encode(b)
	if record != nil {
		e.inFlight = append(e.inFlight, leanRecord{bytes.Clone(record), frame})
	}
	return len(record)
}

func (e *leanEnd) deliver(t *testing.T, to *leanEnd, records int) {
	t.Helper()
	for ; records > 0 && len(e.inFlight) > 0; records, e.inFlight = records-1, e.inFlight[1:] {
		var b Batch
		if err := to.reader.decode(&b, e.inFlight[0].record); err != nil || !bytes.Equal(slices.Concat(b.Frames...), e.inFlight[0].frame) {
			t.Fatalf("a frame did not arrive as it was sent: %v", err)
		}
	}
}

// redial loses what is on its way to the other end, and starts a new stream.
func (e *leanEnd) redial(to *leanEnd) {
	e.stop()
	e.inFlight, e.writer, e.stop, to.reader = nil, newLeanWriter(e.ledger), e.ledger.startHolding(), leanReader{ledger: to.ledger}
}

func TestNoQuoteMissesOrIsWrongWhateverBreaks(t *testing.T) {
	random, quoted := rand.New(rand.NewPCG(1, 2)), 0
	ends := [2]*leanEnd{newLeanEnd(16 << 10), newLeanEnd(64 << 10)}
	var values [8][]byte // few subjects, so that one is often used again for other bytes
	for i := range values {
		values[i] = incompressible(random, 1000)
	}
	for range 20_000 {
		i, subject := random.IntN(2), random.IntN(len(values))
		from, to := ends[i], ends[1-i]
		switch n := random.IntN(400); {
		case n == 0:
			from.redial(to)
		case n < 20:
			from.send(nil, false)
		case n < 140:
			values[subject] = incompressible(random, 200+random.IntN(2000))
			from.send(about(uint64(subject+1), values[subject], 'q'), true)
		case n < 260:
			held := from.ledger.all.heldBytes.Load()
			from.send(about(uint64(subject+1), values[subject], 'a'), false)
			if len(from.writer.plain) < 100 && from.ledger.all.heldBytes.Load() < held {
				quoted++
			}
		default:
			from.deliver(t, to, random.IntN(6))
		}
		if l := from.ledger; l.keptBytes > l.all.BytesMax || l.all.heldBytes.Load() > l.all.BytesMax {
			t.Fatalf("it keeps %d bytes and holds %d", l.keptBytes, l.all.heldBytes.Load())
		}
	}
	if quoted < 200 {
		t.Errorf("only %d frames were quoted", quoted)
	}
}

func TestFramesThatAreNeverQuotedAreLetGo(t *testing.T) {
	random, author, peer := rand.New(rand.NewPCG(1, 2)), newLeanEnd(8<<10), newLeanEnd(1<<20)
	ask := func(subject uint64) { author.send(about(subject, incompressible(random, 1000), 'q'), true) }
	for subject := range uint64(4) {
		ask(subject + 1)
	}
	author.deliver(t, peer, 4)
	for subject := range uint64(20) { // these fill its room, and the peer never hears of them
		ask(subject + 10)
	}
	author.redial(peer)
	ask(100)
	author.deliver(t, peer, 1)

	peer.ledger.leastQuotable(time.Now().Add(quotableTime))
	peer.send(nil, false)
	peer.deliver(t, author, 1)
	if kept, held := author.ledger.keptBytes, peer.ledger.all.heldBytes.Load(); kept != 0 || held != 0 || len(peer.ledger.places) > 0 {
		t.Errorf("the author keeps %d bytes, and the peer holds %d", kept, held)
	}
}

func TestAStreamThatIsShortOfTimeSendsAsUsual(t *testing.T) {
	w, b := newLeanEnd(0).writer, batchOf(make([]byte, 1000))
	if w.encode(b) != nil {
		t.Error("a batch was lean without asking")
	}
	if b.Lean = true; w.encode(b) == nil {
		t.Error("the first batch was not lean")
	}
	if w.pace.spend(time.Now().Add(-time.Hour), leanShare); w.encode(b) != nil {
		t.Error("a batch was lean beyond the stream's share")
	}
}

func TestOnlyALastingFloodKeepsAStreamFromBeingLean(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newLeanEnd(0).writer
		// leanOf sends so many bytes a second for half a second, and returns how many of the 500 batches were lean.
		leanOf := func(rate int, dense bool) (lean int) {
			frame := make([]byte, rate/1000&^1+1)
			if dense {
				frame = about(0, incompressible(rand.New(rand.NewPCG(1, 2)), len(frame)), 0)
			}
			b := batchOf(frame)
			b.Lean = true
			for range 500 {
				if time.Sleep(time.Millisecond); w.encode(b) != nil {
					lean++
				}
			}
			return lean
		}
		if lean := leanOf(floodRate*9/10, false); lean != 500 {
			t.Errorf("just below the rate of a flood, %d batches were lean", lean)
		}
		if lean := leanOf(4*floodRate, false); lean < 10 || lean > 50 {
			t.Errorf("in a flood, %d batches were lean; want only its first", lean)
		}
		if lean := leanOf(floodRate/4, false); lean < 300 {
			t.Errorf("after the flood, only %d batches were lean", lean)
		}
		if leanOf(8*floodRate, true); leanOf(8*floodRate, true) != 500 {
			t.Error("a flood of values that are packed already keeps batches from being lean")
		}
	})
}

func TestADensePartGoesPastZstd(t *testing.T) {
	from, to := newLeanEnd(0), newLeanEnd(0)
	if sent := from.send(about(1, make([]byte, 10_001), 'a'), false); sent < 5001 || sent > 5100 {
		t.Errorf("a frame of zeros, half of which are said to be dense, takes %d bytes", sent)
	}
	from.deliver(t, to, 1)
}

func TestAValueDoesNotGoBackOverTheWire(t *testing.T) {
	var d directory
	var sent atomic.Int64
	lean := func(c *Config) { c.Compress, c.Quoting = true, testQuoting(8<<20) }
	author, peer := d.start(t, "a", lean), d.start(t, "b", lean, func(c *Config) {
		c.Bytes = func(string) (_, _ func(float64)) { return func(n float64) { sent.Add(int64(n)) }, nil }
	})
	connect(author, peer)
	value := incompressible(rand.New(rand.NewPCG(1, 2)), 100<<10)
	question, answer := &Batch{Lean: true}, &Batch{Lean: true}
	question.AddQuotable(about(1, value, 'q'))
	answer.Add(about(1, value, 'a'))
	began := time.Now()
	author.Transport.Send("b", question)
	peer.next()
	peer.Transport.Send("a", answer)
	if got := author.next(); !bytes.Equal(got[0], answer.Frames[0]) {
		t.Fatal("the answer changed on its way")
	}
	if sent.Load() > int64(len(value))/2 && time.Since(began) < quotableTime {
		t.Errorf("the peer sent %d bytes", sent.Load())
	}
}

func FuzzLeanBatch(f *testing.F) {
	value := bytes.Repeat([]byte("value "), 100)
	kept := about(1, value, 'q')
	peer := newLeanEnd(1 << 20)
	peer.ledger.hold(0, kept, time.Now())
	peer.send(about(1, value, 'a'), false)
	peer.send(kept, true)
	peer.send(about(2, value[1:], 'a'), false)
	for _, sent := range peer.inFlight {
		f.Add(sent.record)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		author := newLeanEnd(1 << 20)
		author.ledger.keep(0, kept)
		var b Batch
		if err := author.reader.decode(&b, record); err != nil && !errors.Is(err, codec.ErrCorrupt) || b.cost > leanBytesMax {
			t.Fatalf("read %d bytes, then %v", b.cost, err)
		}
	})
}

func TestFramesOutlastTheLongScratchThatTheyWereReadInto(t *testing.T) {
	var stream bytes.Buffer
	var sent, got [][]byte
	random, w := rand.New(rand.NewPCG(1, 2)), newFrameWriter(&stream, true)
	w.lean = newLeanEnd(0).writer
	for i, n := range []int{packedBytesMax, packedBytesMax, fullBytes + 1, fullBytes, packedBytesMax + 1, leanBytesMax + 1} {
		b := &Batch{Lean: i%2 == 0}
		b.Add(about(1, incompressible(random, n), 0))
		w.lean.pace = pace{}
		w.writeBatch(b)
		sent = append(sent, b.Frames...)
	}
	w.flush()
	err := readBatches(&stream, newLeanEnd(0).ledger, func(b *Batch) { got = append(got, b.Frames...) })
	if err != io.EOF || !slices.EqualFunc(got, sent, bytes.Equal) {
		t.Errorf("%d frames of %d came, or some changed: %v", len(got), len(sent), err)
	}
}
