package grpcserver

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"
)

const (
	// A goroutine takes on responses until they cost shareMax, counting one for each and socketCost
	// for each connection. That is a few hundred microseconds.
	shareMax   = 256
	socketCost = 8
)

// Resume finishes suspended calls, with one write to each of their connections. It never waits: what
// would, or is more than one goroutine's share, is left to others. It takes over the slice.
func Resume(calls []*Call) {
	calls = slices.DeleteFunc(calls, func(c *Call) bool { return c.claimed.Swap(true) })
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.conn.number, b.conn.number) })
	for {
		n := shareOf(calls)
		if n == len(calls) {
			answer(calls)
			return
		}
		go answer(calls[:n])
		calls = calls[n:]
	}
}

// shareOf returns how many of the first calls one goroutine should answer.
func shareOf(calls []*Call) (n int) {
	for cost := 0; n < len(calls) && cost < shareMax; {
		run := runOf(calls[n:])
		n, cost = n+run, cost+run+socketCost
	}
	return n
}

// runOf returns how many of the first calls have the same connection, up to shareMax.
func runOf(calls []*Call) (n int) {
	for n < min(len(calls), shareMax) && calls[n].conn == calls[0].conn {
		n++
	}
	return n
}

func answer(calls []*Call) {
	for len(calls) > 0 {
		run, c := calls[:runOf(calls)], calls[0].conn
		calls = calls[len(run):]
		encoded := encodeResponses(run)
		if c.lockUnlessContended() {
			c.writeResponses(run, encoded)
			c.mu.Unlock()
			continue
		}
		go func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.writeResponses(run, encoded)
		}()
	}
}

// encodeResponses gives each call its response, if that takes no waiting, and returns those that
// fit in a frame, one after another. The others' responseBytes are negative.
func encodeResponses(calls []*Call) *buffer {
	b := getBuffer(0)
	for _, call := range calls {
		call.responseBytes = -1
		response, err := call.pending.Finish(call.Hurried())
		if err != nil {
			continue
		}
		call.response = response
		if a, is := response.(Appender); is {
			b = b.withRoom(appendedBytesMax)
			longer := a.AppendTo(b.bytes)
			b.bytes, call.responseBytes = longer, len(longer)-len(b.bytes)
			continue
		}
		encoded, isEncoded := response.(Encoded)
		size := len(encoded)
		if !isEncoded {
			size = proto.Size(response.(proto.Message))
		}
		if size > frameBytesMax {
			continue
		}
		b = b.withRoom(size)
		longer := append(b.bytes, encoded...)
		if !isEncoded {
			longer, err = withCachedSizes.MarshalAppend(longer, response.(proto.Message))
		}
		if err == nil {
			b.bytes, call.responseBytes = longer, size
		}
	}
	return b
}

// writeResponses takes what encodeResponses returned. It needs the lock.
func (c *conn) writeResponses(calls []*Call, encoded *buffer) {
	defer encoded.free()
	finished, rest, now := 0, encoded.bytes, c.server.age()
	for _, call := range calls {
		if call.refusedWith != nil {
			call.finish(call.refusedWith, now)
			finished++
			continue
		}
		if call.responseBytes < 0 {
			c.server.start(call)
			continue
		}
		m := outgoing{piece: rest[:call.responseBytes], left: prefixBytes + call.responseBytes}
		binary.BigEndian.PutUint32(m.prefix[1:], uint32(call.responseBytes))
		rest = rest[call.responseBytes:]
		if m.left > c.room() {
			c.flush()
		}
		if !call.ended {
			if c.line.first() != nil || m.left > min(call.window, c.room()) {
				c.server.start(call)
				continue
			}
			c.line.charge(call, m.left)
			call.writeData(&m, m.left)
		}
		call.finish(nil, now)
		finished++
	}
	c.flush()
	c.handlers.Add(-finished)
}
