package grpcserver

import (
	"math"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// anyField is the code of a field that is in HPACK's static table.
	anyField = 0x82
	// fieldsKeptMax bounds the memory that a connection keeps for the next headers.
	fieldsKeptMax = 32
	validBytesMax = 64
)

// A fieldDecoder turns blocks of headers into fields. The framer could, but it makes
// a kilobyte of garbage for each block, which is more than all the rest of a small write.
type fieldDecoder struct {
	hpack    *hpack.Decoder
	bytesMax int
	valid    [8]string

	// These are of the block that is being decoded.
	frame      http2.MetaHeadersFrame
	bytes      int
	malformed  bool
	pseudoSeen uint8 // a bit for each, and all bits once a regular field has come
}

func (d *fieldDecoder) init(bytesMax int) {
	d.hpack, d.bytesMax = hpack.NewDecoder(headerTableBytes, d.add), bytesMax
	d.hpack.SetMaxStringLength(bytesMax)
}

// decode returns a frame that is good until forget.
func (d *fieldDecoder) decode(f *http2.HeadersFrame, block []byte) (http2.Frame, error) {
	d.frame.HeadersFrame = f
	d.hpack.SetEmitEnabled(true)
	if _, err := d.hpack.Write(block); err != nil || d.hpack.Close() != nil {
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	}
	if d.malformed {
		return nil, http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeProtocol}
	}
	return &d.frame, nil
}

func (d *fieldDecoder) forget() {
	fields := d.frame.Fields
	if clear(fields); cap(fields) > fieldsKeptMax {
		fields = nil
	}
	d.frame, d.bytes, d.malformed, d.pseudoSeen = http2.MetaHeadersFrame{Fields: fields[:0]}, 0, false, 0
}

func (d *fieldDecoder) add(f hpack.HeaderField) {
	d.bytes += int(f.Size())
	d.malformed = !d.noteName(f.Name) || !d.isValid(f.Value)
	if d.frame.Truncated = d.bytes > d.bytesMax; d.malformed || d.frame.Truncated {
		d.hpack.SetEmitEnabled(false)
		return
	}
	d.frame.Fields = append(d.frame.Fields, f)
}

// isValid checks a value, unless the last block had the same in that place. One from HPACK's table is even the same string.
func (d *fieldDecoder) isValid(value string) bool {
	i := len(d.frame.Fields)
	if i < len(d.valid) && d.valid[i] == value {
		return true
	}
	valid := httpguts.ValidHeaderFieldValue(value)
	if valid && i < len(d.valid) && len(value) <= validBytesMax {
		d.valid[i] = value
	}
	return valid
}

// noteName reports whether HTTP/2 allows a request to have that name next.
func (d *fieldDecoder) noteName(name string) bool {
	var bit uint8
	switch name {
	case ":method":
		bit = 1
	case ":scheme":
		bit = 2
	case ":path":
		bit = 4
	case ":authority":
		bit = 8
	case ":protocol":
		bit = 16
	case "content-type", "te", "user-agent", "grpc-timeout", "grpc-accept-encoding": // which need no check
		d.pseudoSeen = math.MaxUint8
		return true
	default:
		d.pseudoSeen = math.MaxUint8
		return httpguts.ValidHeaderFieldName(name) && strings.ToLower(name) == name
	}
	first := d.pseudoSeen&bit == 0
	d.pseudoSeen |= bit
	return first
}

// readFrame is the framer's ReadFrame, with headers decoded. Those that take several frames
// are gathered first: decoded, they could be fifty times larger while they waited for the rest.
func (c *conn) readFrame(framer *http2.Framer) (http2.Frame, error) {
	c.fields.forget()
	header, err := framer.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	if header.Type == http2.FrameHeaders && !header.Flags.Has(http2.FlagHeadersEndHeaders) {
		return c.readLongHeaders(framer, header)
	}
	frame, err := framer.ReadFrameForHeader(header)
	if f, ok := frame.(*http2.HeadersFrame); ok {
		return c.fields.decode(f, f.HeaderBlockFragment())
	}
	return frame, err
}

func (c *conn) readLongHeaders(framer *http2.Framer, header http2.FrameHeader) (http2.Frame, error) {
	if note := c.server.options.LongHeaders; note != nil {
		defer note(c.ctx)()
	}
	defer time.AfterFunc(prefaceTimeout, func() { c.socket.Close() }).Stop()
	var block []byte
	for frame, err := framer.ReadFrameForHeader(header); ; frame, err = framer.ReadFrame() {
		part, ok := frame.(interface { // the framer allows no other frames here
			HeaderBlockFragment() []byte
			HeadersEnded() bool
		})
		if err != nil || !ok || len(block) > 2*c.server.options.HeaderBytesMax {
			return nil, http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if block = append(block, part.HeaderBlockFragment()...); part.HeadersEnded() {
			break
		}
	}
	defer c.fields.hpack.DecodeFull([]byte{anyField}) // a decoder keeps the last that it was given
	header.Length = uint32(len(block))
	return c.fields.decode(&http2.HeadersFrame{FrameHeader: header}, block)
}
