package emulator

import (
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/time/rate"
)

// A profile holds the Settings of one client, or the default Settings, with their rate
// limiters.
type profile struct {
	Settings
	reads, writes *rate.Limiter
	up, down      *rate.Limiter // of bytes
	replaced      chan struct{} // closed when the profile is replaced
}

func newProfile(s Settings) *profile {
	return &profile{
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

// A fault is the failure that is injected into one request, if any.
type fault int

const (
	noFault fault = iota
	ignored
	unavailable
	throttled
	failedBefore // fails without taking effect
	failedAfter
	replyLost
	landsLate
)

func (p *profile) drawFault(op Operation) fault {
	limiter := p.reads
	if op.writes() {
		limiter = p.writes
	}
	switch {
	case p.Outage == OutageSilence:
		return ignored
	case p.Outage == OutageErrors, p.Outage == OutageWrites && op.writes():
		return unavailable
	case !limiter.Allow():
		return throttled
	case op == Put && rand.Float64() < p.LatePutRate:
		return landsLate
	case op.writes() && rand.Float64() < p.LostReplyRate:
		return replyLost
	case rand.Float64() >= p.FailureRate:
		return noFault
	case op.writes() && rand.N(2) == 0:
		return failedAfter
	}
	return failedBefore
}

func (p *profile) drawLatency(op Operation) time.Duration {
	if op == Put && p.PutLatency != (Span{}) {
		return p.PutLatency.draw()
	}
	return p.Latency.draw()
}

// serveS3 handles one S3 request, with the latency and the fault that were drawn for it.
func (s *Server) serveS3(w http.ResponseWriter, r *http.Request) {
	x := s.begin(w, r)
	defer x.finish()
	p := s.profileOf(x.Client)
	fault := p.drawFault(x.Operation)
	half := p.drawLatency(x.Operation) / 2
	x.body = &linkReader{s, r.Body, func() *rate.Limiter { return s.profileOf(x.Client).up }}
	apply := x.prepare(p.Conditions)
	// Answering a client that is still sending could reset its connection.
	io.Copy(io.Discard, x.body)

	if fault == ignored {
		select {
		case <-p.replaced:
		case <-r.Context().Done():
		case <-s.stopping:
		}
		hangUp()
	}
	s.sleep(half)
	var answer reply
	switch fault {
	case noFault:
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
	if p.BytesPerSecond > 0 { // without a limit, a file is sent straight to the socket
		answer.body = &linkReader{s, answer.body, func() *rate.Limiter { return s.profileOf(x.Client).down }}
	}
	s.sleep(half)
	switch fault {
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

// sleep waits for d even if the client has disconnected, just as a request in the network
// keeps travelling.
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
