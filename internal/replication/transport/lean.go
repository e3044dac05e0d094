package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/cairn-kv/cairn/internal/format/codec"
	"github.com/cairn-kv/cairn/internal/format/parcel"
)

// A lean batch spends processor time to save bytes, on a stream whose bytes are billed. It quotes
// what the peer has (see ledger.go), and the rest goes on a zstd stream that runs through all the
// connection's lean batches. See journal/690-bytes-between-zones.md.
//
//	uvarint  the length of what follows once it is decompressed, or 0 if it is not compressed
//	uvarint  the number of the first frame that is kept
//	uvarint  how many frames, and for each:
//	           uvarint  twice its length, plus 1 if it is kept
//	           bytes    behind their length; then, until the frame is whole:
//	             a quote: a varint that is added to the last quote's number, and as uvarints an offset and a length
//	             bytes    behind their length
//	uvarint  the least number that may be quoted from now on

const (
	// A batch is lean only if it counts for so many bytes. Acknowledgements are below the
	// least, and one above the most would hold up its stream for over 10 ms.
	leanBytesMin = 192
	leanBytesMax = 4 << 20
	// quoteBytesMin is the least that is worth a search.
	quoteBytesMin = 32
	// zstdBytesMin is the least that is worth a block.
	zstdBytesMin = 160
	// zstdWindowBytes is how far back the stream refers.
	zstdWindowBytes = 64 << 10
	// A stream spends at most one part in leanShare of its time on lean batches, and may get leanBurst ahead
	// of that. The others go as usual, so a stream that needs the speed has it.
	leanShare = 2
	leanBurst = 40 * time.Millisecond
	// A stream that carries over floodRate bytes a second would use all that share, and its writes would queue for zstd.
	// So none of its batches is lean, once it is floodBytes ahead of that rate. See journal/981-zstd-on-a-busy-stream.md.
	floodRate  = 32 << 20
	floodBytes = 4 << 20
)

// A floodGauge is a leaky bucket, which tells a lasting flood from a burst.
type floodGauge struct {
	level float64 // in bytes, at most twice floodBytes so that it soon falls
	at    time.Time
}

// add counts a batch, and reports whether the stream was flooded before it.
func (g *floodGauge) add(now time.Time, bytes int) (flooded bool) {
	before := max(0, g.level-floodRate*now.Sub(g.at).Seconds())
	g.level, g.at = min(before+float64(bytes), 2*floodBytes), now
	return before > floodBytes
}

// A leanWriter encodes one stream's lean batches.
type leanWriter struct {
	ledger *ledger
	find   Finder // or nil
	told   uint64 // the least quotable number, as the peer last heard it
	pace   pace
	flood  floodGauge

	zstd   *zstd.Encoder // writes to record; nil until it is needed
	plain  []byte
	record bytes.Buffer
}

func newLeanWriter(l *ledger) *leanWriter {
	w := &leanWriter{ledger: l}
	if l.all.NewFinder != nil {
		w.find = l.all.NewFinder()
	}
	return w
}

// encode returns b as a lean batch, which is good until the next call, or nil if b should go as usual.
func (w *leanWriter) encode(b *Batch) []byte {
	heartbeat := len(b.Frames) == 0
	if !heartbeat && (!b.Lean || b.cost < leanBytesMin || b.cost > leanBytesMax) {
		return nil
	}
	if heartbeat && cap(w.plain) > 4*packedBytesMax { // a burst must not hold memory for ever
		w.plain, w.record = nil, bytes.Buffer{}
	}
	now := time.Now()
	if heartbeat && w.ledger.leastQuotable(now) == w.told || !heartbeat && !w.hasTime(now, b) {
		return nil
	}
	defer w.pace.spend(now, leanShare)

	number, quotable := w.ledger.nextKept(), b.quotable
	w.plain = binary.AppendUvarint(binary.AppendUvarint(w.plain[:0], number), uint64(len(b.Frames)))
	quoting, lastQuoted := w.ledger.holdsAny(), uint64(0)
	for i, frame := range b.Frames {
		word := uint64(len(frame)) << 1
		if len(quotable) > 0 && quotable[0] == i {
			if quotable = quotable[1:]; w.ledger.keep(number, frame) {
				word, number = word|1, number+1
			}
		}
		w.plain = binary.AppendUvarint(w.plain, word)
		if quoting {
			frame = w.appendQuotes(frame, &lastQuoted)
		}
		w.plain = codec.AppendBytes(w.plain, frame)
	}
	w.told = w.ledger.leastQuotable(now)
	w.plain = binary.AppendUvarint(w.plain, w.told)
	return w.compress()
}

// hasTime counts b, and reports whether the stream can afford to make it lean.
func (w *leanWriter) hasTime(now time.Time, b *Batch) bool {
	return !w.flood.add(now, b.cost) && w.pace.allows(now, leanBurst)
}

// appendQuotes appends frame through the last part that the peer has, and returns the rest.
func (w *leanWriter) appendQuotes(frame []byte, lastQuoted *uint64) (rest []byte) {
	subject, parts := w.find(frame)
	number, source := w.ledger.take(subject)
	// Each search goes on from the last, and the first that fails is the last, so that the time is linear.
	searched := 0
	for _, part := range parts {
		if len(part) < quoteBytesMin {
			continue
		}
		offset := bytes.Index(source[searched:], part)
		if offset < 0 {
			break
		}
		at := bytes.Index(frame, part)
		if at < 0 {
			break
		}
		w.plain = binary.AppendVarint(codec.AppendBytes(w.plain, frame[:at]), int64(number-*lastQuoted))
		w.plain = binary.AppendUvarint(binary.AppendUvarint(w.plain, uint64(searched+offset)), uint64(len(part)))
		frame, searched, *lastQuoted = frame[at+len(part):], searched+offset+len(part), number
	}
	return frame
}

// compress cannot fail: the options are constants, and it writes to memory.
func (w *leanWriter) compress() []byte {
	w.record.Reset()
	if len(w.plain) < zstdBytesMin {
		w.record.WriteByte(0)
		w.record.Write(w.plain)
		return w.record.Bytes()
	}
	if w.zstd == nil {
		w.zstd, _ = zstd.NewWriter(&w.record, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderCRC(false))
	}
	w.record.Write(binary.AppendUvarint(w.record.AvailableBuffer(), uint64(len(w.plain))))
	_, _ = w.zstd.Write(w.plain)
	_ = w.zstd.Flush()
	return w.record.Bytes()
}

// A leanReader decodes one stream's lean batches.
type leanReader struct {
	ledger *ledger
	zstd   *zstd.Decoder // reads from blocks; nil until it is needed
	blocks bytes.Reader
	plain  []byte
}

// decode adds a lean batch's frames to b.
func (d *leanReader) decode(b *Batch, record []byte) error {
	plain, err := d.decompress(record)
	if err != nil {
		return fmt.Errorf("%w: a lean batch: %v", codec.ErrCorrupt, err)
	}
	r, now := codec.NewReader(plain), time.Now()
	number, quoted := r.Uvarint(), uint64(0)
	for range r.Count() {
		word := r.Uvarint()
		if word>>1 > leanBytesMax || b.cost+parcel.FrameCostBytes+int(word>>1) > leanBytesMax {
			return fmt.Errorf("%w: a lean batch is too long", codec.ErrCorrupt)
		}
		frame := d.readFrame(&r, int(word>>1), &quoted)
		if r.Err() != nil {
			break
		}
		if b.Add(frame); word&1 != 0 {
			d.ledger.hold(number, frame, now)
			number++
		}
	}
	quotable := r.Uvarint()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("a lean batch: %w", err)
	}
	d.ledger.settle(number, quotable)
	return nil
}

func (d *leanReader) readFrame(r *codec.Reader, length int, quoted *uint64) []byte {
	start := r.Bytes()
	if len(start) == length {
		return bytes.Clone(start) // whose memory need not be cleared first
	}
	frame := append(make([]byte, 0, length), start...)
	for len(frame) < length && r.Err() == nil {
		zigzag := r.Uvarint()
		*quoted += zigzag>>1 ^ -(zigzag & 1)
		source, offset, n := d.ledger.quoted(*quoted), r.Uvarint(), r.Uvarint()
		if n == 0 || offset > uint64(len(source)) || n > uint64(len(source))-offset {
			r.Fail("a quote of what was not kept")
			return nil
		}
		frame = append(append(frame, source[offset:offset+n]...), r.Bytes()...)
	}
	if len(frame) != length {
		r.Fail("a frame of the wrong length")
	}
	return frame
}

func (d *leanReader) decompress(record []byte) (plain []byte, err error) {
	r := codec.NewReader(record)
	length := r.Uvarint()
	switch record = r.Take(r.Len()); {
	case r.Err() != nil || length == 0:
		return record, r.Err()
	case length > 2*leanBytesMax:
		return nil, fmt.Errorf("it has %d bytes", length)
	}
	d.blocks.Reset(record)
	if d.zstd == nil {
		// With no concurrency it has no goroutine, and reads no further than it must.
		if d.zstd, err = zstd.NewReader(&d.blocks, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowBytes)); err != nil {
			return nil, err
		}
	}
	plain = slices.Grow(d.plain[:0], int(length))[:length]
	if cap(plain) <= 4*packedBytesMax {
		d.plain = plain
	}
	_, err = io.ReadFull(d.zstd, plain)
	return plain, err
}
