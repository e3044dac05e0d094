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

// writePacked writes a whole message.
func (c *Call) writePacked(size int, pieces [][]byte) error {
	var packed bytes.Buffer
	err := c.inTurnIfLarge(size, func() error {
		w := gzipWriters.Get().(*gzip.Writer)
		defer gzipWriters.Put(w)
		defer w.Reset(nil) // or the pool would keep the message
		w.Reset(&packed)
		for _, piece := range pieces {
			_, _ = w.Write(piece) // as a buffer's writes, it cannot fail
		}
		return w.Close()
	})
	if err != nil {
		return err
	} else if packed.Len() >= size {
		return c.write(newOutgoing(size, pieces))
	}
	m := newOutgoing(packed.Len(), [][]byte{packed.Bytes()})
	m.prefix[0] = 1
	return c.write(m)
}
