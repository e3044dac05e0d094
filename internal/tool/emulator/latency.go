package emulator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"
)

// Spells are times in which the whole store is slow. Every request of every client then
// takes the same time longer, so that sending several copies of one gains nothing.
type Spells struct {
	Gap     Span `json:"gap"` // from the end of one to the start of the next
	Length  Span `json:"length"`
	Latency Span `json:"latency"` // is drawn once for each spell
}

func (s Spells) validate() error {
	return errors.Join(s.Gap.validate(), s.Length.validate(), s.Latency.validate())
}

// A spell is the one that is under way, or else the next.
type spell struct {
	mu         sync.Mutex // guards the rest
	start, end time.Time
	latency    time.Duration
}

// latencyAt returns what the spells add to a request that arrives now.
func (s *spell) latencyAt(now time.Time, spells Spells) time.Duration {
	if spells.Length == (Span{}) {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !now.Before(s.end) {
		s.start = now.Add(spells.Gap.draw())
		s.end, s.latency = s.start.Add(spells.Length.draw()), spells.Latency.draw()
	}
	if now.Before(s.start) {
		return 0
	}
	return s.latency
}

// drawLatency returns how long a request takes, apart from moving its bytes.
func (s *Server) drawLatency(settings *Settings, op Operation) time.Duration {
	usual := settings.Latency
	switch {
	case op == Put && settings.PutLatency != (Span{}):
		usual = settings.PutLatency
	case op == List && settings.ListLatency != (Span{}):
		usual = settings.ListLatency
	}
	latency := usual.draw() + s.spell.latencyAt(time.Now(), settings.Spells)
	if rand.Float64() < settings.TailRate {
		latency += settings.TailLatency.draw()
	}
	return latency
}

type handshakeKey struct{}

// withHandshake is the server's ConnContext.
func withHandshake(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, handshakeKey{}, new(sync.Once))
}

// shakeHands holds up the first request on each connection.
func (s *Server) shakeHands(r *http.Request, latency Span) {
	r.Context().Value(handshakeKey{}).(*sync.Once).Do(func() { s.sleep(latency.draw()) })
}
