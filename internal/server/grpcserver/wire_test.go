package grpcserver_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/server/grpcserver"
)

// A wire is a client that writes frames by hand, in a synctest bubble. Whatever it
// sends, it checks that the server's frames are ones that HTTP/2 allows.
type wire struct {
	*http2.Framer
	fixture
	conn    net.Conn
	reading chan struct{} // holds a token, unless the client has stopped reading

	mu  sync.Mutex // guards got
	got []string
}

// onWire runs a test on a connection whose greetings are over.
func onWire(t *testing.T, s service, test func(*wire)) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		w := &wire{Framer: http2.NewFramer(client, nil), fixture: newFixture(t, s), conn: client, reading: make(chan struct{}, 1)}
		w.AllowIllegalWrites = true
		w.startReading()
		socket := &grpcserver.Socket{Conn: server}
		go w.ServeConn(t.Context(), socket, socket)
		go w.read()
		io.WriteString(client, http2.ClientPreface)
		w.WriteSettings()
		w.expect("settings", "0 window", "settings ack")
		test(w)
	})
}

func (w *wire) stopReading()  { <-w.reading }
func (w *wire) startReading() { w.reading <- struct{}{} }

func (w *wire) read() {
	framer := http2.NewFramer(nil, w.conn)
	framer.SetMaxReadFrameSize(16 << 10)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	rules := rules{begun: map[uint32]bool{}, ended: map[uint32]bool{}, lastID: 1<<31 - 1}
	for line := ""; line != "closed"; {
		frame, err := framer.ReadFrame()
		if line = "closed"; err == nil {
			if line = describe(frame); !rules.allow(frame) {
				w.t.Errorf("the server may not send %q now", line)
			}
		} else if err != io.EOF && err != io.ErrClosedPipe && err != io.ErrUnexpectedEOF {
			w.t.Error("the server sent a malformed frame:", err)
		}
		w.mu.Lock()
		w.got = append(w.got, line)
		w.mu.Unlock()
		select {
		case <-w.reading:
			w.startReading()
		case <-w.t.Context().Done():
		}
	}
}

type rules struct {
	begun, ended map[uint32]bool
	lastID       uint32 // in the latest GOAWAY
}

func (r *rules) allow(frame http2.Frame) (ok bool) {
	id := frame.Header().StreamID
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		ok = !r.ended[id] && id <= r.lastID && r.begun[id] == (f.PseudoValue("status") == "")
		r.begun[id], r.ended[id] = true, f.StreamEnded()
	case *http2.DataFrame:
		ok = r.begun[id] && !r.ended[id]
	case *http2.WindowUpdateFrame:
		ok = !r.ended[id]
	case *http2.RSTStreamFrame:
		ok, r.ended[id] = id%2 == 1, true
	case *http2.GoAwayFrame:
		ok = f.LastStreamID <= r.lastID && (f.LastStreamID == 0 || f.LastStreamID%2 == 1)
		r.lastID = f.LastStreamID
	default:
		ok = true
	}
	return ok
}

func describe(frame http2.Frame) string {
	id := frame.Header().StreamID
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if i := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-status" }); i >= 0 {
			if j := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-accept-encoding" }); j >= 0 {
				return fmt.Sprint(id, " status ", f.Fields[i].Value, " accepting ", f.Fields[j].Value)
			}
			return fmt.Sprint(id, " status ", f.Fields[i].Value)
		}
		return fmt.Sprint(id, " http ", f.PseudoValue("status"))
	case *http2.DataFrame:
		return fmt.Sprint(id, " data ", f.Length)
	case *http2.WindowUpdateFrame:
		return fmt.Sprint(id, " window")
	case *http2.RSTStreamFrame:
		return fmt.Sprint(id, " reset ", f.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Sprint("goaway after ", f.LastStreamID, " ", f.ErrCode)
	}
	kind := strings.ToLower(frame.Header().Type.String())
	if frame.Header().Flags.Has(http2.FlagPingAck) {
		kind += " ack"
	}
	return kind
}

// take waits until nothing moves, and returns the frames since it was last called.
func (w *wire) take() (got []string) {
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	got, w.got = w.got, nil
	return got
}

func (w *wire) expect(want ...string) {
	w.t.Helper()
	if got := w.take(); !slices.Equal(got, want) {
		w.t.Fatalf("got  %q\nwant %q", got, want)
	}
}

// open starts a call, with more headers' names and values by turns.
func (w *wire) open(id uint32, path string, more ...string) { writeOpen(w.Framer, id, path, more...) }

func writeOpen(framer *http2.Framer, id uint32, path string, more ...string) {
	writeFields(framer, id, false, append([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", "application/grpc"}, more...)...)
}

func writeFields(framer *http2.Framer, id uint32, last bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // so none is indexed
	}
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: last})
}

func (w *wire) send(id uint32, data []byte) {
	for part := range slices.Chunk(data, 16<<10) {
		w.WriteData(id, false, part)
	}
}

func prefixFor(size int) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(size)) }

// framed returns a message, with its prefix. Up to 127 bytes of noise take 7 more.
func framed(noiseBytes int) []byte {
	encoded := must(proto.Marshal(noise(noiseBytes)))
	return append(prefixFor(len(encoded)), encoded...)
}

func windowSetting(n uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: n}
}
