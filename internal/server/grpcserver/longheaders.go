package grpcserver

import (
	"bytes"
	"time"

	"golang.org/x/net/http2"
)

// anyField is the code of a field that is in HPACK's static table.
const anyField = 0x82

// readFrame is the framer's ReadFrame, but for headers that take several frames. The framer
// would decode those as they come, which makes them up to fifty times larger, wait for the rest
// for ever, and keep a buffer of their size afterwards. Here they are gathered first.
func (c *conn) readFrame(framer *http2.Framer) (http2.Frame, error) {
	first, err := framer.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	if first.Type != http2.FrameHeaders || first.Flags.Has(http2.FlagHeadersEndHeaders) {
		return framer.ReadFrameForHeader(first)
	}
	if note := c.server.options.LongHeaders; note != nil {
		defer note(c.ctx)()
	}
	defer time.AfterFunc(prefaceTimeout, func() { c.socket.Close() }).Stop()
	decoder := framer.ReadMetaHeaders
	framer.ReadMetaHeaders = nil
	defer func() { framer.ReadMetaHeaders = decoder }()

	var block []byte
	for frame, err := framer.ReadFrameForHeader(first); ; frame, err = framer.ReadFrame() {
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
	var joined bytes.Buffer
	whole := http2.NewFramer(&joined, &joined)
	whole.ReadMetaHeaders, whole.MaxHeaderListSize = decoder, framer.MaxHeaderListSize
	flags := first.Flags&http2.FlagHeadersEndStream | http2.FlagHeadersEndHeaders
	if err := whole.WriteRawFrame(http2.FrameHeaders, flags, first.StreamID, block); err != nil {
		return nil, err
	}
	defer decoder.DecodeFull([]byte{anyField}) // a decoder keeps the last that it was given
	return whole.ReadFrame()
}
