package nonblock

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

func TestTryWriteReturnsTheBytesThatTheKernelHadNoRoomFor(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.(*net.TCPConn).SetWriteBuffer(16 << 10); err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 16<<20)
	rand.Read(data)

	var w Writer
	w.Init(conn)
	rest := w.TryWrite(data) // nobody reads yet, so a blocking write would never return
	written := len(data) - len(rest)
	if written == 0 || len(rest) == 0 || !bytes.Equal(rest, data[written:]) {
		t.Fatalf("wrote %d of %d bytes, and want a part written and the remainder returned", written, len(data))
	}

	conn.Close()
	other, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if got, err := io.ReadAll(other); err != nil || !bytes.Equal(got, data[:written]) {
		t.Errorf("read %d bytes (%v), want the first %d", len(got), err, written)
	}
}

func TestAConnectionWithoutADescriptorTakesNothing(t *testing.T) {
	conn, other := net.Pipe()
	defer conn.Close()
	defer other.Close()
	var w Writer
	w.Init(conn)
	if rest := w.TryWrite([]byte("abc")); string(rest) != "abc" {
		t.Errorf("got %q back, want everything", rest)
	}
}
