package grpcserver

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The second block shows that the first has left both tables alike, whatever became of it.
func FuzzHeadersDecodeAsTheFramerWould(f *testing.F) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encode := func(fields ...string) []byte {
		block.Reset()
		for pair := range slices.Chunk(fields, 2) {
			encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		return slices.Clone(block.Bytes())
	}
	usual := []string{":method", "POST", ":path", "/a/b", ":authority", "c", "token", "d"}
	f.Add(encode(usual...), encode(usual...))
	for _, odd := range [][]string{{"Capital", "a"}, {"a", "\n"}, {"", "a"}, {":status", "200"}, {":other", "a"}, {":path", "/"}, {"a", "b"}} {
		encoder = hpack.NewEncoder(&block)
		f.Add(encode(slices.Concat(odd, usual)...), encode(usual...))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		const bytesMax = 1 << 30
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, &frames)
		framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), bytesMax
		var d fieldDecoder
		d.init(bytesMax)
		for _, block := range [][]byte{first, second} {
			if len(block) == 0 || len(block) > frameBytesMax {
				return
			}
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block, EndHeaders: true})
			want, wantErr := framer.ReadFrame()
			d.forget()
			got, err := d.decode(&http2.HeadersFrame{FrameHeader: http2.FrameHeader{StreamID: 1}}, block)
			_, wantsEnd := errors.AsType[http2.ConnectionError](wantErr)
			_, ends := errors.AsType[http2.ConnectionError](err)
			if wantsEnd && err != nil { // after a bad pseudo-header only the framer goes on decoding strings
				return
			}
			if isResponse(want) {
				wantErr = errors.New("the framer also serves clients")
			}
			if ends || (err == nil) != (wantErr == nil) || err == nil && !slices.Equal(got.(*http2.MetaHeadersFrame).Fields, want.(*http2.MetaHeadersFrame).Fields) {
				t.Fatalf("got %v (%v), want %v (%v)", got, err, want, wantErr)
			}
		}
	})
}

func isResponse(frame http2.Frame) bool {
	f, ok := frame.(*http2.MetaHeadersFrame)
	return ok && f != nil && slices.ContainsFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == ":status" })
}
