package grpcclient

import (
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-kv/cairn/internal/base/quota"
	"github.com/cairn-kv/cairn/internal/base/wait"
)

const (
	// prefixBytes go before each message: whether it is compressed, and its length.
	prefixBytes = 5
	// A response that nobody waits for yet is given this much room at first, and more as it comes.
	unawaitedBytes = 64 << 10
)

// A Shortcut takes a stream's responses as they are encoded, in place of RecvMsg. It is offered one only while
// RecvMsg is running and has returned all before it, so it may use what belongs to the receiver. Its
// methods must not wait: the goroutine that reads the whole connection calls them.
type Shortcut interface {
	// Take reports whether it has dealt with a response, which it may not keep. One that it leaves may be offered again.
	Take(encoded []byte) bool
	// Flush follows one or more of those, at any time and on any goroutine.
	Flush()
}

// WithShortcut is the option that gives a stream a Shortcut.
type WithShortcut struct {
	grpc.EmptyCallOption
	Shortcut
}

// receiving is the half of a stream that its own lock guards.
type receiving struct {
	prefix   [prefixBytes]byte
	prefixed int     // bytes of prefix that have come
	partial  *[]byte // the response that is arriving, once its prefix has
	missing  int     // bytes of it
	inbox    []*[]byte
	waiting  bool  // the receiver is
	err      error // follows the inbox

	uncredited int // bytes that have come, and have not been given back to the window
	inboxBytes int
}

// awaited reports whether the receiver is waiting for the very response that is arriving.
func (s *stream) awaited() bool { return s.waiting && len(s.inbox) == 0 }

// receive gathers a frame's data into responses. Only the connection's reader calls it.
func (s *stream) receive(f *http2.DataFrame) error {
	var unpaid quota.NoRoomError
	defer func() { // without the lock
		if unpaid.Bytes > 0 {
			s.conn.finish(s, unpaid)
		} else if f.StreamEnded() {
			s.conn.finish(s, errNoStatus)
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return nil
	}
	if s.uncredited += int(f.Length); s.uncredited > StreamWindowBytes {
		return errors.New("the node has sent more than it may")
	}
	for data := f.Data(); len(data) > 0; {
		if s.partial == nil {
			n := copy(s.prefix[s.prefixed:], data)
			if data, s.prefixed = data[n:], s.prefixed+n; s.prefixed < prefixBytes {
				break
			}
			if s.prefix[0] != 0 {
				return errors.New("the node has sent a compressed message")
			}
			if s.missing = int(binary.BigEndian.Uint32(s.prefix[1:])); s.missing <= len(data) && s.passOn(data[:s.missing]) {
				data, s.prefixed = data[s.missing:], 0
				continue
			}
			if s.payer != nil && s.missing > unawaitedBytes && !s.payer.TryKeep(int64(s.missing)) {
				unpaid.Bytes = int64(s.missing)
				return nil
			}
			s.beginResponse()
		}
		n := min(len(data), s.missing)
		*s.partial, data = append(*s.partial, data[:n]...), data[n:]
		if s.missing -= n; s.missing == 0 {
			s.finishResponse()
		}
	}
	s.giveCredit()
	return nil
}

func (s *stream) beginResponse() {
	switch {
	case s.unary && s.missing > copiedBytesMax: // it is likely to be detached
		s.partial = new(make([]byte, 0, s.missing))
	case s.awaited():
		s.partial = getBuffer(s.missing)
	default:
		s.partial = getBuffer(min(s.missing, unawaitedBytes))
	}
}

func (s *stream) finishResponse() {
	response := s.partial
	s.partial, s.prefixed = nil, 0
	if s.passOn(*response) {
		putBuffer(response)
		return
	}
	s.inbox, s.inboxBytes = append(s.inbox, response), s.inboxBytes+prefixBytes+len(*response)
	if !s.unary {
		wait.Wake(s.readable)
	}
}

// passOn reports whether the Shortcut has taken a response from the connection's reader.
func (s *stream) passOn(response []byte) bool {
	if s.shortcut == nil || !s.awaited() || !s.shortcut.Take(response) {
		return false
	}
	if c := s.conn; len(c.unflushed) == 0 || c.unflushed[len(c.unflushed)-1] != s.shortcut {
		c.unflushed = append(c.unflushed, s.shortcut)
	}
	return true
}

// giveCredit gives back the bytes that the receiver has had or is waiting for. So a
// response may be of any size, and yet a stream that is not read holds only a window.
func (s *stream) giveCredit() {
	due := s.uncredited - s.inboxBytes
	if s.partial != nil && !s.awaited() {
		due -= len(*s.partial)
	}
	if due >= StreamWindowBytes/4 && s.err == nil {
		s.uncredited -= due
		s.conn.giveCredit(s.id, due)
	}
}

// RecvMsg waits for the next response that the Shortcut does not take.
func (s *stream) RecvMsg(m any) error {
	for {
		response, err := s.next()
		if err != nil {
			return err
		}
		if s.shortcut == nil || !s.shortcut.Take(*response) {
			return decode(response, m)
		}
		putBuffer(response)
		s.shortcut.Flush()
	}
}

func (s *stream) next() (*[]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.inbox) == 0 && s.err == nil {
		s.waiting = true
		s.giveCredit()
		s.mu.Unlock()
		<-s.readable
		s.mu.Lock()
		s.waiting = false
	}
	if len(s.inbox) == 0 {
		return nil, s.err
	}
	response := s.inbox[0]
	s.inbox[0], s.inbox, s.inboxBytes = nil, s.inbox[1:], s.inboxBytes-prefixBytes-len(*response)
	s.giveCredit()
	return response, nil
}

// A Keeper is a reply that takes its response as it is encoded.
type Keeper interface{ Keep(encoded []byte) }

func decode(response *[]byte, m any) error {
	if keeper, ok := m.(Keeper); ok {
		keeper.Keep(detach(response))
		return nil
	}
	defer putBuffer(response)
	if err := proto.Unmarshal(*response, m.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "cannot unmarshal the response: %v", err)
	}
	return nil
}
