package grpcserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// A call that names gzip may pack its messages, and gets its larger responses packed, as from gRPC's own server.

// gzipBytesMin is the least response that is worth packing.
const gzipBytesMin = 1 << 10

var (
	gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}
	gzipWriters = sync.Pool{New: func() any {
		w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // which fails only for an unknown level
		return w
	}}
)

// inTurnIfLarge runs work on so many bytes.
func (c *Call) inTurnIfLarge(size int, work func() error) error {
	if size < QueuedBytesMin {
		return work()
	}
	return c.account.Do(c.ctx, quota.Decoding, 1, work)
}

// unpack returns the plain form of the message that was last received. That is limited, vetted and
// charged by the size that ends it, before any of it is made, and must then have just that size.
func (c *Call) unpack(packed []byte) (plain []byte, _ error) {
	const sizeBytes = 4
	if len(packed) < sizeBytes {
		return nil, status.Error(codes.Internal, "cannot unpack the request: it is too short for gzip")
	}
	o, size := &c.conn.server.options, int(binary.LittleEndian.Uint32(packed[len(packed)-sizeBytes:]))
	if size > o.MessageBytesMax { // clients know this error by gRPC's words
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max (%d vs. %d)", size, o.MessageBytesMax)
	}
	if size > UnvettedBytesMax && c.account.Anonymous() {
		if err := o.Vet(c.ctx, size); err != nil {
			return nil, err
		}
	}
	c.conn.mu.Lock()
	err := c.charge(int64(size))
	if err == nil {
		c.inUse += int64(size)
	}
	c.conn.mu.Unlock()
	if err != nil {
		return nil, err
	}
	err = c.inTurnIfLarge(max(size, len(packed)), func() (err error) {
		r := gzipReaders.Get().(*gzip.Reader)
		defer gzipReaders.Put(r)
		if err = r.Reset(bytes.NewReader(packed)); err == nil {
			var whole bytes.Buffer
			whole.Grow(size + bytes.MinRead)
			_, err = whole.ReadFrom(io.LimitReader(r, int64(size)+1))
			plain = whole.Bytes()
		}
		if err != nil {
			return status.Errorf(codes.Internal, "cannot unpack the request: %v", err)
		} else if len(plain) != size {
			return status.Error(codes.Internal, "cannot unpack the request: it does not have the size that it gives")
		}
		return nil
	})
	return plain, err
}

func (c *Call) packs(size int) bool { return c.gzip && size >= gzipBytesMin }

// writePacked writes a whole message. The packed copy needs room of its own, and without that the message goes as it is.
func (c *Call) writePacked(size int, pieces [][]byte) error {
	room := c.account.Room()
	defer room.Release()
	if size >= QueuedBytesMin && !room.TryGrow(int64(size)) {
		return c.write(newOutgoing(size, pieces))
	}
	var packed pile
	err := c.inTurnIfLarge(size, func() error {
		w := gzipWriters.Get().(*gzip.Writer)
		defer gzipWriters.Put(w)
		defer w.Reset(nil) // or the pool would keep the message
		w.Reset(&packed)
		for _, piece := range pieces {
			_, _ = w.Write(piece) // as a pile's writes, it cannot fail
		}
		return w.Close()
	})
	if err != nil {
		return err
	}
	n := lengthOf(packed)
	if n >= size {
		room.Release()
		return c.write(newOutgoing(size, pieces))
	}
	room.Resize(min(int64(n), room.Bytes()))
	m := newOutgoing(n, packed)
	m.prefix[0] = 1
	if err := c.write(m); err != nil {
		return err
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.SentBytes += size - n
	return nil
}

// A pile is a buffer that is not copied whole as it grows.
type pile [][]byte

func (p *pile) Write(b []byte) (int, error) {
	const pieceBytes = 32 << 10
	if last := len(*p) - 1; last >= 0 && len((*p)[last]) < pieceBytes {
		(*p)[last] = append((*p)[last], b...)
	} else if last >= 0 {
		*p = append(*p, append(make([]byte, 0, pieceBytes+len(b)+bytes.MinRead), b...))
	} else {
		*p = append(*p, bytes.Clone(b))
	}
	return len(b), nil
}
