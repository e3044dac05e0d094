// Package squeeze compresses one value, with coders and buffers that it uses again.
// Each result depends only on the arguments, so pure packages may call it.
package squeeze

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	zstdWindowBytes  = 256 << 10
	snappyBlockBytes = 64 << 10
	// decoderSlackBytes of room beyond its output let the decoder copy in whole words.
	decoderSlackBytes = 32
	// scratchBytesMax is the largest buffer that is kept for the next value.
	scratchBytesMax = 4 << 20
)

// AppendS2 appends plain as an s2 block, unless that would be longer than bytesMax.
func AppendS2(b, plain []byte, bytesMax int) (_ []byte, ok bool) {
	if looksRandom(plain) {
		return b, false
	}
	b = slices.Grow(b, s2.MaxEncodedLen(len(plain)))
	if n := len(s2.Encode(b[len(b):cap(b)], plain)); n <= bytesMax {
		return b[:len(b)+n], true
	}
	return b, false
}

// looksRandom reports whether a long value repeats nothing in two samples. Trying all of it would take three copies.
func looksRandom(plain []byte) bool {
	const sampleBytes = 16 << 10
	if len(plain) < 16*sampleBytes {
		return false
	}
	middle := plain[len(plain)/2:]
	return s2.EstimateBlockSize(plain[:sampleBytes]) < 0 && s2.EstimateBlockSize(middle[:2*sampleBytes]) < 0
}

// UnS2 reports whether block has filled just plain.
func UnS2(plain, block []byte) bool {
	if n, err := s2.DecodedLen(block); err != nil || n != len(plain) {
		return false
	}
	_, err := s2.Decode(plain, block)
	return err == nil
}

// An encoder makes zstd frames in one of two ways.
//
// zstd's own search has a table of 256 KiB. On a busy node that has left the processor's cache by the next value, which makes
// one of 7 KB take 150 µs in place of 45. So a value that fits one Snappy block is searched by Snappy, whose
// table is small, and zstd only codes the result. That takes 60 µs there, for 2% more bytes.
type encoder struct {
	//lint:ignore SA1019 Nothing else in the library has a small table. Its frames are ordinary ones, so encode can take over at any time.
	converter zstd.SnappyConverter
	snappy    []byte
	reader    bytes.Reader
	// zstd is used by its streaming calls, since they make no channel. One that is made in a synctest bubble cannot leave it.
	zstd *zstd.Encoder // nil until it is needed

	frame bytes.Buffer
	again []byte
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) release() {
	if cap(e.again) > scratchBytesMax || e.frame.Cap() > scratchBytesMax {
		e.again, e.frame = nil, bytes.Buffer{}
	}
	encoders.Put(e)
}

// AppendZstd appends plain as a zstd frame, unless that would be longer than bytesMax. It decodes the frame
// first. Nobody else does before a write is confirmed, and a fault of the encoder must not cost the value.
func AppendZstd(b, plain []byte, bytesMax int) (_ []byte, ok bool) {
	e := encoders.Get().(*encoder)
	defer e.release()
	if e.frame.Reset(); len(plain) <= snappyBlockBytes {
		ok = e.convert(plain)
	} else {
		ok = !looksRandom(plain) && e.encode(plain)
	}
	if !ok || e.frame.Len() > bytesMax {
		return b, false
	}
	e.again = slices.Grow(e.again[:0], len(plain)+decoderSlackBytes)
	if again, err := decode(e.frame.Bytes(), e.again); err != nil || !bytes.Equal(again, plain) {
		return b, false
	}
	return append(b, e.frame.Bytes()...), true
}

// convert gives up at once on a value that repeats nothing.
func (e *encoder) convert(plain []byte) bool {
	// A Snappy stream of one block: its identifier, the block's kind and length, and a checksum that the converter ignores.
	const identifier, checksumBytes = "\xff\x06\x00\x00sNaPpY", 4
	const start = len(identifier) + 4 + checksumBytes
	e.snappy = slices.Grow(append(e.snappy[:0], identifier...), start+s2.MaxEncodedLen(len(plain)))
	n := len(s2.EncodeSnappy(e.snappy[start:cap(e.snappy)], plain))
	if n >= len(plain) {
		return false
	}
	e.snappy = binary.LittleEndian.AppendUint32(e.snappy, uint32(checksumBytes+n)<<8)[:start+n]
	e.reader.Reset(e.snappy)
	_, err := e.converter.Convert(&e.reader, &e.frame)
	return err == io.EOF // which is how it ends
}

func (e *encoder) encode(plain []byte) bool {
	if e.zstd == nil { // the options are constants, so this cannot fail
		e.zstd, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	}
	e.zstd.ResetContentSize(&e.frame, int64(len(plain)))
	_, err := e.zstd.Write(plain)
	return err == nil && e.zstd.Close() == nil
}

// decoders give up on a frame that their destination has no room for. Each has a channel, so all are made outside any synctest bubble.
var decoders = func() (all []*zstd.Decoder) {
	for range 2 * max(4, runtime.NumCPU()) {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		all = append(all, d)
	}
	return all
}()

var dealt atomic.Uint32

// nearDecoders gives a processor the decoder that it had last, whose tables are in its cache. One that two have is used in turn.
var nearDecoders = sync.Pool{New: func() any { return decoders[dealt.Add(1)%uint32(len(decoders))] }}

func decode(frame, into []byte) ([]byte, error) {
	d := nearDecoders.Get().(*zstd.Decoder)
	defer nearDecoders.Put(d)
	return d.DecodeAll(frame, into)
}

// The decoder copies in whole words only if it has room for a whole block, however short the value. That saves more than another copy costs.
type roomyBuffer [snappyBlockBytes + decoderSlackBytes]byte

var roomyBuffers = sync.Pool{New: func() any { return new(roomyBuffer) }}

// UnZstd reports whether frame has filled just plain.
func UnZstd(plain, frame []byte) bool {
	into := plain[:0:len(plain)]
	if len(plain) <= snappyBlockBytes {
		roomy := roomyBuffers.Get().(*roomyBuffer)
		defer roomyBuffers.Put(roomy)
		into = roomy[:0]
	}
	out, err := decode(frame, into)
	if err != nil || len(out) != len(plain) {
		return false
	}
	copy(plain, out) // which costs nothing if they are the same memory
	return true
}

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// WithCopy calls use with a copy of b that lasts as long as the call. It lets b be decompressed over itself.
func WithCopy(b []byte, use func([]byte)) {
	scratch := scratches.Get().(*[]byte)
	*scratch = append((*scratch)[:0], b...)
	if use(*scratch); cap(*scratch) <= scratchBytesMax {
		scratches.Put(scratch)
	}
}
