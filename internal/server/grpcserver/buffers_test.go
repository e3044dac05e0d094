package grpcserver

import "testing"

// The trailers of very many calls may pile up for a client that does not read.
func TestABufferOfAnySizeIsSeldomCopiedToGrow(t *testing.T) {
	var b *buffer
	for copies := 0; b.len() < 8<<20; b.bytes = append(b.bytes, "a frame of a few bytes"...) {
		before := b
		if b = b.withRoom(32); b != before {
			copies++
		}
		if copies > 20 {
			t.Fatalf("%d copies on the way to %d bytes", copies, b.len())
		}
	}
}
