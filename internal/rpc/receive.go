package rpc

import (
	"encoding/binary"
	"io"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/quota"
)

const (
	// overheadBytes are charged for each message or header, beside its length.
	overheadBytes = 64
	// streamBytesSure are never refused to a stream that has been let in. Its watches
	// and leases must not end because other calls hold all that their client may.
	streamBytesSure = 16 << 10
)

// receive gathers a frame into messages. It needs the connection's lock.
func (c *Call) receive(f *http2.DataFrame) error {
	if c.halfClosed {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeStreamClosed}
	}
	if c.credit -= int(f.Length); c.credit < 0 {
		return http2.StreamError{StreamID: c.id, Code: http2.ErrCodeFlowControl}
	}
	data := f.Data()
	c.halfClosed = f.StreamEnded()
	c.giveCredit(int(f.Length) - len(data)) // padding
	for len(data) > 0 && c.refusal == nil {
		if c.partial == nil {
			n := copy(c.prefix[c.prefixed:], data)
			if data, c.prefixed = data[n:], c.prefixed+n; c.prefixed < prefixBytes {
				break
			}
			if c.refusal = c.beginMessage(); c.refusal != nil {
				break
			}
		}
		n := min(len(data), c.missing)
		c.partial.bytes, data = append(c.partial.bytes, data[:n]...), data[n:]
		if c.missing -= n; c.missing == 0 {
			c.inbox, c.partial, c.prefixed = append(c.inbox, c.partial), nil, 0
		}
	}
	if c.halfClosed && c.prefixed > 0 && c.refusal == nil {
		c.refusal = status.Error(codes.Internal, "the request ends in the middle of a message")
	}
	if len(c.inbox) > 0 || c.halfClosed || c.refusal != nil {
		rouse(c.readable)
	}
	return nil
}

// beginMessage charges for a whole message as soon as its length is known, so that
// one which is never finished counts too.
func (c *Call) beginMessage() error {
	o := &c.conn.server.options
	size := int(binary.BigEndian.Uint32(c.prefix[1:]))
	switch {
	case c.prefix[0] != 0:
		return status.Error(codes.Unimplemented, "compressed messages are not supported")
	case size > o.MessageBytesMax: // clients know this error by gRPC's words
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, o.MessageBytesMax)
	}
	if err := c.charge(cost(size)); err != nil {
		return err
	}
	if c.missing = size; len(c.inbox) > 0 && size < 1<<pooledShiftMin {
		c.partial = &buffer{make([]byte, 0, size)} // a window has room for very many
	} else {
		c.partial = borrow(size)
	}
	return nil
}

func cost(size int) int64 { return int64(size + overheadBytes) }

// charge counts n bytes against the client, until the call ends at the latest.
func (c *Call) charge(n int64) error {
	if c.method.streams && c.charged+n <= streamBytesSure {
		c.account.Force(quota.Bytes, n)
	} else if err := c.account.Take(quota.Bytes, n); err != nil {
		return c.conn.server.options.OverLimit(err)
	}
	c.charged += n
	return nil
}

// giveCredit lets the client send n more bytes, sooner or later. It reports whether it wrote a frame.
func (c *Call) giveCredit(n int) bool {
	if c.owed += n; c.owed < c.conn.server.callWindowBytes()/4 || c.halfClosed {
		return false
	}
	c.conn.writeUint32s(http2.FrameWindowUpdate, c.id, uint32(c.owed))
	c.credit, c.owed = c.credit+c.owed, 0
	return true
}

// RecvMsg waits for the next message. That stays charged to the client until the
// one after is asked for, or the call ends.
func (c *Call) RecvMsg(m any) error {
	message, err := c.next()
	if err == io.EOF && !c.method.streams {
		return status.Error(codes.Internal, "the call has no request")
	} else if err != nil {
		return err
	}
	defer message.giveBack()
	if err := proto.Unmarshal(message.bytes, m.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "cannot unmarshal the request: %v", err)
	}
	return nil
}

func (c *Call) next() (*buffer, error) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	for {
		switch err := c.over(); {
		case err != nil:
			return nil, err
		case c.inUse > 0:
			c.account.Release(quota.Bytes, c.inUse)
			c.charged, c.inUse = c.charged-c.inUse, 0
		case len(c.inbox) > 0:
			message := c.inbox[0]
			c.inbox[0], c.inbox, c.inUse = nil, c.inbox[1:], cost(message.len())
			if c.giveCredit(prefixBytes + message.len()) {
				c.conn.flush()
			}
			return message, nil
		case c.refusal != nil:
			return nil, c.refusal
		case c.halfClosed:
			return nil, io.EOF
		case c.readable == nil:
			c.readable = make(chan struct{}, 1)
		default:
			c.await(c.readable)
		}
	}
}
