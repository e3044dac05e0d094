package emulator

import (
	"io"
	"time"

	"golang.org/x/time/rate"
)

// turnBytes is the most that a transfer moves before the others on its link have
// a turn. It is small, so that they share the link evenly, as TCP streams would.
const turnBytes = 16 << 10

// newLink returns one direction of a link. It saves up a hundredth of a second,
// because a sleeper may wake that late.
func newLink(bytesPerSecond int) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(turnBytes, bytesPerSecond/100))
}

// overConnection returns source at the speed of a link of its own.
func (s *Server) overConnection(source io.Reader, bytesPerSecond int) io.Reader {
	if bytesPerSecond == 0 {
		return source
	}
	link := newLink(bytesPerSecond)
	return &linkReader{s, source, func() *rate.Limiter { return link }}
}

// A linkReader reads no faster than its share of the link that is in force.
type linkReader struct {
	server *Server
	source io.Reader
	link   func() *rate.Limiter
}

func (r *linkReader) Read(p []byte) (int, error) {
	link := r.link()
	if link.Limit() == rate.Inf {
		return r.source.Read(p)
	}
	n, err := r.source.Read(p[:min(len(p), turnBytes)])
	select {
	case <-time.After(link.ReserveN(time.Now(), n).Delay()):
		return n, err
	case <-r.server.stopping:
		return 0, io.ErrUnexpectedEOF
	}
}
