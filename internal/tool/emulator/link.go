package emulator

import (
	"io"
	"time"

	"golang.org/x/time/rate"
)

// quantumBytes is the most that one transfer reserves of its link at a time. It is small, so
// that transfers share the link evenly, as TCP streams would.
const quantumBytes = 16 << 10

// newLink returns the limiter for one direction of a link. Its burst is at least 10 ms of
// traffic, because a sleeping goroutine may wake that late.
func newLink(bytesPerSecond int) *rate.Limiter {
	if bytesPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(quantumBytes, bytesPerSecond/100))
}

// A linkReader limits its source to a share of the link that the current settings give.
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
	n, err := r.source.Read(p[:min(len(p), quantumBytes)])
	select {
	case <-time.After(link.ReserveN(time.Now(), n).Delay()):
		return n, err
	case <-r.server.stopping:
		return 0, io.ErrUnexpectedEOF
	}
}
