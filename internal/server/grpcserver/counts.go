package grpcserver

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// tallyShards keep busy connections from writing to the same cache lines.
	tallyShards = 16
	codeCount   = int(codes.Unauthenticated) + 1
)

// DurationBounds divide unary calls by how long they took. From 5 ms on they are etcd's.
var DurationBounds = [...]time.Duration{
	500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond,
	5 * time.Second, 10 * time.Second,
}

// Counts are what has become of one method's calls.
type Counts struct {
	Path                         string
	ClientStreams, ServerStreams bool
	Started                      uint64
	Handled                      [codeCount]uint64 // by status code
	// Durations counts unary calls by the first of DurationBounds that they kept within, and last those that passed them all.
	Durations                [len(DurationBounds) + 1]uint64
	Seconds                  float64 // that those took together
	ReceivedBytes, SentBytes uint64  // of messages, with their prefixes
}

// A tally is the part of a method's Counts that some of the connections add to. Each call points
// at its own, so that counting takes no lookup and no lock.
type tally struct {
	started, receivedBytes, sentBytes atomic.Uint64
	microseconds                      atomic.Uint64
	handled                           [codeCount]atomic.Uint64
	durations                         [len(DurationBounds) + 1]atomic.Uint64
}

// Counts returns those of every method. Calls of unknown methods, and requests that are not gRPC, are in none.
func (s *Server) Counts() []Counts {
	all := make([]Counts, 0, len(s.methods))
	for _, m := range s.methods {
		c := Counts{Path: m.path, ClientStreams: m.mayIdle, ServerStreams: m.serverStreams}
		for i := range m.tallies {
			m.tallies[i].addTo(&c)
		}
		all = append(all, c)
	}
	return all
}

// addTo reads started last, so that no more calls seem to have ended than have begun.
func (t *tally) addTo(c *Counts) {
	for i := range t.handled {
		c.Handled[i] += t.handled[i].Load()
	}
	for i := range t.durations {
		c.Durations[i] += t.durations[i].Load()
	}
	c.Seconds += float64(t.microseconds.Load()) / 1e6
	c.ReceivedBytes += t.receivedBytes.Load()
	c.SentBytes += t.sentBytes.Load()
	c.Started += t.started.Load()
}

// age reads one clock, where time.Now reads two.
func (s *Server) age() time.Duration { return time.Since(s.born) }

func (c *Call) countStart() {
	c.tally, c.began = &c.method.tallies[c.conn.number%tallyShards], c.conn.server.age()
	c.tally.started.Add(1)
}

// countEnd is given the server's age, which a run of calls can share.
func (c *Call) countEnd(err error, now time.Duration) {
	code := codes.OK
	if err != nil {
		if code = statusOf(err).Code(); code >= codes.Code(codeCount) {
			code = codes.Unknown
		}
	}
	if c.tally.handled[code].Add(1); c.method.streams {
		return
	}
	took, bin := now-c.began, 0
	for bin < len(DurationBounds) && took > DurationBounds[bin] {
		bin++
	}
	c.tally.durations[bin].Add(1)
	c.tally.microseconds.Add(uint64(took / time.Microsecond))
}

func statusOf(err error) *status.Status {
	if s, ok := status.FromError(err); ok {
		return s
	}
	return status.FromContextError(err)
}
