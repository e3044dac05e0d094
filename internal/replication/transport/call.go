package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A call is one question and its answer, on a connection of its own. So however large it
// is, no entry or heartbeat queues behind it. Both ends prove who they are as for a stream.

const (
	// callProtocol is agreed on in the TLS handshake, and tells a call from a stream.
	callProtocol = "cairn-call"
	// callsMax is how many calls a node answers at a time, which bounds their memory. The rest wait.
	callsMax = 4
	// A call ends after callSilenceMax without a byte, and after callTimeout in any case.
	callSilenceMax = 5 * time.Second
	callTimeout    = time.Minute
)

// Call returns what the named peer's Config.Answer makes of a question. Neither may exceed FrameBytesMax.
func (t *Transport) Call(ctx context.Context, to string, question []byte) ([]byte, error) {
	var address string
	t.mu.Lock()
	if l := t.links[to]; l != nil {
		address = l.address
	}
	t.mu.Unlock()
	if address == "" {
		return nil, errors.New("its address is not known")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	config := t.config.Credentials.tls.Clone()
	config.NextProtos = []string{callProtocol}
	sock, secure, err := reach(ctx, address, config)
	if err != nil {
		return nil, err
	}
	if _, err := t.greet(ctx, secure, to); err != nil {
		return nil, fmt.Errorf("greet %s: %w", address, err)
	}
	t.count(sock, to)
	sock.watchReads(recordBytes, callSilenceMax, func() {})
	if err := writeFrame(secure, question); err != nil {
		return nil, err
	}
	return readFrame(secure)
}

// answerCall serves the call of a peer that has proved who it is. If it fails, the caller sees the connection close.
func (t *Transport) answerCall(ctx context.Context, sock *socket, conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	closeWhenDone(ctx, sock)
	t.writeWithProof(conn, welcome{incarnation: t.config.Self.Incarnation}.encode(), listener)
	select {
	case t.answering <- struct{}{}:
		defer func() { <-t.answering }()
	case <-ctx.Done():
		return
	}
	sock.watchReads(recordBytes, callSilenceMax, func() {})
	if question, err := readFrame(conn); err == nil {
		_ = writeFrame(conn, t.config.Answer(ctx, question))
	}
}

func writeFrame(w io.Writer, frame []byte) error {
	f := newFrameWriter(w, false)
	f.writeFrames(frame)
	return f.flush()
}

func readFrame(r io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
		return nil, err
	}
	if length > FrameBytesMax {
		return nil, fmt.Errorf("%w: a frame of %d bytes", codec.ErrCorrupt, length)
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(r, frame)
	return frame, err
}
