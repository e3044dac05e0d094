// Package grpcclient is the proxy's connection to one node. It stands in for gRPC's
// client, which hands every message from the goroutine that reads the socket to another,
// and decodes it there. Here that reader can pass a response on as it came, and have each
// caller's socket written once for all that one read brought. See journal/570-the-proxys-own-client.md.
//
// Frames are parsed and headers compressed by golang.org/x/net/http2. What is ours is flow control and
// the life of a call. The server is a Cairn node: it sets no limit on streams, compresses
// nothing, and sends no metadata. Nothing is ever sent again from here.
package grpcclient

import (
	"bufio"
	"bytes"
	"container/list"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cairn-kv/cairn/internal/base/quota"
)

const (
	// StreamWindowBytes is how much a node may send to a stream that is not being read. It
	// carries 60 MB/s over a round trip of 100 ms.
	StreamWindowBytes = 8 << 20
	// connWindowBytes is given back as data arrives.
	connWindowBytes = 16 << 20
	// readBytes is the most that is read between two flushes. A reader that falls behind so makes fewer writes.
	readBytes = 256 << 10
	// flushesInARow take about as long as a round trip, and far longer than it takes to start a goroutine.
	flushesInARow = 16

	// HTTP/2's own values.
	frameBytesMax      = 16 << 10
	headerTableBytes   = 4096
	initialWindowBytes = 65535
)

// A Conn is a grpc.ClientConnInterface on one socket. One goroutine reads that, and one writes it.
type Conn struct {
	// OnGoAway may be set before Serve. The reader calls it when the node says that it is stopping, and the calls
	// that are under way go on until the socket is closed. Without it they end at once.
	OnGoAway func()

	socket            net.Conn
	scheme, authority string
	ended             func(tags []any)
	label             atomic.Value  // a metadata.MD
	streamsMax        atomic.Uint32 // that the server allows, or 0 if it has not said
	written           chan struct{} // wakes the writer

	// These belong to the reader.
	in        *http2.Framer
	decoder   *hpack.Decoder
	trailers  trailers
	received  int  // bytes not yet given back to the window
	dismissed bool // a GOAWAY has come
	unflushed []Shortcut
	tags      []any // that ended has yet to be given

	mu           sync.Mutex // guards what follows, and the sending half of each stream
	err          error      // that every call gets once the connection has ended
	streams      map[uint32]*stream
	unaries      int // among those
	nextID       uint32
	out          bytes.Buffer  // frames that wait for the writer
	frames       *http2.Framer // writes to out, which takes everything
	encoder      *hpack.Encoder
	block        bytes.Buffer // what the encoder writes
	window       int
	streamWindow int       // what a new stream starts with
	line         list.List // of the streams that wait for the connection to take their data
}

// New greets the server on a socket, which may be TLS, and waits for its answer. The caller must Serve, or close the socket.
// The reader passes ended the tags of the started calls that one read has ended. That must not wait, nor keep the slice.
func New(socket net.Conn, scheme, authority string, ended func(tags []any)) (*Conn, error) {
	c := &Conn{
		socket: socket, scheme: scheme, authority: authority, ended: ended, written: make(chan struct{}, 1),
		streams: map[uint32]*stream{}, nextID: 1, window: initialWindowBytes, streamWindow: initialWindowBytes,
	}
	c.frames, c.encoder = http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	c.in = http2.NewFramer(nil, bufio.NewReaderSize(flushingReader{c}, readBytes))
	c.in.SetReuseFrames()
	c.in.SetMaxReadFrameSize(frameBytesMax)
	c.decoder = hpack.NewDecoder(headerTableBytes, c.trailers.note)
	c.decoder.SetMaxStringLength(frameBytesMax)

	c.out.WriteString(http2.ClientPreface)
	_ = c.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: StreamWindowBytes}, http2.Setting{ID: http2.SettingEnablePush})
	_ = c.frames.WriteWindowUpdate(0, connWindowBytes-initialWindowBytes)
	_, _ = c.out.WriteTo(socket) // the read fails too, and can say why the server hung up
	frame, err := c.in.ReadFrame()
	if err != nil {
		return nil, fmt.Errorf("reading the server's greeting: %w", err)
	}
	if _, ok := frame.(*http2.SettingsFrame); !ok {
		return nil, errors.New("the server does not speak HTTP/2")
	}
	return c, c.handle(frame)
}

// Serve returns when the socket has failed or been closed, and every call has ended as Unavailable.
func (c *Conn) Serve() {
	var writer sync.WaitGroup
	defer writer.Wait()
	done := make(chan struct{})
	defer close(done)
	writer.Go(func() { c.write(done) })

	var err error
	for err == nil {
		var frame http2.Frame
		if frame, err = c.in.ReadFrame(); err == nil {
			err = c.handle(frame)
		}
		if err == nil && c.dismissed && (c.OnGoAway == nil || c.idle()) {
			err = errors.New("the node is stopping")
		}
	}
	c.socket.Close()
	c.mu.Lock()
	c.err = status.Errorf(codes.Unavailable, "cairn: the connection to a node has ended: %v", err)
	streams := c.streams
	c.streams = nil
	c.mu.Unlock()
	for _, s := range streams {
		c.finish(s, c.err)
	}
	c.flush()
}

// finish is how the reader ends a stream.
func (c *Conn) finish(s *stream, err error) {
	_, ours := err.(quota.NoRoomError)
	if s.end(err, ours); s.tag != nil {
		c.tags = append(c.tags, s.tag)
	}
}

// A flushingReader has all that was passed on sent, before each read that may wait.
type flushingReader struct{ conn *Conn }

func (r flushingReader) Read(p []byte) (int, error) {
	r.conn.flush()
	return r.conn.socket.Read(p)
}

func (c *Conn) flush() {
	flush := func(shortcuts []Shortcut) {
		for _, s := range shortcuts {
			s.Flush()
		}
		clear(shortcuts)
	}
	for ; len(c.unflushed) > flushesInARow; c.unflushed = c.unflushed[flushesInARow:] {
		go flush(c.unflushed[:flushesInARow])
	}
	flush(c.unflushed)
	if c.unflushed = c.unflushed[:0]; len(c.tags) > 0 {
		c.ended(c.tags)
		clear(c.tags)
		c.tags = c.tags[:0]
	}
}

// handle acts on a frame. Its error ends the connection, and so does any breach of the protocol.
func (c *Conn) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.DataFrame:
		if c.received += int(f.Length); c.received >= connWindowBytes/4 {
			c.giveCredit(0, c.received)
			c.received = 0
		}
		if s := c.find(f.StreamID); s != nil {
			return s.receive(f)
		}
	case *http2.HeadersFrame:
		c.trailers = trailers{last: f.StreamEnded()}
		return c.readHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.readHeaders(f.StreamID, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.RSTStreamFrame:
		if s := c.find(f.StreamID); s != nil {
			c.finish(s, s.resetError(f.ErrCode))
		}
	case *http2.GoAwayFrame:
		if !c.dismissed && c.OnGoAway != nil {
			c.OnGoAway()
		}
		c.dismissed = true
	default:
		return c.handleControl(frame)
	}
	return nil
}

func (c *Conn) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.streams) == 0
}

// HasRoom reports whether the server allows another call on c. It leaves a quarter of
// the streams for the calls that have just been told the same, and for those that can use no other connection.
func (c *Conn) HasRoom() bool {
	allowed := int(c.streamsMax.Load())
	if allowed == 0 {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.streams) < allowed-allowed/4
}

func (c *Conn) find(id uint32) *stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.streams[id]
}

func (c *Conn) readHeaders(id uint32, fragment []byte, whole bool) error {
	if _, err := c.decoder.Write(fragment); err != nil || !whole {
		return err
	}
	if err := c.decoder.Close(); err != nil || !c.trailers.last && !c.trailers.beginErrorPage() {
		return err
	}
	if s := c.find(id); s != nil {
		c.finish(s, c.trailers.err())
	}
	return nil
}

// handleControl acts on the frames that concern only sending.
func (c *Conn) handleControl(frame http2.Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch f := frame.(type) {
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			c.window += int(f.Increment)
		} else if s := c.streams[f.StreamID]; s != nil {
			s.growWindow(int(f.Increment))
		}
	case *http2.PingFrame:
		if f.IsAck() { // a heartbeat
			return nil
		}
		_ = c.frames.WritePing(true, f.Data)
	case *http2.SettingsFrame:
		if f.IsAck() {
			return nil
		}
		if err := f.ForeachSetting(c.applySetting); err != nil {
			return err
		}
		_ = c.frames.WriteSettingsAck()
	}
	c.wakeWriter()
	return nil
}

func (c *Conn) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	case http2.SettingMaxConcurrentStreams:
		c.streamsMax.Store(setting.Val)
	case http2.SettingInitialWindowSize:
		for _, s := range c.streams {
			s.growWindow(int(setting.Val) - c.streamWindow)
		}
		c.streamWindow = int(setting.Val)
	}
	return setting.Valid()
}

// register gives a stream its id, and writes its headers. It needs the lock.
func (c *Conn) register(s *stream, fields []string) error {
	switch {
	case c.err != nil:
		return c.err
	case c.streamsMax.Load() > 0 && len(c.streams) >= int(c.streamsMax.Load()):
		return status.Error(codes.Unavailable, "cairn: the connection to a node has all the streams that it may")
	case c.nextID > math.MaxInt32:
		c.socket.Close()
		return status.Error(codes.Unavailable, "cairn: the connection to a node has used up its stream ids")
	}
	s.id, s.window = c.nextID, c.streamWindow
	c.streams[s.id], c.nextID = s, c.nextID+2
	if s.unary {
		c.unaries++
	}
	c.writeHeaders(s, fields)
	return nil
}
