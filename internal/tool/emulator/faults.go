package emulator

import (
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/time/rate"
)

// A regime is Settings in force.
type regime struct {
	Settings
	reads, writes *rate.Limiter
	up, down      *rate.Limiter // of bytes
	replaced      chan struct{} // closed when it no longer is in force
}

func newRegime(s Settings) *regime {
	return &regime{
		Settings: s,
		reads:    newLimiter(s.ReadsPerSecond), writes: newLimiter(s.WritesPerSecond),
		up: newLink(s.BytesPerSecond), down: newLink(s.BytesPerSecond),
		replaced: make(chan struct{}),
	}
}

func newLimiter(perSecond int) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), perSecond)
}

// A fault is what the settings have in store for one request.
type fault int

const (
	served fault = iota
	ignored
	unavailable
	throttled
	failedBefore // taking effect
	failedAfter
	replyLost
	landsLate
)

func (p *regime) drawFault(op Operation) fault {
	limiter := p.reads
	if op.writes() {
		limiter = p.writes
	}
	switch {
	case p.Outage == OutageSilence:
		return ignored
	case p.Outage == OutageErrors:
		return unavailable
	case !limiter.Allow():
		return throttled
	case op == Put && rand.Float64() < p.LatePutRate:
		return landsLate
	case op.writes() && rand.Float64() < p.LostReplyRate:
		return replyLost
	case rand.Float64() >= p.FailureRate:
		return served
	case op.writes() && rand.N(2) == 0:
		return failedAfter
	}
	return failedBefore
}

// serveS3 takes one request through its fate.
func (s *Server) serveS3(w http.ResponseWriter, r *http.Request) {
	x := s.begin(w, r)
	defer x.finish()
	p := s.regimeOf(x.Client)
	s.shakeHands(r, p.ConnectLatency)
	fate, half := p.drawFault(x.Operation), s.drawLatency(&p.Settings, x.Operation)/2
	x.body = &linkReader{s, s.overConnection(r.Body, p.ConnectionBytesPerSecond), func() *rate.Limiter { return s.regimeOf(x.Client).up }}
	x.settings, x.names = &p.Settings, &s.names
	defer s.names.enter(x)()
	apply := x.prepare()
	// Answering a client that is still sending could reset its connection.
	io.Copy(io.Discard, x.body)

	if fate == ignored {
		select {
		case <-p.replaced:
		case <-r.Context().Done():
		case <-s.stopping:
		}
		hangUp()
	}
	s.sleep(half)
	var answer reply
	switch fate {
	case served:
		answer = apply()
	case unavailable:
		answer = errUnavailable.reply()
	case throttled:
		answer = errSlowDown.reply()
	case failedAfter, replyLost:
		apply()
		fallthrough
	case failedBefore, landsLate:
		answer = errInternal.reply()
	}
	answer.body = s.overConnection(answer.body, p.ConnectionBytesPerSecond)
	if p.BytesPerSecond > 0 { // or else a file can go straight to the socket
		answer.body = &linkReader{s, answer.body, func() *rate.Limiter { return s.regimeOf(x.Client).down }}
	}
	s.sleep(half)
	switch fate {
	case replyLost:
		hangUp()
	case landsLate:
		// This goroutine stays busy, so its connection can take no more requests.
		w.Header().Set("Connection", "close")
		x.send(answer)
		s.sleep(p.LatePutDelay.draw())
		apply()
	default:
		x.send(answer)
	}
}

// sleep goes on even if the client has left, as a request in the network does.
func (s *Server) sleep(d time.Duration) {
	if d == 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-s.stopping:
		hangUp()
	}
}
