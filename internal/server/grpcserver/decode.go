package grpcserver

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

// An item of a list takes as little as two bytes on the wire, and a hundred times that once it is decoded. So a
// request is charged for its lists, and for its depth, before it is decoded, and until it is let go of.
const (
	// ItemBytes is about what a message in a list takes, such as a compare or an operation, beside its keys and values.
	ItemBytes = 256
	// scalarBytes is the most that any other item takes.
	scalarBytes = 24
	// LevelBytes is what a message within a message adds to the stack of a goroutine that decodes or encodes it,
	// and that may then wait. The first LevelsFree are left to the limit on streams.
	LevelBytes = 1 << 10
	LevelsFree = 16
	// A goroutine ends with any request that is charged DeepBytes, and is not used for another.
	DeepBytes = 64 * LevelBytes
	// DecodedBytesFree are left to the limit on streams.
	DecodedBytesFree = 16 * ItemBytes
)

// DecodedBytes returns what decoding a message into m is charged, beside its bytes.
func DecodedBytes(encoded []byte, m proto.Message) int64 {
	n, levels := listBytes(encoded, m.ProtoReflect().Descriptor())
	if n += LevelBytes * int64(max(levels-LevelsFree, 0)); n > DecodedBytesFree {
		return n
	}
	return 0
}

// listBytes also returns how deep the message goes. It does not recurse, or it would itself take the stack that has yet to be charged.
func listBytes(b []byte, d protoreflect.MessageDescriptor) (total int64, levels int) {
	type part struct {
		b      []byte
		fields protoreflect.FieldDescriptors
		level  int
	}
	for parts := append(make([]part, 0, 8), part{b, d.Fields(), 0}); len(parts) > 0; {
		p := &parts[len(parts)-1]
		number, kind, tag := protowire.ConsumeTag(p.b)
		if kind == protowire.StartGroupType { // no client sends one, so the rest is taken to be as bad as it could be
			total, levels = total+ItemBytes*int64(len(p.b)/2), max(levels, p.level+len(p.b)/2)
			tag = -1
		}
		size := -1
		if tag > 0 {
			size = protowire.ConsumeFieldValue(number, kind, p.b[tag:])
		}
		if size < 0 { // it has ended, or decoding would fail here
			parts = parts[:len(parts)-1]
			continue
		}
		var content []byte
		if kind == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(p.b[tag:])
		}
		f, level := p.fields.ByNumber(number), p.level+1
		if p.b = p.b[tag+size:]; len(p.b) == 0 {
			parts = parts[:len(parts)-1]
		}
		if f == nil {
			continue
		}
		if f.Message() != nil && level <= protowire.DefaultRecursionLimit {
			parts, levels = append(parts, part{content, f.Message().Fields(), level}), max(levels, level)
		}
		switch {
		case !f.IsList():
		case f.Message() != nil:
			total += ItemBytes
		case f.Kind() == protoreflect.StringKind || f.Kind() == protoreflect.BytesKind:
			total += scalarBytes
		default: // packed numbers may take a byte each
			total += scalarBytes * int64(max(len(content), 1))
		}
	}
	return total, levels
}

// decode decodes the message that was last received.
func (c *Call) decode(message *buffer, m proto.Message) error {
	n := DecodedBytes(message.bytes, m)
	if err := c.chargeDecoded(n); err != nil {
		return err
	}
	c.deep = n >= DeepBytes
	if err := proto.Unmarshal(message.bytes, m); err != nil {
		return status.Errorf(codes.Internal, "cannot unmarshal the request: %v", err)
	}
	return nil
}

// chargeDecoded lets nothing overshoot a limit, since each connection may have a small limit to itself.
func (c *Call) chargeDecoded(n int64) error {
	if n == 0 {
		return nil
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.finished.Load() { // a stream may be read by another goroutine than its handler's
		return status.Error(codes.Canceled, "the call has ended")
	}
	if err := c.account.Reserve(quota.Bytes, n); err != nil {
		return c.conn.server.options.OverLimit(err)
	}
	c.charged, c.held, c.inUse = c.charged+n, c.held+n, c.inUse+n
	return nil
}
