// Package squeeze compresses one value, with coders and buffers that it uses again.
// Each result depends only on the arguments, so pure packages may call it.
package squeeze

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

const (
	zstdWindowBytes = 256 << 10
	// scratchBytesMax is the largest buffer that is kept for the next value.
	scratchBytesMax = 4 << 20
)

// AppendS2 appends plain as an s2 block, unless that would be longer than bytesMax.
func AppendS2(b, plain []byte, bytesMax int) (_ []byte, ok bool) {
	b = slices.Grow(b, s2.MaxEncodedLen(len(plain)))
	if n := len(s2.Encode(b[len(b):cap(b)], plain)); n <= bytesMax {
		return b[:len(b)+n], true
	}
	return b, false
}

// UnS2 reports whether block has filled just plain.
func UnS2(plain, block []byte) bool {
	if n, err := s2.DecodedLen(block); err != nil || n != len(plain) {
		return false
	}
	_, err := s2.Decode(plain, block)
	return err == nil
}

// An encoder uses zstd's streaming calls, since they make no channel. One that is made in a synctest bubble cannot leave it.
type encoder struct {
	zstd  *zstd.Encoder
	frame bytes.Buffer
	again []byte
}

var encoders = sync.Pool{New: func() any {
	// The options are constants, so this cannot fail.
	z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	return &encoder{zstd: z}
}}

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
	e.frame.Reset()
	e.zstd.ResetContentSize(&e.frame, int64(len(plain)))
	if _, err := e.zstd.Write(plain); err != nil || e.zstd.Close() != nil || e.frame.Len() > bytesMax {
		return b, false
	}
	e.again = slices.Grow(e.again[:0], len(plain))
	if again, err := decoder.DecodeAll(e.frame.Bytes(), e.again); err != nil || !bytes.Equal(again, plain) {
		return b, false
	}
	return append(b, e.frame.Bytes()...), true
}

// decoder gives up on a frame that its destination has no room for.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(max(8, runtime.NumCPU())), zstd.WithDecodeAllCapLimit(true))

// UnZstd reports whether frame has filled just plain.
func UnZstd(plain, frame []byte) bool {
	out, err := decoder.DecodeAll(frame, plain[:0:len(plain)])
	if err != nil || len(out) != len(plain) {
		return false
	}
	copy(plain, out) // which costs nothing if they are the same memory, as they should be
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
