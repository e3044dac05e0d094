package wire

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"
)

// WindowBytes is the generator's flow-control window. It is fixed, which spares
// both sides gRPC's bandwidth probes.
const WindowBytes = 4 << 20

// A silent server is pinged after PingAfter, and given up after as long again.
const PingAfter = 10 * time.Second

const (
	streamID = 1
	// HTTP/2's own values, until a peer says otherwise.
	initialWindowBytes = 65535
	frameBytesMax      = 16384
	headerTableBytes   = 4096

	prefixBytes     = 5 // before each gRPC message: a compression flag, and its length
	readBufferBytes = 64 << 10
	dialTimeout     = 5 * time.Second
)

// A Call is a gRPC stream whose requests are all known at the start.
type Call struct {
	Method   string
	Metadata map[string]string
	Requests []proto.Message // 64 KB at most, so they need no flow control
	// Place, if not nil, is held throughout, but for while a read waits.
	Place sync.Locker
}

// ErrCallTooLarge is the one error from Stream that no other server can cure.
var ErrCallTooLarge = errors.New("the stream's requests exceed HTTP/2's initial window")

// Stream makes the call on a connection of its own, and gives sink each response
// until ctx or the stream ends. It always returns an error.
//
// It does on the calling goroutine what gRPC's client spreads over several. The
// hand-offs between those cost more than all the rest of a delivery.
func (c Call) Stream(ctx context.Context, address string, sink Sink) error {
	if c.Place != nil {
		c.Place.Lock()
		defer c.Place.Unlock()
	}
	opening, err := c.opening(address)
	if err != nil {
		return err
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	s := &stream{conn: conn, sink: sink, place: c.Place}
	if s.in, err = newSocketReader(conn.(*net.TCPConn)); err != nil {
		return err
	}
	s.framer = http2.NewFramer(conn, s)
	s.framer.SetReuseFrames()
	s.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	_, err = conn.Write(opening)
	for err = errors.Join(err, conn.SetReadDeadline(time.Now().Add(PingAfter))); err == nil; {
		err = s.handleFrame()
	}
	return err
}

// opening returns all that the client sends unprompted.
func (c Call) opening(authority string) ([]byte, error) {
	var body []byte
	for _, request := range c.Requests {
		encoded, err := proto.Marshal(request)
		if err != nil {
			return nil, err
		}
		body = append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(encoded))), encoded...)
	}
	if len(body) > initialWindowBytes {
		return nil, ErrCallTooLarge
	}
	usual := requestHeaders(c.Method, authority)
	headers := usual[:]
	for name, value := range c.Metadata {
		headers = append(headers, hpack.HeaderField{Name: name, Value: value})
	}
	var block bytes.Buffer
	var err error
	encoder := hpack.NewEncoder(&block)
	for _, h := range headers {
		err = errors.Join(err, encoder.WriteField(h))
	}
	out := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(out, nil)
	err = errors.Join(err,
		framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: WindowBytes}),
		framer.WriteWindowUpdate(0, WindowBytes-initialWindowBytes),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	for piece := range slices.Chunk(body, frameBytesMax) {
		err = errors.Join(err, framer.WriteData(streamID, false, piece))
	}
	return out.Bytes(), err
}

// requestHeaders returns those that gRPC's client begins every call with.
func requestHeaders(method, authority string) [7]hpack.HeaderField {
	return [...]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: method}, {Name: ":authority", Value: authority},
		{Name: "content-type", Value: "application/grpc"}, {Name: "user-agent", Value: "cairn-bench"}, {Name: "te", Value: "trailers"},
	}
}

type stream struct {
	conn     net.Conn
	in       *socketReader
	framer   *http2.Framer
	sink     Sink
	place    sync.Locker
	partial  *bytes.Buffer // the start of a message, or nil
	consumed uint32        // of the window, since the last update
	heard    bool          // anything, since the read deadline was set
	pinged   bool
}

// Read is for the framer.
func (s *stream) Read(b []byte) (int, error) {
	some, err := s.next(len(b))
	return copy(b, some), err
}

// next returns up to n bytes, which are good until it is called again.
func (s *stream) next(n int) (some []byte, err error) {
	if len(s.in.unread) == 0 {
		err = s.fill()
	}
	n = min(n, len(s.in.unread))
	some, s.in.unread = s.in.unread[:n], s.in.unread[n:]
	return some, err
}

// fill reads from the connection, and pings a server that has gone silent.
func (s *stream) fill() error {
	if s.place != nil {
		s.place.Unlock()
		defer s.place.Lock()
	}
	for {
		err := s.in.fill()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			s.heard = true
			return err
		}
		if s.pinged && !s.heard {
			return errors.New("the server does not answer pings")
		}
		if s.pinged, s.heard = !s.heard, false; s.pinged {
			if err := s.framer.WritePing(false, [8]byte{}); err != nil {
				return err
			}
		}
		if err := s.conn.SetReadDeadline(time.Now().Add(PingAfter)); err != nil {
			return err
		}
	}
}

func (s *stream) handleFrame() error {
	header, err := s.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	if header.Type == http2.FrameData && !header.Flags.Has(http2.FlagDataPadded) {
		return s.readData(header.Length)
	}
	frame, err := s.framer.ReadFrameForHeader(header)
	switch f := frame.(type) {
	case *http2.DataFrame:
		s.receive(f.Data())
		return s.consume(f.Length)
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return s.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return s.framer.WritePing(true, f.Data)
		}
	case *http2.MetaHeadersFrame:
		if f.StreamEnded() {
			return fmt.Errorf("the server ended the stream: %v", f.RegularFields())
		}
	case *http2.RSTStreamFrame, *http2.GoAwayFrame:
		return fmt.Errorf("the server sent %v", frame.Header().Type)
	}
	return err
}

// readData takes a frame's data where it lies. The framer would copy it.
func (s *stream) readData(length uint32) error {
	for left := int(length); left > 0; {
		some, err := s.next(left)
		if err != nil {
			return err
		}
		s.receive(some)
		left -= len(some)
	}
	return s.consume(length)
}

func (s *stream) consume(bytes uint32) (err error) {
	if s.consumed += bytes; s.consumed >= WindowBytes/4 {
		err = errors.Join(s.framer.WriteWindowUpdate(0, s.consumed), s.framer.WriteWindowUpdate(streamID, s.consumed))
		s.consumed = 0
	}
	return err
}

// receive delivers the messages that data completes. It copies only what follows the start of one that it does not.
func (s *stream) receive(data []byte) {
	if s.partial != nil {
		s.partial.Write(data)
		if s.partial.Next(s.deliver(s.partial.Bytes())); s.partial.Len() == 0 {
			s.partial.Reset()
			messageBuffers.Put(s.partial)
			s.partial = nil
		}
	} else if rest := data[s.deliver(data):]; len(rest) > 0 {
		s.partial = messageBuffers.Get().(*bytes.Buffer)
		s.partial.Write(rest)
	}
}

// deliver gives the sink the whole messages that data begins with, and returns their length.
func (s *stream) deliver(data []byte) (n int) {
	for len(data) >= n+prefixBytes {
		end := n + prefixBytes + int(binary.BigEndian.Uint32(data[n+1:]))
		if end > len(data) {
			break
		}
		s.sink(data[n+prefixBytes : end])
		n = end
	}
	return n
}
