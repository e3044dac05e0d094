package grpcserver

import (
	"cmp"
	"container/list"
)

// A line is the calls that wait for room on one connection. Streams and other calls share
// its bytes evenly. A stream needs a turn for each message, so in one queue with
// thousands of unanswered calls it would send one message each time that all are answered.
type line struct {
	streams, others list.List
	lead            int // how many more bytes the streams have lately written than the others
}

func (l *line) of(c *Call) *list.List {
	if c.method.streams {
		return &l.streams
	}
	return &l.others
}

// first returns the place of the call whose turn it is, or nil if none waits.
func (l *line) first() *list.Element {
	if l.lead < 0 {
		return cmp.Or(l.streams.Front(), l.others.Front())
	}
	return cmp.Or(l.others.Front(), l.streams.Front())
}

// charge counts bytes that c has written.
func (l *line) charge(c *Call, n int) {
	if !c.method.streams {
		n = -n
	}
	l.lead = max(-backlogBytesMax, min(l.lead+n, backlogBytesMax))
}
