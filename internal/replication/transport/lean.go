package transport

import (
	"bytes"
	"cmp"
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
//	uvarint  twice the length of the body once it is decompressed, or 0 if it is not compressed; plus 1 if there are dense bytes
//	bytes    those, behind their length: parts that are compressed already, end to end
//
// The body follows:
//
//	uvarint  the number of the first frame that is kept
//	uvarint  how many frames, and for each:
//	           uvarint  twice its length, plus 1 if it is kept
//	           bytes    behind their length; then, until the frame is whole:
//	             uvarint  twice the length of a part, plus 1 if it is the next of the dense bytes
//	             or else a quote: a varint that is added to the last quote's number, and an offset as a uvarint
//	             bytes    behind their length
//	uvarint  the least number that may be quoted from now on

const (
	// A batch is lean only if it counts for so many bytes. Acknowledgements are below the
	// least, and one above the most would hold up its stream for over 10 ms.
	leanBytesMin = 192
	leanBytesMax = 4 << 20
	// quoteBytesMin is the least that is worth a search.
	quoteBytesMin = 32
	// denseBytesMin is the least that is worth keeping from zstd.
	denseBytesMin = 128
	// denseFrameBytesMin is the least frame that is searched for such parts.
	denseFrameBytesMin = 512
	// zstdBytesMin is the least that is worth a block.
	zstdBytesMin = 160
	// zstdWindowBytes is how far back the stream refers.
	zstdWindowBytes = 64 << 10
	// A stream spends at most one part in leanShare of its time on lean batches, and may get leanBurst ahead
	// of that. The others go as usual, so a stream that needs the speed has it.
	leanShare = 2
	leanBurst = 40 * time.Millisecond
	// zstd's time goes with the bytes that it saves. A stream on which it would save over floodRate a second would use all that share, and its
	// writes would queue. So once it is floodBytes ahead of that rate, only one batch in each probeInterval is lean. Packed values count
	// for nothing, so it takes small values, or ones that were left to their neighbours. See journal/981-zstd-on-a-busy-stream.md.
	floodRate     = 24 << 20
	floodBytes    = 3 << 20
	probeInterval = 100 * time.Millisecond
)

// A floodGauge is a leaky bucket, which tells a lasting flood from a burst.
type floodGauge struct {
	level float64 // in bytes, at most twice floodBytes so that it soon falls
	at    time.Time

	// These are of the lean batches, the sums mostly of the last few.
	bytes, saved float64
	notedAt      time.Time
}

// admits counts a batch, and reports whether it may be lean.
func (g *floodGauge) admits(now time.Time, bytes int) bool {
	before := max(0, g.level-floodRate*now.Sub(g.at).Seconds())
	g.level, g.at = min(before+float64(bytes)*g.saved/max(g.bytes, 1), 2*floodBytes), now
	return before <= floodBytes || now.Sub(g.notedAt) >= probeInterval && bytes <= packedBytesMax
}

// note takes in what zstd has saved of a lean batch.
func (g *floodGauge) note(now time.Time, bytes, saved int) {
	const decay = 7.0 / 8
	g.bytes, g.saved, g.notedAt = g.bytes*decay+float64(bytes), g.saved*decay+float64(max(saved, 0)), now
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
	dense  []byte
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
	if heartbeat && cap(w.plain)+cap(w.dense) > 4*packedBytesMax { // a burst must not hold memory for ever
		w.plain, w.dense, w.record = nil, nil, bytes.Buffer{}
	}
	now := time.Now()
	if heartbeat && w.ledger.leastQuotable(now) == w.told || !heartbeat && !w.hasTime(now, b) {
		return nil
	}
	defer w.pace.spend(now, leanShare)

	number, quotable := w.ledger.nextKept(), b.quotable
	w.plain = binary.AppendUvarint(binary.AppendUvarint(w.plain[:0], number), uint64(len(b.Frames)))
	w.dense = w.dense[:0]
	quoting, lastQuoted := w.ledger.holdsAny(), uint64(0)
	for i, frame := range b.Frames {
		word := uint64(len(frame)) << 1
		if len(quotable) > 0 && quotable[0] == i {
			if quotable = quotable[1:]; w.ledger.keep(number, frame) {
				word, number = word|1, number+1
			}
		}
		w.plain = binary.AppendUvarint(w.plain, word)
		if quoting || len(frame) >= denseFrameBytesMin && w.find != nil {
			frame = w.appendParts(frame, &lastQuoted)
		}
		w.plain = codec.AppendBytes(w.plain, frame)
	}
	w.told = w.ledger.leastQuotable(now)
	w.plain = binary.AppendUvarint(w.plain, w.told)
	record := w.compress()
	w.flood.note(now, b.cost, len(w.plain)+len(w.dense)-len(record))
	return record
}

// hasTime counts b, and reports whether the stream can afford to make it lean.
func (w *leanWriter) hasTime(now time.Time, b *Batch) bool {
	return w.flood.admits(now, b.cost) && w.pace.allows(now, leanBurst)
}

// appendParts appends frame through its last part that the peer has, or that is dense, and returns the rest.
func (w *leanWriter) appendParts(frame []byte, lastQuoted *uint64) (rest []byte) {
	subject, parts := w.find(frame)
	number, source := w.ledger.take(subject)
	// Each search goes on from the last, and the first that fails is the last, so that the time is linear.
	searched := 0
	for _, part := range parts {
		n, offset := len(part.Bytes), -1
		if n >= quoteBytesMin {
			if offset = bytes.Index(source[searched:], part.Bytes); offset < 0 {
				searched = len(source)
			}
		}
		if offset < 0 && (!part.Dense || n < denseBytesMin) {
			continue
		}
		at := bytes.Index(frame, part.Bytes)
		if at < 0 {
			break
		}
		w.plain, frame = codec.AppendBytes(w.plain, frame[:at]), frame[at+n:]
		if offset < 0 {
			w.plain, w.dense = binary.AppendUvarint(w.plain, uint64(n)<<1|1), append(w.dense, part.Bytes...)
			continue
		}
		w.plain = binary.AppendVarint(binary.AppendUvarint(w.plain, uint64(n)<<1), int64(number-*lastQuoted))
		w.plain = binary.AppendUvarint(w.plain, uint64(searched+offset))
		searched, *lastQuoted = searched+offset+n, number
	}
	return frame
}

// compress cannot fail: the options are constants, and it writes to memory.
func (w *leanWriter) compress() []byte {
	w.record.Reset()
	word := uint64(min(len(w.dense), 1))
	if len(w.plain) >= zstdBytesMin {
		word |= uint64(len(w.plain)) << 1
	}
	if w.record.Write(binary.AppendUvarint(w.record.AvailableBuffer(), word)); len(w.dense) > 0 {
		w.record.Write(binary.AppendUvarint(w.record.AvailableBuffer(), uint64(len(w.dense))))
		w.record.Write(w.dense)
	}
	if len(w.plain) < zstdBytesMin {
		w.record.Write(w.plain)
		return w.record.Bytes()
	}
	if w.zstd == nil {
		w.zstd, _ = zstd.NewWriter(&w.record, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderCRC(false))
	}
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
	plain, dense, err := d.decompress(record)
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
		frame := d.readFrame(&r, &dense, int(word>>1), &quoted)
		if r.Err() != nil {
			break
		}
		if b.Add(frame); word&1 != 0 {
			d.ledger.hold(number, frame, now)
			number++
		}
	}
	quotable := r.Uvarint()
	if err := cmp.Or(r.Finish(), dense.Finish()); err != nil {
		return fmt.Errorf("a lean batch: %w", err)
	}
	d.ledger.settle(number, quotable)
	return nil
}

func (d *leanReader) readFrame(r, dense *codec.Reader, length int, quoted *uint64) []byte {
	start := r.Bytes()
	if len(start) == length {
		return bytes.Clone(start) // whose memory need not be cleared first
	}
	frame := append(make([]byte, 0, length), start...)
	for len(frame) < length && r.Err() == nil {
		word := r.Uvarint()
		n := word >> 1
		if n == 0 || n > uint64(length-len(frame)) || word&1 != 0 && n > uint64(dense.Len()) {
			r.Fail("a part of impossible length")
			return nil
		}
		if word&1 != 0 {
			frame = append(append(frame, dense.Take(int(n))...), r.Bytes()...)
			continue
		}
		zigzag := r.Uvarint()
		*quoted += zigzag>>1 ^ -(zigzag & 1)
		source, offset := d.ledger.quoted(*quoted), r.Uvarint()
		if offset > uint64(len(source)) || n > uint64(len(source))-offset {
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

func (d *leanReader) decompress(record []byte) (plain []byte, dense codec.Reader, err error) {
	r := codec.NewReader(record)
	word := r.Uvarint()
	length := word >> 1
	if word&1 != 0 {
		dense = codec.NewReader(r.Bytes())
	}
	switch record = r.Take(r.Len()); {
	case r.Err() != nil || length == 0:
		return record, dense, r.Err()
	case length > 2*leanBytesMax:
		return nil, dense, fmt.Errorf("it has %d bytes", length)
	}
	d.blocks.Reset(record)
	if d.zstd == nil {
		// With no concurrency it has no goroutine, and reads no further than it must.
		if d.zstd, err = zstd.NewReader(&d.blocks, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowBytes)); err != nil {
			return nil, dense, err
		}
	}
	plain = slices.Grow(d.plain[:0], int(length))[:length]
	if cap(plain) <= 4*packedBytesMax {
		d.plain = plain
	}
	_, err = io.ReadFull(d.zstd, plain)
	return plain, dense, err
}
