package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cairn-kv/cairn/internal/base/wait"
	"github.com/cairn-kv/cairn/internal/format/codec"
)

// A call is one question and its answer, on a line: a connection that carries one call at a time. So however large it
// is, no entry or heartbeat queues behind it. Both ends prove who they are as for a stream, and a line then serves for later calls too.

const (
	// callProtocol is agreed on in the TLS handshake, and tells a line from a stream.
	callProtocol = "cairn-call"
	// callsMax is how many calls of one peer a node answers at a time, which bounds their memory. The rest wait.
	callsMax = 16
	// A call ends after callSilenceMax without a byte, and after callTimeout in any case.
	callSilenceMax = 5 * time.Second
	callTimeout    = time.Minute
	// lineLife is how long after its handshake a line takes calls. So a proof that is no longer good is soon asked for again.
	lineLife      = 30 * time.Second
	lineReadBytes = 64 << 10
)

type line struct {
	sock   *socket
	secure *tls.Conn
	made   time.Time
}

// lines are what a transport keeps for calls, in both directions.
type lines struct {
	mu        sync.Mutex
	idle      map[lineEnd][]*line      // nil if none are kept
	answering map[string]chan struct{} // has an element for each call of that peer that is being answered
}

type lineEnd struct{ name, address string }

// take returns the idle line that was used last, or nil.
func (ls *lines) take(to lineEnd) *line {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	idle := ls.idle[to]
	if len(idle) == 0 {
		return nil
	}
	l := idle[len(idle)-1]
	ls.idle[to] = slices.Delete(idle, len(idle)-1, len(idle))
	return l
}

// keep has l wait for the next call, or closes it.
func (ls *lines) keep(to lineEnd, l *line) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.idle == nil || len(ls.idle[to]) == callsMax || time.Since(l.made) >= lineLife {
		l.sock.Close()
	} else {
		ls.idle[to] = append(ls.idle[to], l)
	}
}

// closeOld closes the idle lines that have had their life, until ctx ends, and then all.
func (ls *lines) closeOld(ctx context.Context) {
	for over := false; !over; {
		over = wait.Sleep(ctx, time.Second) != nil
		ls.mu.Lock()
		for to, idle := range ls.idle {
			ls.idle[to] = slices.DeleteFunc(idle, func(l *line) (old bool) {
				if old = over || time.Since(l.made) >= lineLife; old {
					l.sock.Close()
				}
				return old
			})
			if len(ls.idle[to]) == 0 {
				delete(ls.idle, to)
			}
		}
		if over {
			ls.idle = nil
		}
		ls.mu.Unlock()
	}
}

func (ls *lines) turnsOf(name string) chan struct{} {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.answering[name] == nil {
		ls.answering[name] = make(chan struct{}, callsMax)
	}
	return ls.answering[name]
}

// Call returns what the named peer's Config.Answer makes of a question, which it may get twice. Neither may exceed FrameBytesMax.
func (t *Transport) Call(ctx context.Context, name string, question []byte) (answer []byte, err error) {
	to := lineEnd{name: name}
	t.mu.Lock()
	if l := t.links[name]; l != nil {
		to.address = l.address
	}
	t.mu.Unlock()
	if to.address == "" {
		return nil, errors.New("its address is not known")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if l := t.lines.take(to); l != nil {
		// The process at its other end may have been replaced since.
		if answer, err = t.callOn(ctx, to, l, question); err == nil || ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return answer, err
		}
	}
	l, err := t.awaitLine(ctx, to)
	if err != nil {
		return nil, err
	}
	return t.callOn(ctx, to, l, question)
}

// awaitLine leaves the handshake running if ctx ends, and its line to the next call. A caller that
// gives a peer less time than a handshake takes would otherwise never get through.
func (t *Transport) awaitLine(ctx context.Context, to lineEnd) (*line, error) {
	if t.ctx == nil { // see CallOnce
		return t.openLine(ctx, to)
	}
	type result struct {
		*line
		err error
	}
	opened := make(chan result)
	go func() {
		l, err := t.openLine(t.ctx, to)
		select {
		case opened <- result{l, err}:
		case <-ctx.Done():
			if err == nil {
				t.lines.keep(to, l)
			}
		}
	}()
	select {
	case r := <-opened:
		return r.line, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *Transport) openLine(ctx context.Context, to lineEnd) (*line, error) {
	config := t.config.Credentials.tls.Clone()
	config.NextProtos = []string{callProtocol}
	sock, secure, err := reach(ctx, to.address, config)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { sock.Close() })()
	if _, err := t.greet(ctx, secure, to.name); err != nil {
		sock.Close()
		return nil, fmt.Errorf("greet %s: %w", to.address, err)
	}
	t.count(sock, to.name)
	sock.watchReads(lineReadBytes, callSilenceMax, func() {})
	return &line{sock, secure, time.Now()}, nil
}

func (t *Transport) callOn(ctx context.Context, to lineEnd, l *line, question []byte) (answer []byte, err error) {
	spare := context.AfterFunc(ctx, func() { l.sock.Close() })
	if err = writeFrame(l.secure, question); err == nil {
		answer, err = readFrame(l.secure)
	}
	if spare() && err == nil {
		t.lines.keep(to, l)
	} else {
		l.sock.Close()
	}
	return answer, err
}

// answerCalls serves the line of a peer that has proved who it is. If a call fails, the caller sees the connection close.
func (t *Transport) answerCalls(ctx context.Context, peer string, sock *socket, conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(ctx, lineLife+callTimeout)
	defer cancel()
	closeWhenDone(ctx, sock)
	t.writeWithProof(conn, welcome{incarnation: t.config.Self.Incarnation}.encode(), listener)
	sock.watchReads(recordBytes, lineLife+callSilenceMax, func() {})
	sock.holdWrites()
	for turns, err := t.lines.turnsOf(peer), error(nil); err == nil; {
		var length uint32
		if length, err = readLength(conn); err != nil {
			return
		}
		select {
		case turns <- struct{}{}:
		case <-ctx.Done():
			return
		}
		a := &answering{endTurn: sync.OnceFunc(func() { <-turns })}
		var question []byte
		if question, err = readBytes(conn, length); err == nil {
			err = cmp.Or(writeFrame(conn, t.config.Answer(context.WithValue(ctx, answeringKey{}, a), question)), sock.flush())
		}
		if a.endTurn(); a.room != nil {
			answerScratches.Put(a.room)
		}
	}
}

// An answering is what the context of a Config.Answer carries.
type answering struct {
	endTurn func()
	room    *[]byte // or nil
}

type answeringKey struct{}

// RoomForAnswer gives a Config.Answer an empty slice with room for so many bytes. It is used again once the answer is sent.
func RoomForAnswer(ctx context.Context, bytes int) []byte {
	a, ok := ctx.Value(answeringKey{}).(*answering)
	if !ok || bytes > scratchBytesMax {
		return make([]byte, 0, bytes)
	}
	a.room = answerScratches.borrow(bytes)
	return *a.room
}

// EndTurn is for a Config.Answer that may wait long, and whose memory has other bounds. Its call no longer holds up the peer's others.
func EndTurn(ctx context.Context) {
	if a, ok := ctx.Value(answeringKey{}).(*answering); ok {
		a.endTurn()
	}
}

// writeFrame sends a short frame as one record of TLS.
func writeFrame(w io.Writer, frame []byte) error {
	first := frame[:min(len(frame), recordBytes-4)]
	record := recordScratches.borrow(recordBytes)
	defer recordScratches.Put(record)
	_, err := w.Write(append(binary.LittleEndian.AppendUint32(*record, uint32(len(frame))), first...))
	if err == nil && len(first) < len(frame) {
		_, err = w.Write(frame[len(first):])
	}
	return err
}

func readFrame(r io.Reader) ([]byte, error) {
	length, err := readLength(r)
	if err != nil {
		return nil, err
	}
	return readBytes(r, length)
}

func readLength(r io.Reader) (length uint32, err error) {
	if err = binary.Read(r, binary.LittleEndian, &length); err == nil && length > FrameBytesMax {
		err = fmt.Errorf("%w: a frame of %d bytes", codec.ErrCorrupt, length)
	}
	return length, err
}

func readBytes(r io.Reader, length uint32) ([]byte, error) {
	frame := make([]byte, length)
	_, err := io.ReadFull(r, frame)
	return frame, err
}
